package state

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/index/store"
)

func TestRestoreFailsOnRecordOfLaterRelease(t *testing.T) {
	for expectedText, record := range map[string][2][]byte{
		"Ownership has field 900": {{store.OwnershipPrefix}, append(protowire.AppendTag(nil, 900, protowire.VarintType), 0)},
		"record of kind 255":      {{255, 1}, nil},
		"tenant row of kind 9":    {store.AppendNumberedKey(nil, store.JournalPrefix, 1), appendRow(make([]byte, CountersSize), 1, 2, 3, 9)},
	} {
		database, err := consensus.NewMemoryStore()
		require.NoError(t, err)
		t.Cleanup(database.Release)
		require.NoError(t, database.DB.Set(record[0], record[1], pebble.NoSync))
		err = NewMachine(0, prometheus.NewCounter(prometheus.CounterOpts{})).Restore(database)
		require.ErrorIs(t, err, errors.ErrUnsupported)
		require.ErrorContains(t, err, expectedText)
	}
}
