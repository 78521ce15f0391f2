package consensus_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

// schedule is an environment in which a test chooses every tick and delivers every envelope. Log
// writes and applies are tasks that run between deliveries, unless the test holds them back.
type schedule struct {
	*cluster
	now      time.Time
	tasks    []*manualTask
	network  []protocol.Envelope
	hosts    map[uint32]*consensus.Host
	heldTask map[uint32]string // the name of the task that does not run on a node
	lag      lagMode
}

// lagMode is how long background work trails the deliveries.
type lagMode int

const (
	lagNone   lagMode = iota // all tasks run after each envelope
	lagWrites                // log writes and applies run only at the end of a round of deliveries
	lagApply                 // in addition, followers never apply until the final progress check
)

type manualTask struct {
	nodeID      uint32
	name        string
	run         func()
	isScheduled bool
	isStopped   bool
}

func (t *manualTask) Schedule(time.Duration) { t.isScheduled = true }
func (t *manualTask) Cancel()                { t.isScheduled = false }
func (t *manualTask) Stop()                  { t.isStopped = true }

type scheduleNode struct {
	schedule *schedule
	nodeID   uint32
}

func (n scheduleNode) Now() time.Time { return n.schedule.now }

func (n scheduleNode) NewTask(name string, run func()) consensus.Task {
	task := &manualTask{nodeID: n.nodeID, name: name, run: run}
	n.schedule.tasks = append(n.schedule.tasks, task)
	return task
}

func (n scheduleNode) SendBulk(to uint32, frame []byte) { n.Send(to, frame) }

func (n scheduleNode) Send(_ uint32, frame []byte) {
	var err error
	if n.schedule.network, _, err = protocol.DecodeFrame(n.schedule.network, frame); err != nil {
		panic(err)
	}
}

func (s *schedule) Runtime(nodeID uint32) consensus.Runtime     { return scheduleNode{s, nodeID} }
func (s *schedule) Transport(nodeID uint32) consensus.Transport { return scheduleNode{s, nodeID} }
func (s *schedule) Attach(nodeID uint32, host *consensus.Host)  { s.hosts[nodeID] = host }

// RunUntil ticks all nodes on a reliable network.
func (s *schedule) RunUntil(timeout time.Duration, isDone func() bool) bool {
	for range timeout / (100 * time.Millisecond) {
		if isDone() {
			return true
		}
		if s.deliverAll(matchAny); isDone() {
			return true
		}
		s.tick(s.listRunning()...)
	}
	return false
}

// newSchedule returns a group whose leader is node 2, and whose disks all hold the same log.
func newSchedule(t testing.TB, voterCount int, lag lagMode) *schedule {
	s := newConfiguredSchedule(t, voterCount, nil)
	s.lag = lag
	return s
}

func newConfiguredSchedule(t testing.TB, voterCount int, configure func(*consensus.Options)) *schedule {
	s := &schedule{now: time.Unix(1_800_000_000, 0), hosts: map[uint32]*consensus.Host{}, heldTask: map[uint32]string{}}
	s.cluster = newCluster(t, s, voterCount, 1, configure)
	s.deliverAll(matchAny)
	s.campaign(2)
	s.deliverAll(matchAny)
	s.tick(2)
	s.deliverAll(matchAny)
	require.Equal(t, uint32(2), s.findLeader(testGroup), s.describe())
	return s
}

func (s *schedule) runTasks() {
	for hasRun := true; hasRun; {
		hasRun = false
		s.tasks = slices.DeleteFunc(s.tasks, func(task *manualTask) bool { return task.isStopped })
		for _, task := range slices.Clone(s.tasks) {
			isHeld := task.name == "tick" || task.name == "probe" || task.name == s.heldTask[task.nodeID] || task.name == "apply" && s.lag == lagApply && !s.isLeader(task.nodeID)
			if task.isScheduled && !isHeld {
				s.now = s.now.Add(10 * time.Millisecond) // Every pacing delay has elapsed.
				task.isScheduled, hasRun = false, true
				task.run()
			}
		}
	}
}

func (s *schedule) tick(nodeIDs ...uint32) {
	for _, task := range slices.Clone(s.tasks) {
		if task.name == "tick" && !task.isStopped && slices.Contains(nodeIDs, task.nodeID) {
			task.run()
		}
	}
	s.runTasks()
}

func (s *schedule) isLeader(nodeID uint32) bool {
	return s.hosts[nodeID] != nil && s.hosts[nodeID].Replica(testGroup) != nil && s.getReplica(nodeID).Status().LeaderNode == nodeID
}

func (s *schedule) getTerm(nodeID uint32) uint64 { return s.getReplica(nodeID).Status().Term }

func (s *schedule) campaign(nodeID uint32) {
	s.getReplica(nodeID).WithNode((*protocol.Node).Campaign)
	s.runTasks()
}

func (s *schedule) expireLeases() {
	for _, nodeID := range s.listRunning() {
		s.getReplica(nodeID).WithNode((*protocol.Node).ForgetLeader)
	}
}

// filter selects envelopes. The others stay in the network.
type filter func(*protocol.Envelope) bool

func matchAny(*protocol.Envelope) bool { return true }

func isAmong(e *protocol.Envelope, nodeIDs []uint32) bool {
	return slices.Contains(nodeIDs, consensus.GetReplicaNodeID(e.From)) && slices.Contains(nodeIDs, consensus.GetReplicaNodeID(e.To))
}

func hasType(e *protocol.Envelope, types ...pb.MessageType) bool {
	return e.Raft != nil && slices.Contains(types, e.Raft.GetType())
}

func matchNodes(nodeIDs ...uint32) filter {
	return func(e *protocol.Envelope) bool { return isAmong(e, nodeIDs) }
}

func matchTypes(types ...pb.MessageType) func(nodeIDs ...uint32) filter {
	return func(nodeIDs ...uint32) filter {
		return func(e *protocol.Envelope) bool { return isAmong(e, nodeIDs) && hasType(e, types...) }
	}
}

var (
	matchPreVotes   = matchTypes(pb.MsgPreVote, pb.MsgPreVoteResp)
	matchVotes      = matchTypes(pb.MsgVote, pb.MsgVoteResp)
	matchAppends    = matchTypes(pb.MsgApp, pb.MsgAppResp)
	matchHeartbeats = matchTypes(pb.MsgHeartbeat, pb.MsgHeartbeatResp)
)

// matchRejoin selects the polls of rejoining to peers, and their reports.
func matchRejoin(rejoining uint32, peers ...uint32) filter {
	return func(e *protocol.Envelope) bool {
		from, to := consensus.GetReplicaNodeID(e.From), consensus.GetReplicaNodeID(e.To)
		return e.Poll != nil && from == rejoining && slices.Contains(peers, to) || e.Report != nil && to == rejoining && slices.Contains(peers, from)
	}
}

func (s *schedule) take(match filter) (taken []protocol.Envelope) {
	s.network = slices.DeleteFunc(s.network, func(e protocol.Envelope) bool {
		isTaken := match(&e)
		if isTaken {
			taken = append(taken, e)
		}
		return isTaken
	})
	return taken
}

// deliverRound delivers the matching envelopes that are in the network now, and returns them.
func (s *schedule) deliverRound(match filter) []protocol.Envelope {
	s.runTasks()
	envelopes := s.take(match)
	for _, e := range envelopes {
		if host := s.hosts[consensus.GetReplicaNodeID(e.To)]; host != nil {
			frame := protocol.AppendEnvelope(make([]byte, protocol.FrameHeaderBytes), &e)
			protocol.PutFrameHeader(frame, s.now.UnixMilli())
			require.NoError(s.t, host.Deliver(consensus.GetReplicaNodeID(e.From), frame))
		}
		if s.lag == lagNone {
			s.runTasks()
		}
	}
	s.runTasks()
	return envelopes
}

func (s *schedule) deliverRounds(count int, match filter) (delivered []protocol.Envelope) {
	for range count {
		round := s.deliverRound(match)
		if len(round) == 0 {
			break
		}
		delivered = append(delivered, round...)
	}
	return delivered
}

func (s *schedule) deliverAll(match filter) []protocol.Envelope { return s.deliverRounds(60, match) }

// runPreVote makes nodeIDs[0] a candidate if the others permit it, and leaves its votes in the network.
func (s *schedule) runPreVote(nodeIDs ...uint32) {
	s.expireLeases()
	s.campaign(nodeIDs[0])
	s.deliverAll(matchPreVotes(nodeIDs...))
	s.take(matchPreVotes(listNodeIDs(9)...))
}

// runElection elects nodeIDs[0] if the others permit it. Repeated attempts let terms propagate.
func (s *schedule) runElection(nodeIDs ...uint32) {
	for attempt := 0; attempt < 3 && !s.isLeader(nodeIDs[0]); attempt++ {
		s.runPreVote(nodeIDs...)
		s.deliverAll(matchVotes(nodeIDs...))
	}
}

// replicate proposes an entry on nodeIDs[0], delivers it to the others only, and empties the network.
func (s *schedule) replicate(nodeIDs ...uint32) {
	s.propose(nodeIDs[0], testGroup)
	s.deliverAll(matchAppends(nodeIDs...))
	s.network = nil
}

// tryToLead has nodeIDs[0] overwrite the log of the others, if they let it. If they lack an entry
// that has committed, the history then reports a violation.
func (s *schedule) tryToLead(nodeIDs ...uint32) {
	s.runElection(nodeIDs...)
	s.propose(nodeIDs[0], testGroup)
	s.deliverAll(matchAppends(nodeIDs...))
}

// deposeLeader lets the quorum check of node 2 fail.
func (s *schedule) deposeLeader() {
	for s.isLeader(2) {
		s.tick(2)
	}
	s.network = nil
}

// campaignUpTo has candidate ask voters for votes in increasing terms, until it has reached term.
func (s *schedule) campaignUpTo(term uint64, candidate uint32, voters ...uint32) {
	nodeIDs := append([]uint32{candidate}, voters...)
	for attempt := 0; attempt < 8 && s.getTerm(candidate) < term; attempt++ {
		s.take(matchVotes(nodeIDs...))
		s.runPreVote(nodeIDs...)
	}
	s.deliverAll(matchVotes(nodeIDs...))
}

// replaceVoter has node 2 replace oldNode by newNode, while only the nodes in reachable communicate.
func (s *schedule) replaceVoter(oldNode, newNode uint32, reachable ...uint32) {
	target := slices.DeleteFunc(slices.Clone(s.getReplica(2).Status().Membership.Voters), func(id uint64) bool { return consensus.GetReplicaNodeID(id) == oldNode })
	target = append(target, consensus.MakeReplicaID(1, newNode))
	s.start(newNode)
	for range 30 {
		if isDone, _ := s.getReplica(2).ConvergeVoters(target); isDone {
			return
		}
		s.tick(2, newNode)
		s.deliverAll(matchNodes(reachable...))
	}
	s.t.Fatalf("node %d did not replace node %d%s", newNode, oldNode, s.describe())
}

// requireProgress heals all faults, and requires a commit and a read on every running voter.
func (s *schedule) requireProgress() {
	s.lag = lagNone
	clear(s.heldTask)
	s.commit(testGroup, 2)
	for _, id := range s.getReplica(s.waitForLeader(testGroup)).Status().Membership.Voters {
		if s.hosts[consensus.GetReplicaNodeID(id)] != nil {
			s.requireConvergence(testGroup, consensus.GetReplicaNodeID(id))
		}
	}
}
