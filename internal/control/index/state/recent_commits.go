package state

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
)

// A replica remembers the puts of recentCommitRetention, in at most 36 MiB.
const (
	recentCommitRetention = 2 * time.Minute
	maxCommitChunkBytes   = 1024 * ReferenceSize
	maxCommitChunkCount   = 1024
)

// commitChunk has the references of puts that were applied under one epoch floor.
type commitChunk struct {
	references    []byte
	epochFloor    uint64
	lastElapsedMs int64
}

// recentCommits has the body of every put that the replica applied under completeFloor or a later floor, whatever has
// become of its key. It is only in memory. Its slices only grow, so a copy stays valid while the original changes.
type recentCommits struct {
	sealed        []commitChunk
	open          commitChunk
	completeFloor uint64
}

// newRecentCommits takes a restored state, which may include puts under its current floor.
func newRecentCommits(restored *Summary) recentCommits {
	if restored.AppliedIndex == 0 {
		return recentCommits{}
	}
	return recentCommits{completeFloor: restored.EpochFloor + 1}
}

func (r *recentCommits) addPut(ref body.Ref, epochFloor uint64, elapsedMs int64) {
	if length := len(r.open.references); length == maxCommitChunkBytes || length > 0 && r.open.epochFloor != epochFloor {
		r.sealed, r.open = append(r.sealed, r.open), commitChunk{references: make([]byte, 0, length)}
	}
	references := binary.BigEndian.AppendUint32(append(r.open.references, ref.StorageID[:]...), ref.Size)
	r.open = commitChunk{references, epochFloor, elapsedMs}
}

func (r *recentCommits) removeExpired(elapsedMs int64) {
	count := 0
	for _, chunk := range r.sealed {
		if len(r.sealed)-count < maxCommitChunkCount && elapsedMs-chunk.lastElapsedMs < recentCommitRetention.Milliseconds() {
			break
		}
		r.completeFloor, count = max(r.completeFloor, chunk.epochFloor+1), count+1
	}
	if count > 0 {
		r.sealed = slices.Clone(r.sealed[count:])
	}
}

// ListRecentReferences returns, for each of prefixes, the references of the puts since startFloor, unsorted and perhaps
// repeated. The prefixes must be distinct and of one length. It reports false if the replica has forgotten such a put.
func (s *Snapshot) ListRecentReferences(prefixes []body.Prefix, startFloor uint64) (lists [][]byte, isComplete bool) {
	lists = make([][]byte, len(prefixes))
	if startFloor < s.recent.completeFloor {
		return lists, false
	}
	positions := make(map[body.Prefix]int, len(prefixes))
	for position, prefix := range prefixes {
		positions[prefix] = position
	}
	for _, chunk := range slices.Concat(s.recent.sealed, []commitChunk{s.recent.open}) {
		if chunk.epochFloor < startFloor {
			continue
		}
		for reference := range slices.Chunk(chunk.references, ReferenceSize) {
			if position, isRequested := positions[body.StorageID(reference).Prefix(prefixes[0].Length)]; isRequested {
				lists[position] = append(lists[position], reference...)
			}
		}
		s.Work.CountStep()
	}
	return lists, true
}
