package consensus_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/consensustest"
)

// A consistent chainMachine has no derived record.
const derivedKey = "\x01derived"

type chainAudit struct{ hasDerivedRecord bool }

func (a *chainAudit) AddRecord(key, _ []byte) bool {
	a.hasDerivedRecord = a.hasDerivedRecord || string(key) == derivedKey
	return string(key) == derivedKey
}

func (a *chainAudit) IsConsistent() bool { return !a.hasDerivedRecord }

func (a *chainAudit) NewPart() consensus.RecordAudit { return &chainAudit{} }

func (a *chainAudit) AddPart(part consensus.RecordAudit) {
	a.hasDerivedRecord = a.hasDerivedRecord || !part.IsConsistent()
}

func (m *chainMachine) StartAudit() consensus.RecordAudit {
	m.auditCount++
	return &chainAudit{}
}

func (m *chainMachine) RebuildDerived(batch *pebble.Batch, _ uint64) error {
	return batch.Delete([]byte(derivedKey), nil)
}

func (c *cluster) addDerivedRecords(nodeIDs ...uint32) {
	for _, nodeID := range nodeIDs {
		require.NoError(c.t, c.getDatabase(nodeID).Set([]byte(derivedKey), []byte{byte(nodeID % 2)}, pebble.NoSync))
	}
}

func TestWrongDerivedRecordsOfAllReplicasAreRebuilt(t *testing.T) {
	t.Parallel()
	for _, voterCount := range []int{3, 5} {
		c, _ := newScrubCluster(t, voterCount, nil)
		c.addDerivedRecords(c.listRunning()...)
		c.runScrub()
		require.Empty(t, c.listReplacedNodes())
		c.requireIntactStores()
	}
}

func TestLeaderWithWrongPrimaryRecordIsReplacedAfterARebuild(t *testing.T) {
	t.Parallel()
	c, simulator := newScrubCluster(t, 3, nil)
	leader := c.waitForLeader(testGroup)
	c.addDerivedRecords(c.listRunning()...)
	c.overwriteRecord(leader)
	c.runScrub()
	simulator.RunFor(2 * scrubDuration)
	require.Equal(t, []uint32{leader}, c.listReplacedNodes())
	c.requireIntactStores()
}

func TestOneReplicaWithWrongDerivedRecordsIsReplaced(t *testing.T) {
	t.Parallel()
	c, _ := newScrubCluster(t, 3, nil)
	leader := c.waitForLeader(testGroup)
	c.addDerivedRecords(leader)
	c.runScrub()
	require.Equal(t, []uint32{leader}, c.listReplacedNodes())
	c.requireIntactStores()
}

// Snapshots can spread one leader's damage to every voter, whose digests then agree. A rebuild would erase the evidence.
func TestEqualCopiesOfAnInconsistentStoreConflict(t *testing.T) {
	t.Parallel()
	c, simulator := newScrubCluster(t, 3, nil)
	leader := c.waitForLeader(testGroup)
	c.getReplica(leader).MarkPeersAsCopies()
	for _, nodeID := range listNodeIDs(3) {
		require.NoError(t, c.getDatabase(nodeID).Set([]byte(derivedKey), nil, pebble.NoSync))
	}
	c.nodes[leader].host.RequestScrub()
	simulator.RunFor(3 * scrubDuration)
	for _, nodeID := range listNodeIDs(3) {
		require.ElementsMatch(t, c.listOthers(nodeID), c.getReplica(nodeID).GetDamage().ConflictingNodes)
	}
}

func (c *cluster) requireLastingConflict(simulator *consensustest.Simulator) {
	c.t.Helper()
	c.runScrub()
	simulator.RunFor(3 * scrubDuration)
	require.Empty(c.t, c.listReplacedNodes())
	for _, nodeID := range c.listRunning() {
		require.True(c.t, c.getReplica(nodeID).HasDiverged(), "node_id=%d", nodeID)
	}
}

func TestInconsistentMajorityReplacesNoConsistentStore(t *testing.T) {
	t.Parallel()
	for intactID := uint32(1); intactID <= 3; intactID++ {
		c, simulator := newScrubCluster(t, 3, nil)
		for _, nodeID := range c.listOthers(intactID) {
			c.addDerivedRecords(nodeID)
			require.NoError(t, c.getDatabase(nodeID).Delete(makeChainKey(5), pebble.NoSync))
		}
		c.requireLastingConflict(simulator)
	}
}

// Release 0.1.0 may have copied one wrong store to all voters.
func TestUpgradedStoresAreRebuiltOnlyAfterAConsistentScrub(t *testing.T) {
	t.Parallel()
	for _, isDamagedBefore := range []bool{true, false} {
		c, simulator := newScrubCluster(t, 3, nil)
		for _, nodeID := range c.listRunning() {
			c.restartWithoutLengthFiles(nodeID)
		}
		if isDamagedBefore {
			c.addDerivedRecords(c.listRunning()...)
			c.requireLastingConflict(simulator)
			continue
		}
		simulator.RunFor(2 * scrubDuration)
		c.addDerivedRecords(c.listRunning()...)
		c.runScrub()
		c.requireIntactStores()
	}
}
