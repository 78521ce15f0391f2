package storage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/storage/segment"
)

func TestRestartsDoNotPostponeTheScrub(t *testing.T) {
	directory := t.TempDir()
	store, err := segment.Open(segment.Options{Directory: directory, NodeID: 1})
	require.NoError(t, err)
	defer store.Close()
	synctest.Test(t, func(t *testing.T) {
		p := &process{Base: &node.Base{Maps: clustermap.NewHolder()}, options: Options{DataDirectory: directory}, store: store}
		for _, expectedPause := range []time.Duration{0, 40 * time.Minute, 0, 40 * time.Minute} {
			restarted := newScrubber(p)
			restarted.scrubIfDue(t.Context())
			require.Equal(t, expectedPause, time.Since(restarted.lastScanEnd))
			time.Sleep(40 * time.Minute)
		}
	})
}
