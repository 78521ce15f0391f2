package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRepairFinishesFromSlowDisks(t *testing.T) {
	for name, test := range map[string]struct {
		bodyCount       int
		readDelay       time.Duration
		maxFailureCount int64
	}{"many bodies": {1000, 20 * time.Millisecond, 0}, "one read beyond the timeout": {1, 5 * time.Second, 4}} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3)
			for seed := range test.bodyCount {
				value := newBody(seed, 200)
				c.putKey(value.StorageID.String(), value, 1, 2)
			}
			for _, nodeID := range []uint32{1, 2} {
				c.nodes[nodeID].store.onRead = func() { c.now = c.now.Add(test.readDelay) }
			}
			for range 3 {
				c.fence()
				c.nodes[3].reconcileAll()
			}
			require.Len(t, c.nodes[3].store.bodies, test.bodyCount)
			require.LessOrEqual(t, c.nodes[3].Reconciler.Counters.FailedFetches.Load(), test.maxFailureCount)
		})
	}
}
