package consensus

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/control/consensus/wal"
	"github.com/corvane/certkv/internal/platform/budget"
	"github.com/corvane/certkv/internal/platform/pace"
)

func TestErasureRemovesADeletedKeyFromAllTables(t *testing.T) {
	t.Parallel()
	const recordCount = 100 // Pebble itself rewrites a table with over 10% of tombstones.
	limiter := &budget.Limiter{Clock: pace.SystemRuntime{}, GetBytesPerSecond: func() float64 { return erasureBytesPerSecond }}
	for _, scenario := range []string{"a table is moved", "tables are merged", "a snapshot saw the record"} {
		t.Run(scenario, func(t *testing.T) {
			filesystem := vfs.NewMem()
			host, err := openHost(Options{Directory: "data", ClusterID: "test", NodeID: 1, FS: filesystem, Logger: slog.New(slog.DiscardHandler)})
			require.NoError(t, err)
			defer func() { require.NoError(t, host.Close(t.Context())) }()
			store, err := host.createStore(clustermap.RootGroupID)
			require.NoError(t, err)
			defer store.Release()
			secret := make([]byte, 32)
			_, _ = rand.Read(secret)
			key := slices.Concat([]byte("key-5-"), secret)
			isInTables := func() bool {
				names, _ := filesystem.List(store.path)
				return slices.ContainsFunc(names, func(name string) bool {
					content, _ := wal.ReadDamagedFile(filesystem, filesystem.PathJoin(store.path, name))
					return strings.HasSuffix(name, tableSuffix) && bytes.Contains(content, secret[8:24])
				})
			}
			for index := range recordCount {
				require.NoError(t, store.DB.Set(fmt.Append(nil, "key-", index), []byte("value"), pebble.NoSync))
			}
			require.NoError(t, store.DB.Set(key, nil, pebble.NoSync))
			if scenario != "a table is moved" {
				require.NoError(t, store.DB.Flush())
			}
			view := store.DB.NewSnapshot()
			require.NoError(t, store.DB.Delete(key, pebble.NoSync))
			if scenario == "a snapshot saw the record" {
				require.NoError(t, store.compactRange(t.Context(), nil, []byte("z")))
			}
			require.NoError(t, view.Close())
			require.NoError(t, store.DB.Flush())
			require.True(t, isInTables())

			require.NoError(t, store.erase(t.Context(), limiter))
			require.Eventually(t, func() bool { return !isInTables() }, time.Minute, time.Millisecond) // Pebble deletes files in the background.
			iterator, err := store.DB.NewIter(nil)
			require.NoError(t, err)
			remainingCount := 0
			for iterator.First(); iterator.Valid(); iterator.Next() {
				remainingCount++
			}
			require.NoError(t, iterator.Close())
			require.Equal(t, recordCount, remainingCount)
		})
	}
}

func TestErasureRangesCoverAllTables(t *testing.T) {
	var tables []pebble.SSTableInfo
	for _, largest := range []string{"c", "a", "b"} {
		tables = append(tables, pebble.SSTableInfo{TableInfo: pebble.TableInfo{Size: 1, Largest: pebble.InternalKey{UserKey: []byte(largest)}}})
	}
	require.Equal(t, []keyRange{{nil, []byte("b"), 2}, {[]byte("b"), []byte("c"), 1}}, divideKeys(tables, 2))
}
