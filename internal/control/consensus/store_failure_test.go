package consensus

import (
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
)

// openFailingHost fails operations of kind on a MANIFEST with ENOSPC, and counts failureCount down to 0.
func openFailingHost(t *testing.T, kind errorfs.OpKind, logHandler slog.Handler) (host *Host, failureCount *atomic.Int64) {
	failureCount = new(atomic.Int64)
	filesystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == kind && strings.Contains(op.Path, "/MANIFEST-") && failureCount.Load() > 0 {
			failureCount.Add(-1)
			return syscall.ENOSPC
		}
		return nil
	}))
	host, err := openHost(Options{Directory: "data", ClusterID: "test", NodeID: 1, FS: filesystem, Logger: slog.New(logHandler)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, host.Close(t.Context())) })
	return host, failureCount
}

func TestManifestWriteWaitsForSpace(t *testing.T) {
	t.Parallel()
	host, failureCount := openFailingHost(t, errorfs.OpFileWrite, slog.DiscardHandler)
	store, err := host.createStore(clustermap.RootGroupID)
	require.NoError(t, err)
	require.NoError(t, store.DB.Set([]byte("key"), []byte("value"), pebble.NoSync))
	failureCount.Store(2)
	_, err = store.flush(t.Context().Done())
	require.NoError(t, err)
	require.Zero(t, failureCount.Load())
	store.Release()

	store, err = host.openStore(clustermap.RootGroupID, store.id, false)
	require.NoError(t, err)
	defer store.Release()
	value, closer, err := store.DB.Get([]byte("key"))
	require.NoError(t, err)
	require.Equal(t, "value", string(value))
	require.NoError(t, closer.Close())
}

func TestStoreCreationOnAFullDiskFailsAndLeavesNoFiles(t *testing.T) {
	t.Parallel()
	host, failureCount := openFailingHost(t, errorfs.OpFileWrite, slog.DiscardHandler)
	failureCount.Store(1)
	_, err := host.createStore(clustermap.RootGroupID)
	require.ErrorIs(t, err, syscall.ENOSPC)
	names, err := host.options.FS.List(host.directory.join(stateDirectoryName))
	require.NoError(t, err)
	require.Empty(t, names)
}

func TestFailedManifestSyncExitsWithoutPanic(t *testing.T) {
	t.Parallel()
	const childVariable = "CERTKV_TEST_MANIFEST_SYNC"
	if os.Getenv(childVariable) != "" {
		host, failureCount := openFailingHost(t, errorfs.OpFileSync, slog.NewTextHandler(os.Stderr, nil))
		store, err := host.createStore(clustermap.RootGroupID)
		require.NoError(t, err)
		require.NoError(t, store.DB.Set([]byte("key"), []byte("value"), pebble.NoSync))
		failureCount.Store(1)
		_, _ = store.flush(t.Context().Done())
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	output, _ := child.CombinedOutput()
	require.Equal(t, 1, child.ProcessState.ExitCode(), "%s", output)
	require.Contains(t, string(output), "exiting because the store cannot be written")
	require.NotContains(t, string(output), "panic")
}
