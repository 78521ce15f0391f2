package consensus_test

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/consensustest"
	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

const markedData = "marked-entry"

func (c *cluster) listEntries(nodeID uint32) (entries []*pb.Entry) {
	c.getReplica(nodeID).WithNode(func(node *protocol.Node) { entries = node.CopyLog().Entries })
	return entries
}

func (c *cluster) getLastEntry(nodeID uint32) *pb.Entry {
	entries := c.listEntries(nodeID)
	return entries[len(entries)-1]
}

func flipDataBit(entry *pb.Entry) { entry.Data[len(entry.Data)-1] ^= 1 }

func (c *cluster) proposeMarkedEntry(nodeID uint32) *outcome {
	result := &outcome{}
	c.getReplica(nodeID).Propose([]byte(markedData), func(_ any, err error) { result.finish(err) })
	return result
}

// commitWithoutNode3 has nodes 2 and 1 acknowledge the marked entry.
func (s *schedule) commitWithoutNode3() {
	result := s.proposeMarkedEntry(2)
	s.tick(2)
	s.deliverAll(matchNodes(2, 1))
	require.True(s.t, result.hasSucceeded())
	s.network = nil
}

// requireReplacement relies on the history, which reports a replica that has applied other entries or has lost one.
func (s *schedule) requireReplacement(nodeIDs ...uint32) {
	s.t.Helper()
	s.requireProgress()
	s.requireIntactStores()
	require.ElementsMatch(s.t, nodeIDs, s.listReplacedNodes())
}

func TestEveryEntryHasAChecksumFromFeatureLevel3On(t *testing.T) {
	t.Parallel()
	for level, expectsChecksums := range map[uint32]bool{release.FeatureLevel2: false, release.FeatureLevel3: true} {
		s := newSchedule(t, 3, lagNone)
		s.featureLevel = level
		for _, nodeID := range s.listRunning() {
			s.crash(nodeID)
			require.NoError(t, s.nodes[nodeID].disk.Remove(testDirectory+"/consensus.json"))
		}
		for _, nodeID := range listNodeIDs(3) {
			s.start(nodeID)
		}
		previousCount := len(s.listEntries(2))
		s.deliverAll(matchAny)
		s.runElection(2, 1, 3)
		s.replaceVoter(3, 4, 1, 2, 3, 4)
		s.commit(testGroup, 1)
		s.runScrub()
		entries := s.listEntries(2)[previousCount:]
		require.Greater(t, len(entries), 5)
		for _, entry := range entries {
			hasChecksum := !bytes.Equal(entry.Data, protocol.RemoveChecksum(entry).Data)
			require.Equal(t, expectsChecksums, hasChecksum, "level=%d entry=%v", level, entry)
		}
	}
}

func TestDamagedEntryInTheLogFileDoesNotSpread(t *testing.T) {
	t.Parallel()
	s := newSchedule(t, 3, lagNone)
	s.commitWithoutNode3()
	s.crash(1)
	flipCount, err := consensustest.FlipLoggedBit(s.makeOptions(1), []byte(markedData))
	require.NoError(t, err)
	require.Equal(t, 1, flipCount)
	s.start(1)
	require.True(t, s.getReplica(1).GetDamage().IsReplacing)
	s.deliverAll(matchRejoin(1, 2, 3))
	s.tryToLead(1, 3)
	s.requireReplacement(1)
}

func TestDamagedAppendIsRepeated(t *testing.T) {
	t.Parallel()
	s := newSchedule(t, 3, lagNone)
	s.proposeMarkedEntry(2)
	s.tick(2)
	flipCount := 0
	for _, envelope := range s.network {
		for _, entry := range envelope.Raft.GetEntries() {
			flipDataBit(entry)
			flipCount++
		}
	}
	require.Equal(t, 2, flipCount)
	s.requireReplacement()
}

func TestLeaderSendsNoDamagedEntry(t *testing.T) {
	t.Parallel()
	for name, flip := range map[string]func(*pb.Entry){
		"data": flipDataBit,
		"term": func(entry *pb.Entry) { *entry.Term ^= 1 << 40 },
		"type": func(entry *pb.Entry) { *entry.Type = pb.EntryNormal },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSchedule(t, 3, lagNone)
			s.commitWithoutNode3()
			flip(s.getLastEntry(2))
			for range 3 {
				s.tick(2)
				for _, envelope := range s.deliverAll(matchAny) {
					require.NoError(t, protocol.VerifyEntries(envelope.Raft.GetEntries()...))
				}
			}
			s.requireReplacement(2)
		})
	}
}

func TestEntryThatIsDamagedInTheApplyQueueIsNotApplied(t *testing.T) {
	t.Parallel()
	s := newSchedule(t, 3, lagNone)
	s.heldTask[1] = "apply"
	s.commitWithoutNode3()
	s.tick(2)
	s.deliverAll(matchAny)
	require.Equal(t, s.getLastEntry(1).GetIndex(), s.getReplica(1).SummarizeLog().Commit.Index)
	flipDataBit(s.getLastEntry(1))
	s.requireReplacement(1)
}

func TestEntryThatIsDamagedDuringApplyIsNotCommitted(t *testing.T) {
	t.Parallel()
	s := newSchedule(t, 3, lagNone)
	machine := s.nodes[1].machines[testGroup]
	machine.onApply = func(data []byte) { data[0], machine.onApply = data[0]^1, nil }
	s.commitWithoutNode3()
	s.requireReplacement(1)
}

func TestDamagedChangeOfVotersTakesNoEffect(t *testing.T) {
	t.Parallel()
	s := newSchedule(t, 3, lagNone)
	_, err := s.getReplica(2).ConvergeVoters(makeVoters(1, 2, 3, 4))
	require.NoError(t, err)
	s.deliverRound(matchAppends(2, 1))
	flipDataBit(s.getLastEntry(1))
	s.getReplica(2).CancelConvergence()
	s.heldTask[1] = "apply"
	s.deliverAll(matchAny)
	s.tick(2)
	s.deliverAll(matchAny)
	require.Equal(t, makeVoters(4), s.getReplica(2).Status().Membership.Learners)
	require.Empty(t, s.getReplica(1).Status().Membership.Learners)
	s.requireReplacement(1)
}

func TestDamagedTermOfTheLastEntryElectsNoOutdatedLog(t *testing.T) {
	t.Parallel()
	s := newSchedule(t, 3, lagNone)
	s.commitWithoutNode3()
	*s.getLastEntry(1).Term = 1
	s.runElection(3, 1)
	require.False(t, s.isLeader(3))
	s.requireReplacement(1)
}

func TestDamagedTermOfTheLastEntryIsNotReported(t *testing.T) {
	t.Parallel()
	s := newSchedule(t, 3, lagNone)
	s.commitWithoutNode3()
	*s.getLastEntry(1).Term = 1
	s.restart(3)
	for _, envelope := range s.deliverAll(matchRejoin(3, 1)) {
		require.Nil(t, envelope.Report)
	}
	s.requireReplacement(1)
}

func TestDamagedEntryIsNoSecondHistory(t *testing.T) {
	t.Parallel()
	s := newSchedule(t, 3, lagNone)
	s.proposeMarkedEntry(2)
	s.tick(2)
	delivered := s.deliverAll(matchAny)
	s.tick(2)
	s.deliverAll(matchAny)
	flipDataBit(s.getLastEntry(1))
	s.network = delivered // The network repeats the append.
	s.deliverAll(matchAppends(2, 1))
	require.Nil(t, s.getReplica(2).GetConflict())
	s.requireReplacement(1)
}

func TestInventoryOmitsADamagedEntry(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	c, _ := newSimulatedCluster(t, 1, func(options *consensus.Options) { options.FS, options.Directory = vfs.Default, directory })
	require.NoError(t, c.waitFor(c.proposeMarkedEntry(c.waitForLeader(testGroup))))
	c.commit(testGroup, 1)
	c.crash(1)
	readPayloads := func(expectsDamage bool) (payloads []string) {
		inventory, err := consensus.ReadInventory(c.makeOptions(1), testGroup)
		require.NoError(t, err)
		require.Equal(t, expectsDamage, inventory.IsLogDamaged)
		for _, fragment := range inventory.LogFragments {
			for offset, entry := range fragment.Entries {
				require.Equal(t, fragment.Base.Index+1+uint64(offset), entry.GetIndex())
				payloads = append(payloads, string(entry.Data))
			}
		}
		return payloads
	}
	require.Equal(t, []string{"genesis", "", markedData, "1"}, readPayloads(false))
	_, err := consensustest.FlipLoggedBit(c.makeOptions(1), []byte(markedData))
	require.NoError(t, err)
	require.Equal(t, []string{"genesis", "", "1"}, readPayloads(true))
}
