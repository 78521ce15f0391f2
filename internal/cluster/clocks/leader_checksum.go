package clocks

import "github.com/corvane/certkv/internal/cluster/wire"

// computeChecksum covers the state from which a leader continues the time. That stays in memory for a whole term, and
// every replica would follow a flipped bit in it.
func (l *Leader) computeChecksum() uint64 {
	return wire.ExtendChecksum(l.accepted.ComputeChecksum(),
		int64(l.startedAt.Sub(l.node.start.Now)), l.startElapsedMs, l.anchorOffsetMs, l.anchorElapsedMs, l.referenceOffsetMs)
}

// updateChecksum ends each method that changes that state.
func (l *Leader) updateChecksum() { l.checksum = l.computeChecksum() }

// IsDamaged reports that the next Update will discard the state, and continue from the committed time.
func (l *Leader) IsDamaged() bool { return l.term != 0 && l.checksum != l.computeChecksum() }

// VerifyTimes compares the times that StampEntry has set with the state. A caller that computes the entry's checksum first
// leaves no instant at which a bit can advance them unnoticed.
func (l *Leader) VerifyTimes(entry *wire.IndexEntry) bool {
	return entry.ElapsedMs == l.computeElapsedMs() && entry.TimeMs <= entry.ElapsedMs+l.accepted.OffsetMs && !l.IsDamaged()
}

// AreReadingsConsistent compares the two readings of the monotonic clock. They differ if the process has stalled
// between them, or if one is damaged.
func (i *Input) AreReadingsConsistent() bool {
	interval := i.Now.Sub(i.SampledAt)
	return interval >= 0 && interval <= maxSamplingTime
}
