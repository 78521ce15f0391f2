package consensus_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

// maxSplit is the most message delays of a rejoin that precede the conflicting event of a schedule.
const maxSplit = 8

// rejoinSchedule is an interleaving that breaks safety or progress if one rule of rejoin is dropped.
// It starts with node 2 as the leader. backup is the disk of node 3 at that time.
type rejoinSchedule struct {
	name       string
	voterCount int
	usesSplit  bool
	run        func(s *schedule, backup *vfs.MemFS, split int)
}

// voteTwice has node 3 vote for node 2 and forget it. Node 5 then campaigns up to the same term.
func voteTwice(s *schedule, backup *vfs.MemFS) {
	term := s.getTerm(2)
	s.deliverAll(matchVotes(2, 3))
	s.replaceDisk(3, backup)
	s.deliverAll(matchRejoin(3, 1, 4, 5))
	s.campaignUpTo(term, 5, 3, 4)
	s.deliverAll(matchVotes(2, 1))
}

var lostEntrySchedules = []rejoinSchedule{
	{"forgotten_entry_and_second_restart", 5, true, func(s *schedule, backup *vfs.MemFS, split int) {
		s.replicate(2, 3, 1)
		s.replaceDisk(3, backup)
		s.deliverRounds(split, matchRejoin(3, 1, 4, 5))
		s.restart(3)
		s.deliverAll(matchRejoin(3, 1, 4, 5))
		s.tryToLead(4, 3, 5)
	}},
	{"campaign_while_behind", 5, false, func(s *schedule, backup *vfs.MemFS, _ int) {
		s.replicate(2, 3, 1)
		s.replaceDisk(3, backup)
		s.deliverAll(matchRejoin(3, 1, 4, 5))
		s.tryToLead(3, 4, 5)
	}},
	{"stale_read", 5, false, func(s *schedule, backup *vfs.MemFS, _ int) {
		s.runElection(1, 3, 4)
		s.replicate(1, 3, 4)
		s.replaceDisk(3, backup)
		s.deliverAll(matchRejoin(3, 1, 4, 5))
		for range 2 {
			s.read(2, testGroup)
			s.deliverAll(matchHeartbeats(2, 3, 5))
		}
	}},
	{"old_acknowledgement_counted", 5, true, func(s *schedule, backup *vfs.MemFS, split int) {
		s.propose(2, testGroup)
		s.deliverAll(matchAppends(2, 3))
		s.replaceDisk(3, backup)
		s.deliverRounds(split, matchRejoin(3, 1, 4, 5))
		s.deliverAll(matchAppends(2, 1))
		s.deliverAll(matchRejoin(3, 1, 4, 5))
		s.tryToLead(4, 3, 5)
	}},
	{"old_acknowledgement_delayed", 5, false, func(s *schedule, backup *vfs.MemFS, _ int) {
		s.propose(2, testGroup)
		s.deliverRound(matchAppends(2, 3))
		s.replaceDisk(3, backup)
		s.deliverAll(matchRejoin(3, 1, 4, 5))
		s.deliverRound(matchRejoin(3, 2))
		s.deliverRound(matchAppends(2, 3))
		s.deliverAll(matchAppends(2, 1))
		s.tryToLead(4, 3, 5)
	}},
	{"fenced_peer_rolled_back", 5, false, func(s *schedule, backup *vfs.MemFS, _ int) {
		peerBackup := s.copyDisk(1)
		s.propose(2, testGroup)
		s.deliverAll(matchAppends(2, 3))
		s.replaceDisk(3, backup)
		s.deliverAll(matchRejoin(3, 1, 4, 5))
		require.True(s.t, s.getReplica(3).Status().IsCaughtUp, "the first disk fault must have ended")
		s.network = nil
		s.replaceDisk(1, peerBackup)
		s.deliverAll(matchRejoin(1, 2, 4, 5))
		s.tick(2)
		s.deliverAll(matchNodes(2, 1))
		s.tryToLead(4, 3, 5)
	}},
	{"all_fenced_peers_restart", 5, false, func(s *schedule, backup *vfs.MemFS, _ int) {
		s.restart(3)
		s.deliverAll(matchAny)
		s.replicate(2, 1, 3, 4, 5)
		s.replaceDisk(3, backup)
		for _, nodeID := range []uint32{1, 4, 5} {
			s.restart(nodeID)
		}
		s.deliverAll(matchRejoin(3, 1, 4, 5))
		s.tick(2)
		s.deliverAll(matchHeartbeats(2, 3))
	}},
	{"reports_to_previous_start", 5, false, func(s *schedule, backup *vfs.MemFS, _ int) {
		s.restart(3)
		recorded := s.deliverAll(matchRejoin(3, 1, 4, 5))
		s.deliverAll(matchAny)
		s.replicate(2, 3, 1)
		s.replaceDisk(3, backup)
		s.network = slices.DeleteFunc(recorded, func(e protocol.Envelope) bool { return e.Report == nil })
		s.deliverRound(matchAny)
		s.network = nil
		s.tryToLead(4, 3, 5)
	}},
	{"rollback_across_replacement", 5, false, func(s *schedule, backup *vfs.MemFS, _ int) {
		lag := s.lag
		s.lag = min(lag, lagWrites) // A follower that never applies cannot take over a snapshot.
		s.replaceVoter(1, 6, 1, 2, 3, 6)
		s.lag = lag
		s.replaceVoter(4, 7, 2, 3, 6, 7)
		s.replicate(2, 3, 6, 7)
		s.replaceDisk(3, backup)
		s.deliverAll(matchRejoin(3, 1, 4, 5))
		s.tryToLead(5, 3, 4)
		s.tryToLead(1, 3, 4, 5)
	}},
	{"removed_replica_returns_empty", 5, false, func(s *schedule, backup *vfs.MemFS, _ int) {
		s.replaceVoter(1, 6, 1, 2, 3, 6)
		s.replicate(2, 3, 6)
		s.replaceDisk(1, nil)
		s.replaceDisk(3, backup)
		s.deliverAll(matchNodes(1, 3, 4, 5))
		s.tryToLead(4, 3, 5)
		s.tryToLead(4, 1, 5)
		s.deliverAll(matchNodes(1, 3, 4, 5))
	}},
}

var doubleVoteSchedules = []rejoinSchedule{
	{"vote_in_known_term", 5, false, func(s *schedule, backup *vfs.MemFS, _ int) {
		s.deposeLeader()
		s.runElection(2, 3, 1)
		s.replaceDisk(3, backup)
		s.deliverAll(matchRejoin(3, 1, 4, 5))
		s.runElection(5, 3, 4)
	}},
	{"vote_in_fence_term", 5, true, func(s *schedule, backup *vfs.MemFS, split int) {
		s.deposeLeader()
		s.runPreVote(2, 3, 1)
		s.deliverAll(matchVotes(2, 3))
		s.replaceDisk(3, backup)
		s.deliverRounds(split, matchRejoin(3, 1, 4, 5))
		s.runPreVote(5, 4, 1)
		s.deliverAll(matchRejoin(3, 1, 4, 5))
		s.deliverAll(matchVotes(5, 3, 4))
		s.deliverAll(matchVotes(2, 1))
	}},
	{"vote_in_unknown_term", 5, true, func(s *schedule, backup *vfs.MemFS, split int) {
		s.deposeLeader()
		for range split + 1 {
			s.network = nil
			s.runPreVote(2, 3, 1)
		}
		voteTwice(s, backup)
	}},
	{"delayed_prevote_grants", 5, false, func(s *schedule, backup *vfs.MemFS, _ int) {
		s.deposeLeader()
		s.expireLeases()
		s.campaign(2)
		recorded := s.deliverAll(matchPreVotes(1, 2, 3, 4, 5))
		s.campaign(2)
		s.network = slices.DeleteFunc(recorded, func(e protocol.Envelope) bool { return consensus.GetReplicaNodeID(e.To) != 2 })
		s.deliverRound(matchAny)
		voteTwice(s, backup)
	}},
	{"abandoned_fences", 5, false, func(s *schedule, backup *vfs.MemFS, _ int) {
		s.deposeLeader()
		voterBackup := s.copyDisk(1)
		for range 4 { // Each abandoned rejoin of node 5 reaches only nodes 2 and 3 with its second poll.
			s.restart(5)
			s.deliverRounds(2, matchRejoin(5, 2, 3, 4))
			s.deliverRound(matchRejoin(5, 2, 3))
			s.network = nil
		}
		s.expireLeases()
		s.campaign(2)
		s.deliverAll(matchPreVotes(2, 3))
		s.replaceDisk(3, backup)
		s.restart(5)
		s.deliverAll(matchRejoin(3, 1, 4, 5))
		s.deliverAll(matchPreVotes(2, 1))
		s.deliverAll(matchVotes(2, 1))
		if s.getReplica(3).Status().IsCaughtUp {
			s.replaceDisk(1, voterBackup)
		}
		s.deliverAll(matchRejoin(1, 3, 4, 5))
		s.deliverAll(matchRejoin(5, 1, 3, 4))
		for start := 0; start < 4 && s.getTerm(5)/protocol.TermBlockSize < s.getTerm(2)/protocol.TermBlockSize; start++ {
			s.restart(5) // Only a rejoin takes node 5 into the block of node 2.
			s.deliverAll(matchRejoin(5, 1, 3, 4))
		}
		s.campaignUpTo(s.getTerm(2), 5, 1, 4)
		s.deliverAll(matchVotes(2, 3))
	}},
}

var progressSchedules = []rejoinSchedule{
	{"abandoned_starts", 5, false, func(s *schedule, backup *vfs.MemFS, _ int) {
		for range 2 {
			s.replaceDisk(3, backup)
			s.deliverRounds(2, matchRejoin(3, 1, 4, 5))
			s.deliverRound(matchRejoin(3, 1))
			s.network = nil
		}
		s.replaceDisk(3, backup)
		s.deliverAll(matchRejoin(3, 2, 4, 5))
	}},
	{"only_holder_of_uncommitted_entry_fails", 5, false, func(s *schedule, _ *vfs.MemFS, _ int) {
		s.replicate(2)
		for _, nodeID := range s.listRunning() {
			s.restart(nodeID)
		}
		s.deliverAll(matchRejoin(1, 2, 3, 4, 5))
		s.crash(2)
	}},
	{"leader_fails_while_follower_is_behind", 3, false, func(s *schedule, backup *vfs.MemFS, _ int) {
		s.replicate(2, 1)
		s.replaceDisk(3, backup)
		for range 2 {
			s.deliverAll(func(e *protocol.Envelope) bool {
				return consensus.GetReplicaNodeID(e.To) != 3 || !hasType(e, pb.MsgApp)
			})
			s.tick(2)
		}
		s.network = nil
		s.crash(2)
	}},
	{"empty_disk_and_restart_of_all_voters", 3, false, func(s *schedule, _ *vfs.MemFS, _ int) {
		s.replicate(2, 3)
		s.restart(1)
		s.restart(2)
		s.replaceDisk(3, nil)
	}},
}

// listTermSelections returns the preparations of a schedule's terms. Random terms hide a second vote in one term.
// And a fence is far above the terms of earlier votes, unless elections have used up their block.
func listTermSelections(test rejoinSchedule) []func(*schedule) {
	selections := []func(*schedule){func(*schedule) {}, (*schedule).fixTerms}
	if slices.ContainsFunc(doubleVoteSchedules, func(other rejoinSchedule) bool { return other.name == test.name }) {
		return append(selections, func(s *schedule) { s.leadBeforeNextBlock(1) }, func(s *schedule) { s.leadBeforeNextBlock(2) })
	}
	return selections
}

// leadBeforeNextBlock has node 2 lead in the term that precedes the next block by termCount.
func (s *schedule) leadBeforeNextBlock(termCount uint64) {
	lag, term := s.lag, (s.getTerm(2)/protocol.TermBlockSize+1)*protocol.TermBlockSize-termCount
	s.lag = lagNone
	s.fixTerms()
	for _, id := range makeVoters(s.listRunning()...) {
		s.network = append(s.network, protocol.Envelope{GroupID: testGroup, From: makeVoters(9)[0], To: id, Poll: &protocol.Poll{MinimumTerm: term - 1}})
	}
	s.deliverAll(matchAny)
	s.tick(2)
	s.deliverAll(matchAny)
	require.True(s.t, s.isLeader(2) && s.getTerm(2) == term, s.describe())
	s.lag = lag
}

func TestRejoinSchedules(t *testing.T) {
	t.Parallel()
	for _, test := range slices.Concat(lostEntrySchedules, doubleVoteSchedules, progressSchedules) {
		for split := 0; split == 0 || test.usesSplit && split <= maxSplit; split++ {
			for _, lag := range []lagMode{lagNone, lagWrites, lagApply} {
				t.Run(fmt.Sprintf("%s/split=%d/lag=%d", test.name, split, lag), func(t *testing.T) {
					t.Parallel()
					for _, selectTerms := range listTermSelections(test) {
						s := newSchedule(t, test.voterCount, lag)
						selectTerms(s)
						test.run(s, s.copyDisk(3), split)
						s.requireProgress()
					}
				})
			}
		}
	}
}

func TestRaisedTermIsReportedOnlyWhenDurable(t *testing.T) {
	t.Parallel()
	s := newSchedule(t, 3, lagNone)
	s.heldTask[1] = "log"
	s.restart(3)
	s.deliverAll(matchRejoin(3, 1, 2))
	require.False(t, s.getReplica(3).Status().IsCaughtUp)
	clear(s.heldTask)
	s.deliverAll(matchRejoin(3, 1, 2))
	require.True(t, s.getReplica(3).Status().IsCaughtUp)
}

func TestCaughtUpReplicaPublishesATermAboveItsOldVotes(t *testing.T) {
	t.Parallel()
	s := newSchedule(t, 5, lagNone)
	backup := s.copyDisk(3)
	s.runElection(1, 3, 4)
	votedTerm := s.getTerm(3)
	s.replaceDisk(3, backup)
	s.deliverAll(matchRejoin(3, 2, 4, 5))
	require.True(t, s.getReplica(3).Status().IsCaughtUp)
	require.Greater(t, s.getTerm(3), votedTerm)
	require.Empty(t, s.nodes[3].host.AppendTerms(nil), "no leader of the term has contacted the replica")
	s.requireProgress()
	terms := s.nodes[3].host.AppendTerms(nil)
	require.Len(t, terms, 1)
	require.Greater(t, terms[0].Term, votedTerm)
}

func TestReplicaCatchesUpOnlyWhenItsLogIsDurable(t *testing.T) {
	t.Parallel()
	s := newSchedule(t, 3, lagNone)
	backup := s.copyDisk(3)
	s.replicate(2, 1, 3)
	s.replaceDisk(3, backup)
	s.deliverAll(func(e *protocol.Envelope) bool { return len(e.Raft.GetEntries()) == 0 || e.Raft.GetIndex() > 3 })
	s.heldTask[3] = "log"
	s.deliverAll(matchAny)
	require.False(t, s.getReplica(3).Status().IsCaughtUp)
	require.Empty(t, s.nodes[3].host.AppendTerms(nil))
	s.requireProgress()
	require.Equal(t, []consensus.ReplicaTerm{{GroupID: testGroup, ReplicaID: makeVoters(3)[0], Term: s.getTerm(2)}}, s.nodes[3].host.AppendTerms(nil))
}

func TestRestartInterruptsCommitsForFewMessageDelays(t *testing.T) {
	t.Parallel()
	s := newSchedule(t, 5, lagNone)
	const restartRound = 4
	idleRoundCount := 0
	for round := range 40 {
		if round == restartRound {
			s.restart(3)
		}
		count := s.getState(2).count
		s.propose(2, testGroup)
		s.deliverRound(matchAny)
		if round >= restartRound && s.getState(2).count == count {
			idleRoundCount++
		}
	}
	require.True(t, s.isLeader(2))
	require.True(t, s.getReplica(3).Status().IsCaughtUp)
	require.LessOrEqual(t, idleRoundCount, 10)
}

func TestRestartLoopIsRateLimited(t *testing.T) {
	t.Parallel()
	s := newSchedule(t, 5, lagNone)
	initialTerm := s.getTerm(2)
	for range 20 {
		s.restart(3)
		s.deliverAll(matchAny)
	}
	const admittedStarts = 8
	require.LessOrEqual(t, s.getTerm(2)/protocol.TermBlockSize-initialTerm/protocol.TermBlockSize, uint64(admittedStarts))
	s.requireProgress()
}
