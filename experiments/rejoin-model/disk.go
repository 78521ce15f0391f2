package main

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// pendingWrite is a write that is not durable yet, and the envelopes that wait for it.
type pendingWrite struct {
	image     DiskImage
	responses []*Envelope
}

// copyDisk returns what a crash would leave.
func (n *Node) copyDisk() DiskImage {
	image := n.buildImage()
	if len(n.writes) > 0 {
		image = n.durable
	}
	image.generations = n.generations
	return image
}

// startWrite handles a MsgStorageAppend. A commit index is durable only with another change.
func (n *Node) startWrite(message *pb.Message) {
	if len(n.writes) == 0 && n.cluster.delaysWrites {
		n.durable = n.buildImage()
	}
	hasSnapshot := !raft.IsEmptySnap(message.GetSnapshot())
	if hasSnapshot {
		n.restoreSnapshot(message.GetSnapshot())
	}
	panicOnError(n.storage.Append(message.GetEntries()))
	status := n.rawNode.BasicStatus()
	if hasSnapshot || len(message.GetEntries()) > 0 || status.GetTerm() != n.disk.term || status.GetVote() != n.disk.vote {
		n.disk.term, n.disk.vote, n.disk.commit = status.GetTerm(), status.GetVote(), status.GetCommit()
		if n.cluster.delaysWrites {
			n.writes = append(n.writes, pendingWrite{image: n.buildImage()})
		} else {
			n.highestTerm = max(n.highestTerm, n.disk.term)
		}
	}
	for _, response := range message.GetResponses() {
		n.sendWhenDurable(&Envelope{to: response.GetTo(), message: response})
	}
}

func (n *Node) sendWhenDurable(envelope *Envelope) {
	switch {
	case len(n.writes) > 0 && (envelope.reply == nil || !n.isRemoved("durable_reply")):
		last := &n.writes[len(n.writes)-1]
		last.responses = append(last.responses, envelope)
	case envelope.to == n.id:
		_ = n.rawNode.Step(envelope.message)
	default:
		n.sendEnvelope(envelope)
	}
}

func (n *Node) completeWrites(count int) {
	for range min(count, len(n.writes)) {
		write, later := n.writes[0], n.writes[1:]
		n.durable, n.highestTerm, n.writes = write.image, max(n.highestTerm, write.image.term), nil
		for _, response := range write.responses {
			n.sendWhenDurable(response)
		}
		n.writes = later
		n.processReady()
		n.checkCaughtUp()
	}
}

// completeSomeWrites lets each disk finish all, one or none of its writes.
func (c *Cluster) completeSomeWrites() {
	for _, node := range c.listProcesses() {
		if len(node.writes) > 0 {
			node.completeWrites([]int{0, 1, len(node.writes), len(node.writes), len(node.writes)}[c.random.IntN(5)])
		}
	}
}

// rollBackPartially returns a disk with only some files of old: its log beside the current store, or the current
// log without its tail. The store is the snapshot.
func (c *Cluster) rollBackPartially(node *Node, old DiskImage) DiskImage {
	image := node.copyDisk()
	if image.snapshot == nil {
		return old
	}
	store := LogPosition{image.snapshot.GetMetadata().GetTerm(), image.snapshot.GetMetadata().GetIndex()}
	if c.random.IntN(2) == 0 {
		image.entries = image.entries[:c.random.IntN(len(image.entries)+1)]
	} else {
		image.term, image.vote, image.commit, image.entries = old.term, old.vote, old.commit, nil
		position := slices.IndexFunc(old.entries, func(entry *pb.Entry) bool { return LogPosition{entry.GetTerm(), entry.GetIndex()} == store })
		if position >= 0 || old.snapshot.GetMetadata().GetIndex() == store.index {
			image.entries = old.entries[position+1:]
		}
		if image.term < store.term {
			image.term, image.vote = store.term, raft.None
		}
	}
	image.commit = max(min(image.commit, store.index+uint64(len(image.entries))), store.index)
	return image
}
