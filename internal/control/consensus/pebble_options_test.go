package consensus

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
)

func TestFlushOnAFullDiskIsRetriedAtTheRetryInterval(t *testing.T) {
	t.Parallel()
	const failureCount = 3
	var attemptCount atomic.Int64
	filesystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".sst") && attemptCount.Add(1) <= failureCount {
			return syscall.ENOSPC
		}
		return nil
	}))
	host, err := openHost(Options{Directory: "data", ClusterID: "test", NodeID: 1, FS: filesystem, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer func() { require.NoError(t, host.Close(t.Context())) }()
	store, err := host.createStore(clustermap.RootGroupID)
	require.NoError(t, err)
	defer store.Release()

	require.NoError(t, store.DB.Set([]byte("key"), []byte("value"), pebble.NoSync))
	start := time.Now()
	_, err = store.flush(t.Context().Done())
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(start), failureCount*diskRetryInterval)
	require.False(t, store.isDamaged.Load())
}
