package state

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
)

func TestFeatureLevelSurvivesLaterEntriesAndRestore(t *testing.T) {
	database, err := consensus.NewMemoryStore()
	require.NoError(t, err)
	t.Cleanup(database.Release)
	machine := NewMachine(0, prometheus.NewCounter(prometheus.CounterOpts{}))
	require.NoError(t, machine.Restore(database))
	applyEntry := func(entry *wire.IndexEntry) error {
		batch := database.DB.NewBatch()
		defer batch.Close()
		if _, err := machine.Apply(batch, consensus.Entry{Index: machine.next.AppliedIndex + 1, Data: EncodeEntry(entry)}); err != nil {
			return err
		}
		return machine.Commit(func() error { return batch.Commit(pebble.NoSync) })
	}

	require.NoError(t, applyEntry(&wire.IndexEntry{InitialSpans: []*wire.Span{{}}}))
	require.False(t, machine.next.HasFeatureLevel(release.FeatureLevel2))
	require.NoError(t, applyEntry(&wire.IndexEntry{FeatureLevel: release.FeatureLevel2}))
	require.NoError(t, applyEntry(&wire.IndexEntry{IsSuspension: true}))
	require.NoError(t, machine.Restore(database))
	require.True(t, machine.next.HasFeatureLevel(release.FeatureLevel2))
	require.Len(t, machine.next.Ownership.Spans, 1)

	require.ErrorIs(t, applyEntry(&wire.IndexEntry{FeatureLevel: release.MaxFeatureLevel + 1}), errors.ErrUnsupported)
}
