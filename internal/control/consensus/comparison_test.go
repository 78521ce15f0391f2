package consensus_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/control/consensus"
)

// replaceFollower returns the node that has installed a snapshot, and the leader's count of audits before that.
func (c *cluster) replaceFollower(leader uint32) (receiver uint32, auditCount int) {
	receiver = c.listOthers(leader)[0]
	c.replaceDisk(receiver, nil)
	c.waitUntil("the snapshot is installed", func() bool {
		isInstalled := c.getState(receiver).count > 0
		if !isInstalled {
			auditCount = c.nodes[leader].machines[testGroup].auditCount
		}
		return isInstalled
	})
	return receiver, auditCount
}

func TestSnapshotGateSkipsTheAuditOnlyAtLevel3(t *testing.T) {
	t.Parallel()
	for level, expectedCount := range map[uint32]int{release.FeatureLevel2: 1, release.FeatureLevel3: 0} {
		c, simulator := newSimulatedCluster(t, 3, nil)
		c.restartAtLevel(level)
		c.commit(testGroup, 20)
		c.requireConvergence(testGroup, c.listRunning()...)
		simulator.RunFor(scrubDuration)
		leader := c.waitForLeader(testGroup)
		previousCount := c.nodes[leader].machines[testGroup].auditCount
		receiver, auditCount := c.replaceFollower(leader)
		require.Equal(t, expectedCount, auditCount-previousCount, "level=%d", level)
		simulator.RunFor(scrubDuration)
		require.NoError(t, c.getReplica(receiver).CheckIndependence())
	}
}

// Both stores have the same wrong record, which only the audit can find.
func TestComparisonConfirmsNoCopy(t *testing.T) {
	t.Parallel()
	c, simulator := newScrubCluster(t, 3, nil)
	leader := c.waitForLeader(testGroup)
	for _, nodeID := range c.listRunning() {
		require.NoError(t, c.getDatabase(nodeID).Set([]byte(derivedKey), nil, pebble.NoSync))
	}
	receiver, _ := c.replaceFollower(leader)
	require.ErrorIs(t, c.getReplica(receiver).CheckIndependence(), consensus.ErrUnavailable)
	require.True(t, simulator.RunUntil(time.Minute, func() bool { return c.getReplica(receiver).CheckIndependence() == nil }))
	for _, nodeID := range c.listRunning() {
		_, _, err := c.getDatabase(nodeID).Get([]byte(derivedKey))
		require.Error(t, err, "node_id=%d", nodeID)
	}
}

func TestDifferingComparisonStartsAScrubThatReplacesTheWrongLeader(t *testing.T) {
	t.Parallel()
	c, simulator := newScrubCluster(t, 5, nil)
	leader := c.waitForLeader(testGroup)
	c.overwriteRecord(leader)
	c.replaceDisk(c.listOthers(leader)[0], nil)
	simulator.RunFor(2 * scrubDuration)
	require.Equal(t, []uint32{leader}, c.listReplacedNodes())
	c.requireIntactStores()
}
