package salvage

import (
	"cmp"
	"maps"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

// logTree joins the log fragments of all replicas. In Raft a position determines the entry and its predecessor, so
// fragments connect whichever replica holds them. Entries that were overwritten form side branches.
type logTree struct {
	links map[protocol.Position]logLink
	// newest is the most up-to-date position that any fragment or store mentions.
	newest                            protocol.Position
	maxTerm, maxIndex, maxCommitIndex uint64
}

type logLink struct {
	entry        *pb.Entry
	previousTerm uint64 // 0 if unknown
}

func (t *logTree) addFragment(fragment protocol.Log) {
	last := fragment.Base
	for _, entry := range fragment.Entries {
		position := protocol.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
		t.links[position], last = logLink{entry, max(last.Term, t.links[position].previousTerm)}, position
	}
	if last.IsAtLeast(t.newest) {
		t.newest = last
	}
	t.maxCommitIndex = max(t.maxCommitIndex, fragment.HardState.Commit)
	t.maxTerm, t.maxIndex = max(t.maxTerm, last.Term, fragment.HardState.Term), max(t.maxIndex, last.Index, t.maxCommitIndex)
}

// getPredecessor returns a position with term 0 if the term is unknown.
func (t *logTree) getPredecessor(position protocol.Position) protocol.Position {
	previous := protocol.Position{Term: position.Term, Index: position.Index - 1}
	if t.links[previous].entry == nil { // One leader's entries always follow each other.
		previous.Term = t.links[position].previousTerm
	}
	return previous
}

// buildLog returns the most up-to-date log without a gap that passes through committed.
func (t *logTree) buildLog(committed protocol.Position) protocol.Log {
	log, isReachable := protocol.Log{Base: committed}, map[protocol.Position]bool{committed: true}
	compareIndexes := func(a, b protocol.Position) int { return cmp.Compare(a.Index, b.Index) }
	for _, position := range slices.SortedFunc(maps.Keys(t.links), compareIndexes) {
		if isReachable[t.getPredecessor(position)] {
			isReachable[position] = true
			if position.IsAtLeast(log.Base) {
				log.Base = position
			}
		}
	}
	for ; t.links[log.Base].entry != nil; log.Base = t.getPredecessor(log.Base) {
		log.Entries = append(log.Entries, t.links[log.Base].entry)
	}
	slices.Reverse(log.Entries)
	return log
}
