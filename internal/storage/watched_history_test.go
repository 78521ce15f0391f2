package storage

import (
	"log/slog"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/problem"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/storage/historyfile"
	"github.com/corvane/certkv/internal/storage/segment"
)

func TestFailedSaveOfTheHistoryIsAProblemAndAnIOErrorFailsTheDisk(t *testing.T) {
	for errno, isFailureExpected := range map[syscall.Errno]bool{syscall.EIO: true, syscall.EPERM: false, syscall.ENOSPC: false} {
		memory, fault := vfs.NewMem(), error(errno)
		store, err := segment.Open(segment.Options{FS: memory, Directory: "data", NodeID: 1})
		require.NoError(t, err)
		filesystem := errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error { return fault }))
		history := watchedHistory{historyfile.Load(filesystem, "data", slog.New(slog.DiscardHandler)), store, &problem.Set{}}

		require.ErrorIs(t, history.SavePoint(&wire.HistoryPoint{Epoch: 1}), errno)
		require.Len(t, history.problems.ListMessages(), 1)
		require.Equal(t, isFailureExpected, store.Stats().Failure != nil, "errno=%v", errno)
		fault = nil
		require.NoError(t, history.SavePoint(&wire.HistoryPoint{Epoch: 2}))
		require.Empty(t, history.problems.ListMessages())
		require.NoError(t, store.Close())
	}
}
