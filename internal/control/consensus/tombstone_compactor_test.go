package consensus

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
)

func TestStoreIsCompactedOnceMostKeysAreDeleted(t *testing.T) {
	t.Parallel()
	const keyCount, valueSize = 10_000, 1024
	host, err := openHost(Options{Directory: "data", ClusterID: "test", NodeID: 1, FS: vfs.NewMem()})
	require.NoError(t, err)
	defer func() { require.NoError(t, host.Close(t.Context())) }()
	store, err := host.createStore(clustermap.RootGroupID)
	require.NoError(t, err)
	defer store.Release()
	makeKey := func(index int) []byte { return fmt.Appendf(nil, "%08d", index) }
	deleteKeys := func(start, end int) {
		for index := start; index < end; index++ {
			require.NoError(t, store.DB.Delete(makeKey(index), pebble.NoSync))
		}
		require.NoError(t, store.DB.Flush())
	}
	value := make([]byte, valueSize)
	for index := range keyCount {
		_, _ = rand.Read(value) // It never fails.
		require.NoError(t, store.DB.Set(makeKey(index), value, pebble.NoSync))
	}
	require.NoError(t, store.DB.Flush())

	deleteKeys(0, keyCount/4)
	require.NoError(t, compactTombstones(t.Context(), store.DB))
	require.Zero(t, store.DB.Metrics().Compact.Count)

	deleteKeys(keyCount/4, keyCount-1)
	require.Eventually(t, func() bool { return store.DB.Metrics().Total().TablesSize < 10*valueSize }, time.Minute, time.Millisecond)
	lastValue, closer, err := store.DB.Get(makeKey(keyCount - 1))
	require.NoError(t, err)
	require.Equal(t, value, lastValue)
	require.NoError(t, closer.Close())
}
