package index

import (
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/index/state"
)

// flushEntries applies log to an empty machine, and writes each entry's batch as one table of database.
func flushEntries(t *testing.T, log []consensus.Entry, database *pebble.DB) {
	source, machine := newMemoryStore(t), state.NewMachine(0, newMetrics(nil).applyReads)
	require.NoError(t, machine.Restore(source))
	for _, entry := range log {
		batch, copied := source.DB.NewBatch(), database.NewBatch()
		_, err := machine.Apply(batch, entry)
		require.NoError(t, err)
		require.NoError(t, machine.Commit(func() error {
			require.NoError(t, copied.Apply(batch, nil))
			return batch.Commit(pebble.NoSync)
		}))
		require.NoError(t, copied.Commit(pebble.NoSync))
		require.NoError(t, database.Flush())
	}
}

// Pebble panics if a read fails while it drops a SingleDelete.
func TestCompactionSurvivesAFailureOfEachRead(t *testing.T) {
	h := newHarness(t)
	for _, value := range []string{"first", "second"} {
		var writes []*wire.Write
		for _, name := range makeKeyNames(400) {
			write := h.newPut(name, value+name)
			write.TtlMs = time.Hour.Milliseconds()
			writes = append(writes, write)
		}
		h.commitAll(writes)
		h.advanceClock(time.Millisecond)
	}

	var remainingReadCount atomic.Int64
	filesystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") && remainingReadCount.Add(-1) == 0 {
			return io.EOF
		}
		return nil
	}))
	database, err := pebble.Open("store", &pebble.Options{
		FS: filesystem, FormatMajorVersion: pebble.FormatTableFormatV6, DisableWAL: true, DisableAutomaticCompactions: true, DisableTableStats: true,
		EventListener: &pebble.EventListener{BackgroundError: func(error) {}},
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, database.Close()) }()
	flushEntries(t, h.replicas[firstGroup].log, database)
	failedCount := int64(0)
	for remainingReadCount.Store(1); database.Compact(t.Context(), []byte{0}, []byte{0xff}, false) != nil; remainingReadCount.Store(failedCount + 1) {
		failedCount++
	}
	require.Greater(t, failedCount, int64(20))
}
