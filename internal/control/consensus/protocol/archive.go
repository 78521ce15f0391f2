package protocol

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	// minArchiveFactor times the retained log is archived for a follower that answers, however small the store is.
	minArchiveFactor = 16
	// Replaying more log than 1/absentArchiveDivisor of the store takes longer than a snapshot.
	absentArchiveDivisor = 16
	// archiveGraceTicks is how long a follower that has stopped answering keeps its share of the archive.
	archiveGraceTicks = 100
	// segmentCacheTicks is how long a loaded segment stays in memory after its last use.
	segmentCacheTicks = 10
)

// Segment is a run of applied entries that a leader has moved from memory to a file, because a follower still needs
// them. The file is only a cache: without it, the follower receives a snapshot.
type Segment struct {
	base      Position
	terms     []uint64 // of the entries after base
	byteCount int64

	entries     []*pb.Entry // nil unless loaded
	isLoading   bool
	lastUseTick uint64
}

func (s *Segment) getLastIndex() uint64 { return s.base.Index + uint64(len(s.terms)) }

// logArchive has the consecutive segments that end at the base of the log in memory.
type logArchive struct {
	segments   []*Segment
	byteCount  int64
	storeBytes int64 // as of the last compaction of the log
}

// findSegment returns the index of the first segment that ends at or after index.
func (a *logArchive) findSegment(index uint64) int {
	i, _ := slices.BinarySearchFunc(a.segments, index, func(s *Segment, index uint64) int { return int(int64(s.getLastIndex() - index)) })
	return i
}

// getOldestPosition returns the position that precedes all entries in memory and in the archive.
func (n *Node) getOldestPosition() Position {
	if len(n.archive.segments) == 0 {
		return n.log.Base
	}
	return n.archive.segments[0].base
}

// getArchivedTerm requires that index precedes the base of the log in memory.
func (n *Node) getArchivedTerm(index uint64) (uint64, error) {
	if oldest := n.getOldestPosition(); index < oldest.Index {
		return 0, raft.ErrCompacted
	} else if index == oldest.Index {
		return oldest.Term, nil
	}
	segment := n.archive.segments[n.archive.findSegment(index)]
	return segment.terms[index-segment.base.Index-1], nil
}

// readArchive returns the entries from index to the end of its segment, and prefetches the next segment. While the
// segment is loading it returns none, and the library asks again after the follower's next response.
func (n *Node) readArchive(index uint64) []*pb.Entry {
	segments := n.archive.segments[n.archive.findSegment(index):]
	for _, segment := range segments[:min(2, len(segments))] {
		segment.lastUseTick = n.tickCount
		if segment.entries == nil && !segment.isLoading {
			segment.isLoading = true
			n.config.Output.LoadSegment(segment)
		}
	}
	if segments[0].entries == nil {
		return nil
	}
	return segments[0].entries[index-segments[0].base.Index-1:]
}

// CompleteSegmentLoad ends an Output.LoadSegment. entries is nil if the segment is unreadable.
func (n *Node) CompleteSegmentLoad(segment *Segment, entries []*pb.Entry) {
	segment.entries, segment.isLoading, segment.lastUseTick = entries, false, n.tickCount
	if entries == nil {
		n.deleteSegments(slices.Index(n.archive.segments, segment) + 1)
	}
}

// getArchiveDemand returns the index after which a follower lacks entries, and the size limit of the archive.
// A transfer that is slower than the log grows never catches up, so the store's size suffices for any snapshot.
func (n *Node) getArchiveDemand() (matchIndex uint64, maxBytes int64) {
	matchIndex = n.log.Last().Index
	for _, peer := range n.ListProgress() {
		if peer.MatchIndex >= n.log.Base.Index || n.override.isLost(peer.ReplicaID) {
			continue
		}
		matchIndex = min(matchIndex, peer.MatchIndex)
		heardTick, wasHeard := n.lastHeard[peer.ReplicaID]
		if peer.IsResponsive || wasHeard && len(n.archive.segments) > 0 && n.tickCount-heardTick <= archiveGraceTicks {
			maxBytes = max(maxBytes, n.archive.storeBytes, minArchiveFactor*int64(n.config.RetainedLogBytes))
		}
		maxBytes = max(maxBytes, n.archive.storeBytes/absentArchiveDivisor)
	}
	return matchIndex, maxBytes
}

// archiveEntries follows the removal of entries, which follow base, from the log in memory.
func (n *Node) archiveEntries(base Position, entries []*pb.Entry) {
	if _, maxBytes := n.getArchiveDemand(); maxBytes == 0 {
		n.clearArchive()
		return
	}
	segment := &Segment{base: base, terms: make([]uint64, len(entries))}
	for i, entry := range entries {
		segment.terms[i] = entry.GetTerm()
		segment.byteCount += int64(getEntrySize(entry))
	}
	n.archive.segments, n.archive.byteCount = append(n.archive.segments, segment), n.archive.byteCount+segment.byteCount
	n.config.Output.SaveSegment(segment, entries)
	n.trimArchive()
}

// trimArchive deletes and unloads segments. The archive survives an election, which its leader usually wins.
func (n *Node) trimArchive() {
	a := &n.archive
	if len(a.segments) == 0 || n.leader == raft.None {
		return
	}
	matchIndex, maxBytes := n.getArchiveDemand()
	for len(a.segments) > 0 && (a.segments[0].getLastIndex() <= matchIndex || a.byteCount > maxBytes) {
		n.deleteSegments(1)
	}
	for _, segment := range a.segments {
		if n.tickCount-segment.lastUseTick > segmentCacheTicks {
			segment.entries = nil
		}
	}
}

func (n *Node) clearArchive() { n.deleteSegments(len(n.archive.segments)) }

// deleteSegments deletes the count oldest segments.
func (n *Node) deleteSegments(count int) {
	a := &n.archive
	for _, segment := range a.segments[:count] {
		a.byteCount -= segment.byteCount
		n.config.Output.DeleteSegment(segment)
	}
	a.segments = slices.Delete(a.segments, 0, count)
}
