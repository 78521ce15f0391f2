package consensus_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/control/consensus"
)

func TestFailedLogWriteIsReportedUntilOneSucceeds(t *testing.T) {
	t.Parallel()
	var fullNodeID atomic.Uint32
	c, simulator := newSimulatedCluster(t, 3, func(options *consensus.Options) {
		options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isWrite := operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt
			if isWrite && options.NodeID == fullNodeID.Load() && !strings.Contains(operation.Path, "/state/") {
				return syscall.ENOSPC
			}
			return nil
		}))
	})
	c.requireConvergence(testGroup, 1, 2, 3)
	follower := c.listOthers(c.waitForLeader(testGroup))[0]
	host := c.nodes[follower].host
	require.NoError(t, host.CheckLogProgress())
	fullNodeID.Store(follower)
	c.commit(testGroup, 1)
	simulator.RunUntil(testTimeout, func() bool { return host.CheckLogProgress() != nil })
	require.ErrorIs(t, host.CheckLogProgress(), syscall.ENOSPC)
	fullNodeID.Store(0)
	require.True(t, simulator.RunUntil(testTimeout, func() bool { return host.CheckLogProgress() == nil }))
}
