package protocol

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// entryOverheadBytes approximates the memory of an entry besides its data.
const entryOverheadBytes = 128

func getEntrySize(entry *pb.Entry) int { return len(entry.GetData()) + entryOverheadBytes }

// Last returns the position of the last entry, or Base.
func (l *Log) Last() Position {
	if len(l.Entries) == 0 {
		return l.Base
	}
	last := l.Entries[len(l.Entries)-1]
	return Position{last.GetTerm(), last.GetIndex()}
}

// Contains reports whether position is Base or one of the entries.
func (l *Log) Contains(position Position) bool {
	term, err := l.Term(position.Index)
	return err == nil && term == position.Term
}

// Term returns the term of the entry at index.
func (l *Log) Term(index uint64) (uint64, error) {
	switch {
	case index < l.Base.Index:
		return 0, raft.ErrCompacted
	case index == l.Base.Index:
		return l.Base.Term, nil
	case index-l.Base.Index > uint64(len(l.Entries)):
		return 0, raft.ErrUnavailable
	}
	return l.Entries[index-l.Base.Index-1].GetTerm(), nil
}

// Append replaces the entries from the first index of entries on. It returns false, and changes
// nothing, if they do not connect to the log. It never modifies a slice that was handed out.
func (l *Log) Append(entries []*pb.Entry) bool {
	if len(entries) == 0 {
		return true
	}
	first := entries[0].GetIndex()
	if first <= l.Base.Index || first-l.Base.Index-1 > uint64(len(l.Entries)) {
		return false
	}
	if keptCount := int(first - l.Base.Index - 1); keptCount < len(l.Entries) {
		l.Entries = slices.Clip(l.Entries[:keptCount])
	}
	l.Entries = append(l.Entries, entries...)
	return true
}

// raftStorage is the library's view of a Node. The log includes writes that are still in progress,
// which the library also keeps as unstable entries until they complete.
type raftStorage struct{ node *Node }

func (s raftStorage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	state := s.node.log.HardState
	return &pb.HardState{Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit}, s.node.membership.ConfState(), nil
}

func (s raftStorage) Term(index uint64) (uint64, error) {
	if index < s.node.log.Base.Index {
		return s.node.getArchivedTerm(index)
	}
	return s.node.log.Term(index)
}

func (s raftStorage) FirstIndex() (uint64, error) { return s.node.getOldestPosition().Index + 1, nil }

func (s raftStorage) LastIndex() (uint64, error) {
	return s.node.log.Base.Index + uint64(len(s.node.log.Entries)), nil
}

func (s raftStorage) Entries(low, high, maxBytes uint64) ([]*pb.Entry, error) {
	log := &s.node.log
	var entries []*pb.Entry
	switch {
	case low <= s.node.getOldestPosition().Index:
		return nil, raft.ErrCompacted
	case high > log.Last().Index+1:
		return nil, raft.ErrUnavailable
	case low <= log.Base.Index:
		entries = s.node.readArchive(low)
	default:
		entries = log.Entries[low-log.Base.Index-1:]
	}
	entries = entries[:min(uint64(len(entries)), high-low)]
	size := uint64(0)
	for i, entry := range entries {
		size += uint64(getEntrySize(entry))
		if size > maxBytes && i > 0 {
			return slices.Clip(entries[:i]), nil
		}
	}
	return slices.Clip(entries), nil
}

// Snapshot returns only metadata. The transfer reads the state machine at this or a later position.
func (s raftStorage) Snapshot() (*pb.Snapshot, error) {
	n := s.node
	if n.applied.Index < max(n.membership.Index, n.log.Base.Index) {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return makeSnapshot(n.applied, n.membership), nil
}

func makeSnapshot(position Position, membership Membership) *pb.Snapshot {
	return &pb.Snapshot{
		Data:     AppendMembership(nil, membership),
		Metadata: &pb.SnapshotMetadata{Index: &position.Index, Term: &position.Term, ConfState: membership.ConfState()},
	}
}

// compactLog moves applied entries out of memory. It runs only after a quarter of the limit was
// appended, which amortizes its pass over the log.
func (n *Node) compactLog() {
	limit := n.config.RetainedLogBytes
	if n.bytesSinceCompaction < limit/4 || n.leader == raft.None && len(n.archive.segments) > 0 {
		return
	}
	n.bytesSinceCompaction, n.archive.storeBytes = 0, n.config.Output.EstimateStoreBytes()
	previous, size := n.log, 0
	for i, entry := range slices.Backward(previous.Entries) {
		size += getEntrySize(entry)
		if entry.GetIndex() <= n.applied.Index && size > limit {
			n.log.Base, n.log.Entries = Position{entry.GetTerm(), entry.GetIndex()}, slices.Clone(previous.Entries[i+1:])
			n.archiveEntries(previous.Base, previous.Entries[:i+1])
			return
		}
	}
}

// CopyLog returns the whole retained log.
func (n *Node) CopyLog() Log {
	log, _ := n.CopyLogAfter(n.log.Base)
	return log
}

// CopyLogAfter returns the log that follows base, or false if it no longer contains base.
func (n *Node) CopyLogAfter(base Position) (Log, bool) {
	if !n.log.Contains(base) {
		return Log{}, false
	}
	return Log{n.log.HardState, base, slices.Clip(n.log.Entries[base.Index-n.log.Base.Index:])}, true
}
