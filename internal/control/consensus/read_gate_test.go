package consensus_test

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

func TestTableReadClosesOnlyTheGateOfItsGroup(t *testing.T) {
	t.Parallel()
	var tablePath atomic.Value
	var onRead func()
	loop := eventloop.NewStepped()
	c, _ := newScrubCluster(t, 3, func(options *consensus.Options) {
		options.Loop = loop
		options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && tablePath.Load() == op.Path {
				onRead()
			}
			return nil
		}))
	})
	leader := c.waitForLeader(testGroup)
	isGateOpen := func(groupID uint32) (isOpen bool) {
		c.nodes[leader].host.GetReadGate(groupID).Post(func() { isOpen = true }, func() {})
		loop.Step()
		return isOpen
	}
	readCount := 0
	onRead = func() {
		readCount++
		require.False(t, isGateOpen(testGroup))
		require.True(t, isGateOpen(testGroup+1))
	}
	tablePath.Store(c.compactStore(leader))
	_, _, err := c.nodes[leader].machines[testGroup].scanStore()
	tablePath.Store("")
	require.NoError(t, err)
	require.Positive(t, readCount)
	require.True(t, isGateOpen(testGroup))
}
