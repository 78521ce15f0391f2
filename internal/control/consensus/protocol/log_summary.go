package protocol

import (
	"hash/crc32"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// LogSummary is what the voters of a halted group compare.
type LogSummary struct {
	Membership   Membership
	Lost         []uint64 // voters that the operator declared lost
	Commit, Last Position
	// HasEmptySuffix reports that no entry after Commit has data.
	HasEmptySuffix bool
}

// SummarizeLog returns the current summary.
func (n *Node) SummarizeLog() LogSummary {
	summary := LogSummary{n.getNewestMembership(), n.override.lost, n.GetCommitPosition(), n.log.Last(), false}
	// A restart can lower the commit index, but not the index of the saved conflict.
	if c := n.conflict; c != nil && c.Witness == n.config.ID && c.Index > summary.Commit.Index {
		if term, err := n.log.Term(c.Index); err == nil {
			summary.Commit = Position{term, c.Index}
		}
	}
	summary.HasEmptySuffix = !slices.ContainsFunc(n.log.Entries[summary.Commit.Index-n.log.Base.Index:], func(entry *pb.Entry) bool { return len(getPayload(entry)) > 0 })
	return summary
}

// GetRetainedTerm returns the term of the entry at index, or 0 unless the log in memory has it.
func (n *Node) GetRetainedTerm(index uint64) (term uint64, isCompacted bool) {
	term, _ = n.log.Term(index)
	return term, index < n.log.Base.Index
}

// GetEntryChecksum returns a checksum of the last entry with data up to index, or 0 unless the log in memory has it.
func (n *Node) GetEntryChecksum(index uint64) uint32 {
	for ; n.log.Base.Index < index && index <= n.log.Last().Index; index-- {
		if data := getPayload(n.log.Entries[index-n.log.Base.Index-1]); len(data) > 0 {
			return crc32.ChecksumIEEE(data)
		}
	}
	return 0
}
