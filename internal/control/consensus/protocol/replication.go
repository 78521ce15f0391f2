package protocol

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	maxWithheldEntries = maxInflightMessages / 4
	idleAfterTicks     = 20
	// backlogFactor times the retained log bounds the committed entries that a follower has not applied.
	backlogFactor = 8
)

// replicationState saves messages and syncs by delaying the appends that no commit waits for.
//
// A proposal goes at once only to as many followers as its commit needs. The others, and the
// announcements of commits, leave with the next heartbeat as one merged append. To Raft this is only
// network delay, so it cannot affect safety. If a prompt follower is slow, HedgeAppends sends the rest.
type replicationState struct {
	withheld []withheldAppend // at most one per follower
	// deferred lists the followers whose proposals wait. It is empty until the first tick of a term.
	deferred       []uint64
	deferredTerm   uint64
	lastAppendTick uint64
	isProposing    bool
	isBacklogged   bool
}

type withheldAppend struct {
	message   *pb.Message
	byteCount int
}

func (w withheldAppend) isContinuedBy(next *pb.Message) bool {
	m := w.message
	return len(m.Entries) > 0 && m.GetTerm() == next.GetTerm() && m.GetIndex()+uint64(len(m.Entries)) == next.GetIndex()
}

func (n *Node) sendAppend(m *pb.Message) {
	r, to := &n.replication, m.GetTo()
	pending := withheldAppend{message: m}
	for _, entry := range m.GetEntries() {
		pending.byteCount += getEntrySize(entry)
	}
	isDeferred := len(m.GetEntries()) == 0 || r.isProposing && r.deferredTerm == n.getTerm() && slices.Contains(r.deferred, to)
	// A withheld append that m does not continue is obsolete: Raft has started over for this follower.
	if i := slices.IndexFunc(r.withheld, func(w withheldAppend) bool { return w.message.GetTo() == to }); i >= 0 {
		if old := r.withheld[i]; old.isContinuedBy(m) {
			old.message.Entries, old.message.Commit = append(old.message.Entries, m.Entries...), m.Commit
			pending = withheldAppend{old.message, old.byteCount + pending.byteCount}
		}
		r.withheld = slices.Delete(r.withheld, i, i+1)
	}
	if pending.message == m {
		m.Entries = slices.Clip(m.Entries) // A later merge must not write into the log's array.
	}
	if isDeferred && !n.config.IsEager && pending.byteCount < maxMessageBytes && len(pending.message.Entries) < maxWithheldEntries {
		r.withheld = append(r.withheld, pending)
	} else {
		n.send(Envelope{To: to, Raft: pending.message})
	}
}

// releaseAppends sends the withheld append of one follower, or of all if to is raft.None.
func (n *Node) releaseAppends(to uint64) {
	n.replication.withheld = slices.DeleteFunc(n.replication.withheld, func(w withheldAppend) bool {
		isReleased := to == raft.None || w.message.GetTo() == to
		if isReleased {
			n.send(Envelope{To: w.message.GetTo(), Raft: w.message})
		}
		return isReleased
	})
}

// isHeartbeatSkipped halves the heartbeats of a group without writes. Those of reads are all sent.
func (n *Node) isHeartbeatSkipped(m *pb.Message) bool {
	return len(m.GetContext()) == 0 && n.tickCount-n.replication.lastAppendTick > idleAfterTicks && n.tickCount%2 == 1
}

// IsCommitted reports whether the entry at index is known to have committed.
func (n *Node) IsCommitted(index uint64) bool { return index <= n.log.HardState.Commit }

// HedgeIndex returns the last index if it is uncommitted and some entries are withheld, or else 0.
// The caller passes it to HedgeAppends after a little more than the usual commit latency.
func (n *Node) HedgeIndex() uint64 {
	lastIndex := n.log.Last().Index
	hasEntries := func(w withheldAppend) bool { return len(w.message.Entries) > 0 }
	if !n.IsCommitted(lastIndex) && slices.ContainsFunc(n.replication.withheld, hasEntries) {
		return lastIndex
	}
	return 0
}

// HedgeAppends sends all withheld appends, unless index has committed.
func (n *Node) HedgeAppends(index uint64) {
	if !n.isStopped && !n.IsCommitted(index) {
		n.releaseAppends(raft.None)
	}
}

func (n *Node) tickReplication() {
	r := &n.replication
	n.releaseAppends(raft.None)
	r.deferred, r.deferredTerm = n.chooseDeferredFollowers(r.deferred[:0]), n.getTerm()
	backlogBytes, maxBacklogBytes := 0, backlogFactor*n.config.RetainedLogBytes
	for index := max(n.applied.Index, n.log.Base.Index); index < n.log.HardState.Commit && backlogBytes <= maxBacklogBytes; index++ {
		backlogBytes += getEntrySize(n.log.Entries[index-n.log.Base.Index])
	}
	r.isBacklogged = backlogBytes > maxBacklogBytes
}

// chooseDeferredFollowers keeps those followers prompt that would campaign first, so that the first
// candidate after a failure has a log that can win.
func (n *Node) chooseDeferredFollowers(deferred []uint64) []uint64 {
	if !n.IsLeader() || len(n.membership.Outgoing) > 0 || len(n.override.lost) > 0 {
		return deferred
	}
	progress, promptCount := n.ListProgress(), 0
	for _, id := range n.listSuccessors(n.config.ID) {
		if promptCount == len(n.membership.Voters)/2 {
			deferred = append(deferred, id)
		} else if slices.ContainsFunc(progress, func(peer PeerProgress) bool { return peer.ReplicaID == id && n.isUpToDate(peer) }) {
			promptCount++
		}
	}
	return deferred
}
