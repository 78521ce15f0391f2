package protocol

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	maxMessageBytes     = 256 << 10
	maxInflightMessages = 512
	maxInflightBytes    = 4 << 20
	maxApplyingBytes    = 4 << 20
	maxUnappliedBytes   = 64 << 20 // of proposals on a leader
	// maxPendingResponses bounds the responses that wait for a stalled disk. Beyond it, input is dropped.
	maxPendingResponses = 16384
)

// Config configures a Node.
type Config struct {
	GroupID             uint32
	ID                  uint64
	Peers               []uint32 // nodes to poll besides the known members
	PreferredSuccessors []uint32 // nodes whose voters campaign first, and so receive entries at once
	IsEager             bool     // withhold no append
	RetainedLogBytes    int
	Random              *rand.Rand // must differ between starts: it supplies the nonces
	Logger              *slog.Logger
	Output              Output
	TermRandom          *rand.Rand  // must differ between starts: it selects the terms
	UsesChecksums       func() bool // whether a leader adds checksums to its entries; must not block
	// HasUnreadableStore reports a node to which a leader must not hand over. It must not block.
	HasUnreadableStore func(nodeID uint32) bool
}

// Recovered is what a replica found on disk. Log contains Applied. The zero value is an empty replica.
type Recovered struct {
	Log        Log
	Applied    Position
	Membership Membership // as of Applied
	// ResumedTerm is the term in which a halt ended, or 0 if a loss entry follows it up to Applied.
	ResumedTerm uint64
}

// Node is one replica. It is not safe for concurrent use.
//
// A configuration change takes effect when its entry is handed to Output.Apply, not when the state
// machine has applied it. Apply lag therefore never delays the membership that rejoin reports, and
// a late batch cannot change a configuration that a snapshot has replaced.
type Node struct {
	config    Config
	raw       *raft.RawNode
	tickCount uint64
	isStopped bool
	logDamage error

	role   raft.StateType
	leader uint64

	log                  Log // includes writes in progress
	archive              logArchive
	bytesSinceCompaction int
	durableLast          Position
	writes               []pendingWrite
	pendingResponseCount int
	emittedIndex         uint64 // the last entry handed to Output.Apply, or covered by a snapshot
	applied              Position
	membership           Membership // as of emittedIndex
	// storedChangeIndex is at least the index of the last configuration change in the log.
	storedChangeIndex uint64

	rejoin      rejoinState
	responder   pollResponder
	election    electionState
	reads       readQueue
	convergence convergenceState
	override    overrideState
	replication replicationState
	conflict    *Conflict           // nil unless the replica has halted
	proposals   map[uint64]proposal // by log index
	lastHeard   map[uint64]uint64   // tick of the last Raft message from each peer

	resumeEndTick uint64 // reported conflicts are ignored before it
	// resumedTerm is the term in which a halt ended, or 0 once a later leader has committed a loss entry.
	resumedTerm uint64
}

// NewNode starts a replica and its rejoin.
func NewNode(config Config, recovered Recovered) (*Node, error) {
	n := &Node{
		config: config, log: recovered.Log, durableLast: recovered.Log.Last(),
		emittedIndex: recovered.Applied.Index, applied: recovered.Applied, membership: recovered.Membership,
		proposals: map[uint64]proposal{}, lastHeard: map[uint64]uint64{}, bytesSinceCompaction: config.RetainedLogBytes,
		resumedTerm: recovered.ResumedTerm,
	}
	state := &n.log.HardState
	state.Commit = max(state.Commit, n.applied.Index)
	if state.Term < n.applied.Term {
		state.Term, state.Vote = n.applied.Term, raft.None
	}
	var err error
	n.raw, err = raft.NewRawNode(&raft.Config{
		ID: config.ID, ElectionTick: leaseTicks, HeartbeatTick: 1, Storage: raftStorage{n}, Applied: n.applied.Index,
		AsyncStorageWrites: true, CheckQuorum: true, PreVote: true, ReadOnlyOption: raft.ReadOnlySafe,
		StepDownOnRemoval: true, DisableProposalForwarding: true, Logger: raftLogger{config.Logger},
		MaxSizePerMsg: maxMessageBytes, MaxInflightMsgs: maxInflightMessages, MaxInflightBytes: maxInflightBytes,
		MaxCommittedSizePerReady: maxApplyingBytes, MaxUncommittedEntriesSize: maxUnappliedBytes,
	})
	if err != nil {
		return nil, fmt.Errorf("start replica_id=%#x: %w", config.ID, err)
	}
	n.recordStoredChanges(n.log.Entries)
	n.reads.nonce = config.Random.Uint64()
	n.beginRejoin()
	n.advance()
	return n, nil
}

// Status returns the current status.
func (n *Node) Status() Status {
	return Status{
		Term: n.getTerm(), LeaderNode: GetReplicaNodeID(n.leader), IsCaughtUp: n.rejoin.isCaughtUp && !n.isStopped && n.conflict == nil,
		IsServingLeader: n.isServingLeader(), IsRemoved: n.isRemoved(), AppliedIndex: n.applied.Index, Membership: n.membership,
		HasPendingChange: n.storedChangeIndex > n.emittedIndex,
	}
}

// IsLeader reports whether the replica leads its current term.
func (n *Node) IsLeader() bool { return n.role == raft.StateLeader }

// NeedsPromptApply reports whether anything waits for committed entries to be applied.
func (n *Node) NeedsPromptApply() bool {
	return n.config.IsEager || n.IsLeader() || n.leader == raft.None || len(n.reads.batches) > 0
}

// SetPreferredSuccessors replaces Config.PreferredSuccessors.
func (n *Node) SetPreferredSuccessors(nodeIDs []uint32) { n.config.PreferredSuccessors = nodeIDs }

// SetPeers replaces Config.Peers.
func (n *Node) SetPeers(nodeIDs []uint32) { n.config.Peers = nodeIDs }

func (n *Node) getTerm() uint64 { return n.log.HardState.Term }

func (n *Node) isServingLeader() bool {
	return n.IsLeader() && n.applied.Term == n.getTerm() && !n.isLossEntryPending()
}

// isParticipating reports whether the replica takes part in Raft.
func (n *Node) isParticipating() bool { return !n.isStopped && n.rejoin.isActive && n.conflict == nil }

// Stop fails all pending requests. Afterwards the Node ignores its input.
func (n *Node) Stop() {
	n.isStopped, n.role, n.leader = true, raft.StateFollower, raft.None
	n.expireProposals()
	n.failReads()
	n.clearArchive()
}

// Tick advances time by one heartbeat interval. The caller must not make up for missed ticks: time
// in which this process did not run says nothing about its peers.
func (n *Node) Tick() {
	if n.isStopped {
		return
	}
	n.tickCount++
	n.election.isTickDue = false
	n.tickRejoin()
	n.tickOverride()
	if n.conflict != nil {
		n.sendToMembers(Envelope{Conflict: n.conflict})
	}
	if n.isParticipating() {
		n.tickReplication()
		n.tickElection()
		n.advance()
		n.convergeMembership()
	}
	n.tickReads()
	n.trimArchive()
	n.expireProposals()
	n.advance()
}

// Receive processes an envelope other than a Chunk or ChunkReply.
func (n *Node) Receive(e *Envelope) {
	if n.isStopped || n.override.isLost(e.From) || n.pendingResponseCount > maxPendingResponses {
		return
	}
	n.recordSender(e.From)
	previousRole, previousTerm := n.role, n.getTerm()
	switch {
	case e.Raft != nil:
		n.receiveRaftMessage(e.Raft)
	case e.Poll != nil:
		n.receivePoll(e.From, *e.Poll)
	case e.Report != nil:
		n.receiveReport(e.From, e.Report)
	case e.Confirmation != nil:
		n.receiveConfirmation(*e.Confirmation)
	case e.Conflict != nil:
		n.receiveConflict(e.From, *e.Conflict)
	default:
		n.addLostVoters(e.Lost)
	}
	n.advance()
	// A leader or candidate deposed by a rejoin campaigns at once, so that the group does not wait
	// for an election timeout. A follower's higher term reaches the leader as a MsgAppResp.
	isFenced := e.Poll != nil && previousRole != raft.StateFollower ||
		e.Raft.GetType() == pb.MsgAppResp && previousRole == raft.StateLeader
	if isFenced && n.getTerm() > previousTerm {
		n.Campaign()
	}
}

func (n *Node) receiveRaftMessage(m *pb.Message) {
	if m.GetType() == pb.MsgApp {
		// The sender has verified its own copy, and repeats an append that is not acknowledged.
		if err := VerifyEntries(m.GetEntries()...); err != nil {
			n.config.Logger.Error("dropping a damaged append", "leader_id", fmt.Sprintf("%#x", m.GetFrom()), "error", err)
			return
		}
	}
	if n.contradictsCommittedLog(m) {
		if !n.verifyOwnEntries(n.log.Entries) { // Damage is no evidence of a second history.
			return
		}
		n.Halt(Conflict{Witness: n.config.ID, Leader: m.GetFrom(), Index: n.log.HardState.Commit})
	}
	if n.conflict != nil || n.isDeferredCandidacy(m) || !n.admitRaftMessage(m) {
		return
	}
	n.lastHeard[m.GetFrom()] = n.tickCount
	switch m.GetType() {
	case pb.MsgApp, pb.MsgHeartbeat, pb.MsgSnap:
		if m.GetTerm() >= n.getTerm() {
			n.recordLeaderContact(m.GetFrom())
		}
		if n.replication.isBacklogged && len(m.GetEntries()) > 0 {
			return
		}
	case pb.MsgAppResp:
		// This answers a message of an earlier term, only to announce the follower's term. A re-elected leader
		// would take it for the acknowledgement of an empty log, and send a snapshot instead of entries.
		if m.GetTerm() == n.getTerm() && m.GetIndex() == 0 && !m.GetReject() {
			return
		}
	case pb.MsgVote:
		if !n.verifyLastEntry() {
			return
		}
	case pb.MsgVoteResp:
		n.adoptResumedTerm(m)
	case pb.MsgTimeoutNow:
		if !n.isFitToLead() {
			return
		}
	case pb.MsgReadIndex:
		if !n.canConfirmReads() {
			return
		}
	}
	n.step(m)
}

func (n *Node) step(m *pb.Message) {
	_ = n.raw.Step(m) // The only possible error is a response from a replica that was removed.
	n.mirrorForLostVoters(m)
}

// CanReceiveSnapshot reports whether a snapshot from the leader of term would be considered. A
// replica whose state machine is stuck accepts none, so that snapshots do not accumulate.
func (n *Node) CanReceiveSnapshot(term uint64) bool {
	isApplying := n.replication.isBacklogged || n.applied.Index < n.log.Base.Index
	return n.isParticipating() && term >= n.getTerm() && !isApplying
}

// ReceiveSnapshot offers a state machine that the leader of term has sent and that is durable. If
// the Node accepts it, it calls Output.Persist with IsSnapshot before it returns.
func (n *Node) ReceiveSnapshot(from, term uint64, position Position, membership Membership) {
	n.Receive(&Envelope{From: from, Raft: &pb.Message{
		Type: pb.MsgSnap.Enum(), From: &from, To: &n.config.ID, Term: &term, Snapshot: makeSnapshot(position, membership),
	}})
}

// CompleteSnapshot ends a transfer that Output.StartSnapshot started.
func (n *Node) CompleteSnapshot(replicaID uint64, isDelivered bool) {
	if n.isStopped {
		return
	}
	status := raft.SnapshotFailure
	if isDelivered {
		status = raft.SnapshotFinish
	}
	n.raw.ReportSnapshot(replicaID, status)
	n.advance()
}

func (n *Node) send(e Envelope) {
	if e.Raft.GetType() == pb.MsgApp {
		n.verifyOwnEntries(e.Raft.GetEntries())
	}
	if n.logDamage == nil && !n.override.isLost(e.To) {
		e.GroupID, e.From = n.config.GroupID, n.config.ID
		n.config.Output.Send(e)
	}
}

func (n *Node) sendToMembers(e Envelope) {
	membership := n.getNewestMembership()
	for _, e.To = range slices.Concat(membership.ListVoters(), membership.Learners) {
		if e.To != n.config.ID {
			n.send(e)
		}
	}
}
