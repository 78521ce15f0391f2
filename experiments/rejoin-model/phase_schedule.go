package main

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

const phasesPerRun = 60

func matchRejoin(ids ...uint64) Filter {
	return func(e *Envelope) bool { return e.message == nil && matchNodes(ids...)(e) }
}

func matchTypes(ids []uint64, types ...pb.MessageType) Filter {
	return func(e *Envelope) bool { return e.hasType(types...) && matchNodes(ids...)(e) }
}

func matchPreVotes(ids ...uint64) Filter { return matchTypes(ids, pb.MsgPreVote, pb.MsgPreVoteResp) }
func matchVotes(ids ...uint64) Filter    { return matchTypes(ids, pb.MsgVote, pb.MsgVoteResp) }
func matchAppends(ids ...uint64) Filter {
	return matchTypes(ids, pb.MsgApp, pb.MsgAppResp, pb.MsgSnap)
}

func (c *Cluster) deliverRounds(roundCount int, filter Filter) {
	for range roundCount {
		c.deliverRound(filter)
	}
}

// pickNodeWhere returns a random node that satisfies predicate, or any node if none does.
func (c *Cluster) pickNodeWhere(predicate func(*Node) bool) *Node {
	for _, index := range c.random.Perm(len(c.nodes) - 1) {
		if predicate(c.nodes[index+1]) {
			return c.nodes[index+1]
		}
	}
	return c.pickNode()
}

// pickGroup returns id and peerCount other random ids.
func (c *Cluster) pickGroup(id uint64, peerCount int) []uint64 {
	ids := []uint64{id}
	for len(ids) <= peerCount {
		if other := c.pickNode().id; !slices.Contains(ids, other) {
			ids = append(ids, other)
		}
	}
	return ids
}

// runPhaseSchedule executes one protocol phase at a time with a minimal set of peers and delays all other messages.
// It reaches half-finished elections and commits more often than runRandomSchedule.
func (c *Cluster) runPhaseSchedule() {
	quorumSize := c.options.voterCount/2 + 1
	pickPeers := func(node *Node, peerCount int) []uint64 {
		return c.pickGroup(node.id, peerCount+c.random.IntN(len(c.nodes)-c.options.voterCount))
	}
	pickFewPeers := func(node *Node) []uint64 { return pickPeers(node, 1+c.random.IntN(quorumSize-1)) }
	runRejoin := func(node *Node) {
		peerCount, roundCount := quorumSize, []int{2, 3, 4, 8, 8, 8}[c.random.IntN(6)]
		if c.options.usesTokens {
			peerCount -= c.random.IntN(2)
		}
		if c.delaysWrites {
			roundCount += c.random.IntN(5)
		}
		c.deliverRounds(roundCount, matchRejoin(pickPeers(node, peerCount)...))
	}
	lastAcknowledger := c.pickNode()
	runExchange := func(node *Node, match func(...uint64) Filter) {
		ids := pickFewPeers(node)
		lastAcknowledger = c.nodes[ids[1]]
		c.deliverRounds(1+c.random.IntN(6), match(ids...))
	}
	phases := []func(){
		func() {
			node := c.pickNode()
			c.expireLeases()
			node.startCampaign()
			c.deliverRounds(2, matchPreVotes(pickPeers(node, quorumSize-1)...))
			if c.random.IntN(2) == 0 {
				runExchange(node, matchVotes)
			}
		},
		func() {
			runExchange(c.pickNodeWhere(func(n *Node) bool { return n.rawNode.BasicStatus().RaftState == raft.StateCandidate }), matchVotes)
		},
		func() {
			leader := c.pickNodeWhere((*Node).isLeader)
			if c.options.changesMembership && c.random.IntN(2) == 0 {
				c.advanceReplacement(leader)
			} else {
				c.proposeEntry(leader.id)
			}
			runExchange(leader, matchAppends)
		},
		func() {
			leader := c.pickNodeWhere((*Node).isLeader)
			c.beginRead(leader.id)
			runExchange(leader, matchNodes)
		},
		func() {
			node := []*Node{lastAcknowledger, lastAcknowledger, c.pickNode()}[c.random.IntN(3)]
			count := len(node.backups)
			if count > 0 && c.replaceDisk(node.id, node.backups[count-1-c.random.IntN(min(count, 12))]) || c.replaceDisk(node.id, DiskImage{}) {
				runRejoin(node)
			}
		},
		func() {
			node := c.pickNodeWhere(func(n *Node) bool { return !n.rejoin.isCaughtUp })
			c.tickNodes(node.id)
			runRejoin(node)
		},
		func() {
			if node := c.pickNode(); c.random.IntN(3) == 0 {
				c.restartNode(node.id)
				runRejoin(node)
			}
		},
	}
	if c.options.usesTokens {
		phases = append(phases, func() {
			node := c.pickNodeWhere(func(n *Node) bool { return n.getLastPosition().term > n.rejoin.fenceTerm })
			if holders := c.restartCleanly(node); c.random.IntN(3) == 0 {
				c.deliverRounds(12, matchRejoin(append(holders, node.id)...))
			} else if c.random.IntN(2) == 0 {
				runRejoin(node)
			}
		})
	}
	if c.options.hasDuplicates {
		phases = append(phases, func() {
			if node := c.pickNode(); c.random.IntN(4) == 0 && c.startDuplicate(node.id, node.copyDisk()) {
				runRejoin(c.nodes[node.id])
			} else {
				runExchange(c.runSuperseded(node), matchNodes)
			}
		})
	}
	var weightedPhases []func()
	for _, phase := range phases {
		for range c.random.IntN(4) + 1 {
			weightedPhases = append(weightedPhases, phase)
		}
	}
	for range phasesPerRun {
		for _, node := range c.nodes[1:] {
			node.backups = append(node.backups, node.copyDisk())
		}
		weightedPhases[c.random.IntN(len(weightedPhases))]()
	}
	c.checkProgress()
}
