package main

import "slices"

// startDuplicate starts a second process of node id on image, which is a disk fault. The first process keeps running.
func (c *Cluster) startDuplicate(id uint64, image DiskImage) bool {
	original := c.nodes[id]
	if !original.isRunning() || c.faultyID != 0 {
		return false
	}
	c.superseded = original
	c.nodes[id] = &Node{id: id, cluster: c, backups: original.backups, startCount: original.startCount, generation: original.generation + 1}
	c.statistics.duplicates++
	return c.replaceDisk(id, image)
}

func (c *Cluster) listProcesses() []*Node {
	if c.superseded == nil {
		return c.nodes[1:]
	}
	return append(slices.Clone(c.nodes[1:]), c.superseded)
}

// findReceiver returns the superseded process, unless the sender knew of its successor.
func (c *Cluster) findReceiver(envelope *Envelope) *Node {
	if old := c.superseded; old != nil && old.id == envelope.to && envelope.generations[old.id] <= old.generation {
		return old
	}
	return c.nodes[envelope.to]
}

// mergeGenerations saves the sender's knowledge of duplicates, and reports whether the sender is the newest known process.
func (n *Node) mergeGenerations(envelope *Envelope) bool {
	if envelope.generations[envelope.from] < n.generations[envelope.from] && !n.isRemoved("refuse_superseded") {
		return false
	}
	for id, generation := range envelope.generations {
		if generation > n.generations[id] && uint64(id) != n.id {
			n.generations[id] = generation
			if n.rejoin.fenceTerm == 0 {
				delete(n.rejoin.peerTerms, uint64(id))
				delete(n.rejoin.attestations, uint64(id))
			}
		}
	}
	return true
}

// runSuperseded lets the superseded process act, and returns it or else fallback.
func (c *Cluster) runSuperseded(fallback *Node) *Node {
	old := c.superseded
	switch {
	case old == nil || !old.isRunning():
		return fallback
	case old.isLeader():
		c.proposeOn(old)
	case c.random.IntN(2) == 0:
		c.expireLeases()
		old.startCampaign()
	default:
		old.handleTick()
	}
	return old
}
