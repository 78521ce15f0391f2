package incarnation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCopyReplacesStoppedControlNodesOfOneDomainOnly(t *testing.T) {
	runWithBothIDOrders(t, 3, 3, func(c *memoryCluster, nodes map[uint32]*Registry) {
		c.needsMovePermission = true
		delete(c.running, "old-1")
		delete(c.running, "old-2")
		first := c.startProcess(1, "copy-1", nodes[1])
		require.NoError(t, runHandshake(first, nodes[3]))
		first.RecordHeartbeat()
		source := nodes[2]
		for _, isServer := range []bool{true, false, true} { // A restart does not lift the refusal.
			second := c.startProcess(2, "copy-2", source)
			if isServer {
				require.Error(t, runHandshake(first, second))
			} else {
				require.Error(t, runHandshake(second, nodes[3]))
			}
			requireConflict(t, second.Err(), "--allow-move-to copy-2")
			require.NoError(t, second.SaveVector())
			delete(c.running, "copy-2")
			source = second
		}
		require.NoError(t, first.Err())
		require.NoError(t, nodes[3].Err())

		c.needsMovePermission = false
		require.NoError(t, runHandshake(c.startProcess(2, "copy-2", source), nodes[3]))
	})
}

func TestControlNodesMoveInTurnWithoutPermission(t *testing.T) {
	runWithBothIDOrders(t, 3, 3, func(c *memoryCluster, nodes map[uint32]*Registry) {
		c.needsMovePermission = true
		for _, move := range []struct {
			nodeID  uint32
			address string
		}{{1, "new-1"}, {2, "new-2"}, {3, "new-3"}, {1, "new-1"}} {
			delete(c.running, nodes[move.nodeID].self.Address)
			moved := c.startProcess(move.nodeID, move.address, nodes[move.nodeID])
			nodes[move.nodeID] = moved
			for _, peer := range nodes {
				if peer != moved {
					require.NoError(t, runHandshake(moved, peer))
				}
			}
			moved.RecordHeartbeat()
		}
	})
}

func TestMovesThatMeetThroughAPeerAreRefused(t *testing.T) {
	runWithBothIDOrders(t, 5, 5, func(c *memoryCluster, nodes map[uint32]*Registry) {
		c.needsMovePermission = true
		delete(c.running, "old-1")
		delete(c.running, "old-2")
		first, second := c.startProcess(1, "copy-1", nodes[1]), c.startProcess(2, "copy-2", nodes[2])
		require.NoError(t, runHandshake(first, nodes[3]))
		require.NoError(t, runHandshake(second, nodes[4]))
		require.NoError(t, runHandshake(nodes[3], nodes[4]))
		require.Error(t, second.MergeGreeting(&nodes[4].options.Identity, nodes[4].BuildGreeting()))
		requireConflict(t, second.Err(), "copy of the cluster")
	})
}
