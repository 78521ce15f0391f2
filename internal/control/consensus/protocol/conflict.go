package protocol

import (
	"bytes"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Conflict proves that a group has two histories: the log of Leader lacks an entry at or before Index that Witness
// knows to be committed. Only disks that went back in time on several voters at once cause one.
//
// Either history may have acknowledged writes, so no replica can choose. Each one that learns of the conflict
// halts with its log unchanged, and tells the others, until the operator declares one side lost or replaces its disks.
type Conflict struct{ Witness, Leader, Index uint64 }

// resumeTicks is how long a replica that has resumed ignores its peers' reports, while those compare the logs too.
const resumeTicks = 30

// GetConflict returns the conflict for which the replica has halted, or nil.
func (n *Node) GetConflict() *Conflict { return n.conflict }

// Halt stops the replica from leading, voting, appending and confirming reads.
func (n *Node) Halt(conflict Conflict) {
	isDeclared := n.override.isLost(conflict.Witness) || n.override.isLost(conflict.Leader)
	// Peers may have removed the earlier witness, so a replica's own evidence replaces that of another.
	isHalted := n.conflict != nil && (n.conflict.Witness == n.config.ID || conflict.Witness != n.config.ID)
	if n.isStopped || isHalted || isDeclared && !n.canOutvoteWitness(conflict) {
		return
	}
	n.config.Logger.Error("halting, because the group has two histories", "index", conflict.Index,
		"witness_id", fmt.Sprintf("%#x", conflict.Witness), "leader_id", fmt.Sprintf("%#x", conflict.Leader))
	n.conflict, n.replication.withheld = &conflict, nil
	if n.role != raft.StateFollower {
		n.raiseTerm(n.getTerm() + 1) // The library has no other way to step down.
	}
	n.ForgetLeader()
	n.sendToMembers(Envelope{Conflict: n.conflict})
}

// canOutvoteWitness reports whether the witness is a surviving voter, without which the other survivors are a quorum.
func (n *Node) canOutvoteWitness(conflict Conflict) bool {
	voters := n.getNewestMembership().Voters
	survivors := slices.DeleteFunc(slices.Clone(voters), n.override.isLost)
	return slices.Contains(survivors, conflict.Witness) && len(survivors)-1 > len(voters)/2
}

// receiveConflict ignores other senders and witnesses than voters, because only voters can be declared lost.
func (n *Node) receiveConflict(from uint64, conflict Conflict) {
	if conflict.Witness == n.config.ID { // It found the conflict on another disk.
		conflict.Index = min(conflict.Index, n.log.HardState.Commit)
	}
	membership := n.getNewestMembership()
	if membership.IsVoter(from) && membership.IsVoter(conflict.Witness) && n.tickCount >= n.resumeEndTick {
		n.Halt(conflict)
	}
}

// contradictsCommittedLog reports whether m shows that its sender leads without an entry that this replica has
// committed. The library would ignore the difference, or replace the log by a snapshot.
func (n *Node) contradictsCommittedLog(m *pb.Message) bool {
	if m.GetTerm() < n.getTerm() { // A deposed leader may have entries that never committed.
		return false
	}
	switch m.GetType() {
	case pb.MsgSnap:
		metadata := m.GetSnapshot().GetMetadata()
		return n.log.contradictsCommit(Position{metadata.GetTerm(), metadata.GetIndex()})
	case pb.MsgApp:
		for _, entry := range m.GetEntries() {
			index := entry.GetIndex()
			// Two histories can use one term, so equal positions do not prove equal entries.
			isComparable := n.log.Base.Index < index && n.IsCommitted(index)
			if n.log.contradictsCommit(Position{entry.GetTerm(), index}) ||
				isComparable && !bytes.Equal(getPayload(entry), getPayload(n.log.Entries[index-n.log.Base.Index-1])) {
				return true
			}
		}
		return n.log.contradictsCommit(Position{m.GetLogTerm(), m.GetIndex()})
	default:
		return false
	}
}

// contradictsCommit reports whether no log can contain both position and the committed entries of l.
func (l *Log) contradictsCommit(position Position) bool {
	nearestIndex := max(min(position.Index, l.HardState.Commit), l.Base.Index)
	nearestTerm, err := l.Term(nearestIndex)
	// Terms never decrease along a log.
	return err == nil && (position.Index <= nearestIndex && position.Term > nearestTerm ||
		position.Index >= nearestIndex && position.Term < nearestTerm)
}

// GetCommitPosition returns the last entry that is known to have committed.
func (n *Node) GetCommitPosition() Position {
	index := max(n.log.HardState.Commit, n.log.Base.Index)
	term, _ := n.log.Term(index) // The log always reaches its commit index.
	return Position{term, index}
}
