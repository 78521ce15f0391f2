package protocol

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// pendingWrite holds the messages that may be delivered only after a write is durable.
type pendingWrite struct {
	last      Position
	responses []Envelope
}

// advance runs the protocol until it needs more input.
func (n *Node) advance() {
	for {
		n.drainReady()
		n.randomizeTerm()
		n.proposeLossEntry()
		n.advanceRejoin()
		n.answerPolls()
		n.advanceReads()
		if !n.raw.HasReady() {
			return
		}
	}
}

func (n *Node) drainReady() {
	for n.raw.HasReady() {
		ready := n.raw.Ready()
		if ready.SoftState != nil {
			n.role, n.leader = ready.RaftState, ready.Lead
		}
		n.addOwnChecksums(ready.Entries)
		for _, m := range ready.Messages {
			switch {
			case !raft.IsLocalMsgTarget(m.GetTo()):
				n.sendRaftMessage(m)
			case !n.verifyOwnEntries(m.GetEntries()):
			case m.GetTo() == raft.LocalAppendThread:
				n.startWrite(m)
			default:
				n.startApply(m)
			}
		}
		for _, state := range ready.ReadStates {
			n.confirmReads(state)
		}
	}
}

func (n *Node) sendRaftMessage(m *pb.Message) {
	to := m.GetTo()
	switch m.GetType() {
	case pb.MsgSnap:
		if n.override.isLost(to) || !n.config.Output.StartSnapshot(to) {
			n.raw.ReportSnapshot(to, raft.SnapshotFailure)
		}
		return
	case pb.MsgApp:
		n.sendAppend(m)
		return
	case pb.MsgReadIndexResp:
		n.releaseAppends(to) // The follower needs them to reach the read index.
	case pb.MsgHeartbeat:
		if n.isHeartbeatSkipped(m) {
			return
		}
		n.mirrorOwnHeartbeat(m)
	}
	n.send(Envelope{To: to, Raft: m})
}

// startWrite handles a MsgStorageAppend. A change of the commit index alone is not written: it is
// saved with the next write.
func (n *Node) startWrite(m *pb.Message) {
	previous := n.log.HardState
	if m.Term != nil {
		n.log.HardState = HardState{m.GetTerm(), m.GetVote(), m.GetCommit()}
	}
	write := Write{Log: Log{HardState: n.log.HardState, Entries: m.GetEntries()}}
	if snapshot := m.GetSnapshot(); !raft.IsEmptySnap(snapshot) {
		write.IsSnapshot, write.Base = true, Position{snapshot.GetMetadata().GetTerm(), snapshot.GetMetadata().GetIndex()}
		n.log.Base, n.log.Entries, n.emittedIndex = write.Base, nil, write.Base.Index
		n.clearArchive()
		n.setMembership(NewDecoder(snapshot.GetData()).ReadMembership())
	}
	if !n.log.Append(write.Entries) {
		panic(fmt.Sprintf("append at index=%d does not connect to the log (%v, %v]", write.Entries[0].GetIndex(), n.log.Base, n.log.Last()))
	}
	n.recordStoredChanges(write.Entries)
	for _, entry := range write.Entries {
		n.bytesSinceCompaction += getEntrySize(entry)
	}
	if len(write.Entries) > 0 {
		n.replication.lastAppendTick = n.tickCount
	}
	hasNewVote := write.HardState.Vote != raft.None && (write.HardState.Vote != previous.Vote || write.HardState.Term != previous.Term)
	if hasNewVote {
		n.recordVote()
	}
	if write.IsSnapshot || len(write.Entries) > 0 || hasNewVote || write.HardState.Term != previous.Term {
		n.writes = append(n.writes, pendingWrite{last: n.log.Last()})
		n.config.Output.Persist(write)
	}
	for _, response := range m.GetResponses() {
		n.sendWhenDurable(Envelope{To: response.GetTo(), Raft: response})
	}
}

// recordStoredChanges follows an append of entries, which may have truncated the log.
func (n *Node) recordStoredChanges(entries []*pb.Entry) {
	n.storedChangeIndex = min(n.storedChangeIndex, n.log.Last().Index)
	for _, entry := range entries {
		if isMembershipChange(entry) {
			n.storedChangeIndex = entry.GetIndex()
		}
	}
}

// sendWhenDurable delivers e after all writes that have started.
func (n *Node) sendWhenDurable(e Envelope) {
	if len(n.writes) == 0 {
		n.deliverResponse(e)
		return
	}
	last := &n.writes[len(n.writes)-1]
	last.responses = append(last.responses, e)
	n.pendingResponseCount++
}

func (n *Node) deliverResponse(e Envelope) {
	if e.To == n.config.ID {
		n.step(e.Raft)
	} else {
		n.addVoteCondition(e.Raft)
		n.addResumedTerm(e.Raft)
		n.send(e)
	}
}

// CompleteWrite reports that the oldest pending write is durable.
func (n *Node) CompleteWrite() {
	if n.isStopped {
		return
	}
	write := n.writes[0]
	n.writes = slices.Delete(n.writes, 0, 1)
	n.pendingResponseCount -= len(write.responses)
	n.durableLast, n.election.writeStallTicks = write.last, 0
	for _, e := range write.responses {
		n.deliverResponse(e)
	}
	n.advance()
}

// startApply handles a MsgStorageApply.
func (n *Node) startApply(m *pb.Message) {
	batch := Batch{Entries: make([]Committed, len(m.GetEntries())), responses: m.GetResponses()}
	for i, entry := range m.GetEntries() {
		committed := &batch.Entries[i]
		committed.Position, committed.entry = Position{entry.GetTerm(), entry.GetIndex()}, entry
		committed.Done = n.takeProposal(committed.Position)
		if isMembershipChange(entry) {
			n.applyMembershipChange(entry)
			committed.Membership = new(n.membership)
		} else {
			committed.Data = getPayload(entry)
		}
		n.emittedIndex = entry.GetIndex()
		if len(committed.Data) > 0 && entry.GetTerm() > n.resumedTerm {
			n.resumedTerm = 0 // A loss entry is the first entry with data of its term.
		}
	}
	n.config.Output.Apply(batch)
}

func (n *Node) applyMembershipChange(entry *pb.Entry) {
	change := &pb.ConfChangeV2{}
	if err := proto.Unmarshal(getPayload(entry), change); err != nil {
		panic(fmt.Sprintf("committed configuration change at index=%d: %v", entry.GetIndex(), err))
	}
	n.releaseAppends(raft.None) // Followers report the membership to rejoining peers, so they learn of it at once.
	state := n.raw.ApplyConfChange(change)
	n.setMembership(Membership{
		Index: entry.GetIndex(), Voters: sortIDs(state.GetVoters()),
		Outgoing: sortIDs(state.GetVotersOutgoing()), Learners: sortIDs(state.GetLearners()),
	})
}

func (n *Node) setMembership(membership Membership) {
	n.membership = membership
	for id := range n.lastHeard {
		if !membership.Contains(id) {
			delete(n.lastHeard, id)
		}
	}
}

// CompleteApply reports that the state machine has committed the oldest pending batch.
func (n *Node) CompleteApply(batch Batch) {
	if n.isStopped {
		return
	}
	for _, response := range batch.responses {
		n.step(response)
	}
	n.CompleteRestore(batch.Entries[len(batch.Entries)-1].Position)
}

// CompleteRestore reports that the state machine is at position, after it loaded a snapshot.
func (n *Node) CompleteRestore(position Position) {
	if n.isStopped {
		return
	}
	n.applied, n.election.applyStallTicks = position, 0
	n.advance()
	n.compactLog()
}
