package main

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	stepsPerRun      = 300
	maxHeldEnvelopes = 200
)

func (c *Cluster) pickNode() *Node { return c.nodes[1+c.random.IntN(len(c.nodes)-1)] }

func (c *Cluster) pickLeader() *Node {
	for range 2 * len(c.nodes) {
		if node := c.pickNode(); node.isLeader() {
			return node
		}
	}
	return c.pickNode()
}

// deliverRandomly delivers some rounds inside a random partition that contains id,
// with reordering, loss, duplication, and optionally one blocked direction or message type.
func (c *Cluster) deliverRandomly(id uint64, lossRate float64) {
	ids := []uint64{id}
	size := min(len(c.nodes)-1, 2+c.random.IntN(len(c.nodes)-2))
	for len(ids) < size {
		if other := c.pickNode().id; !slices.Contains(ids, other) {
			ids = append(ids, other)
		}
	}
	blockedTypes := [][]pb.MessageType{nil, nil, nil, nil, {pb.MsgApp, pb.MsgSnap}, {pb.MsgVote}, {pb.MsgVoteResp, pb.MsgAppResp}}[c.random.IntN(7)]
	blockedSenderID := uint64(c.random.IntN(8 * len(c.nodes)))
	isInside := matchNodes(ids...)
	for range 1 + c.random.IntN(9) {
		envelopes := c.takeEnvelopes(func(e *Envelope) bool {
			return isInside(e) && e.from != blockedSenderID && !e.hasType(blockedTypes...) && c.random.Float64() >= lossRate
		})
		c.random.Shuffle(len(envelopes), func(i, j int) { envelopes[i], envelopes[j] = envelopes[j], envelopes[i] })
		for _, envelope := range envelopes {
			if c.random.Float64() < lossRate/2 {
				c.network = append(c.network, envelope)
			}
			if c.random.Float64() >= lossRate {
				c.deliverEnvelope(envelope)
			}
		}
		c.completeSomeWrites()
	}
}

// advanceReplacement proposes the next step of replacing a random voter: add a learner, then enter joint consensus.
func (c *Cluster) advanceReplacement(leader *Node) {
	state := leader.configuration.state
	if !leader.isLeader() || len(state.GetVotersOutgoing()) > 0 {
		return
	}
	change := &pb.ConfChangeV2{}
	if learners := state.GetLearners(); len(learners) > 0 {
		change.Changes = []*pb.ConfChangeSingle{
			{Type: pb.ConfChangeAddNode.Enum(), NodeId: new(learners[0])},
			{Type: pb.ConfChangeRemoveNode.Enum(), NodeId: new(state.Voters[c.random.IntN(len(state.Voters))])},
		}
	} else if id := slices.Max(state.Voters) + 1; id <= maxNodeID {
		if int(id) == len(c.nodes) {
			c.addNode(DiskImage{}).startProcess()
		}
		change.Changes = []*pb.ConfChangeSingle{{Type: pb.ConfChangeAddLearnerNode.Enum(), NodeId: &id}}
	} else {
		return
	}
	_ = leader.rawNode.ProposeConfChange(change)
	leader.processReady()
}

// restartCleanly returns the holders of the node's token. Its stopped disk becomes a backup.
func (c *Cluster) restartCleanly(node *Node) []uint64 {
	holders := c.pickGroup(node.id, c.options.voterCount/2)[1:]
	node.stopCleanly(holders)
	if c.random.IntN(8) > 0 {
		c.deliverRound(matchTokens)
	}
	node.backups = append(node.backups, node.copyDisk())
	node.startProcess()
	return holders
}

func (c *Cluster) runRandomSchedule() {
	lossRate := []float64{0, 0, 0.05, 0.2}[c.random.IntN(4)]
	var subject *Node
	actions := []struct {
		maxWeight int
		run       func()
	}{
		{30, func() {}},
		{20, func() { subject = c.pickLeader(); c.proposeEntry(subject.id) }},
		{10, func() { subject = c.pickLeader(); c.beginRead(subject.id) }},
		{4, func() { c.beginRead(subject.id) }},
		{20, func() { c.expireLeases(); subject.startCampaign() }},
		{20, func() { c.tickNodes(subject.id) }},
		{6, func() { c.tickNodes() }},
		{4, func() { c.tickNodes(); c.deliverAll(matchAny) }},
		{4, func() {
			c.takeEnvelopes(func(e *Envelope) bool { return e.from == subject.id || c.random.IntN(2) == 0 })
		}},
		{4, func() { c.restartNode(subject.id) }},
		{2, func() { subject.stopProcess() }},
		{2, func() {
			for _, node := range c.nodes[1:] {
				c.restartNode(node.id)
			}
		}},
		{12, func() {
			if c.faultyID != 0 && c.random.IntN(4) == 0 {
				subject = c.nodes[c.faultyID]
			}
			image := DiskImage{}
			if count := len(subject.backups); count > 0 && c.random.IntN(5) > 0 {
				image = subject.backups[count-1-c.random.IntN(min(count, []int{3, 10, stepsPerRun}[c.random.IntN(3)]))]
			}
			if !c.options.hasDuplicates || c.random.IntN(3) > 0 || !c.startDuplicate(subject.id, image) {
				c.replaceDisk(subject.id, image)
			}
		}},
		{12, func() { subject = c.runSuperseded(subject) }},
		{12, func() {
			if c.options.usesTokens {
				c.restartCleanly(subject)
			}
		}},
		{2, func() {
			if subject.isRunning() {
				subject.compactLog()
			}
		}},
		{2, func() {
			if leader := c.pickLeader(); leader.isLeader() {
				leader.rawNode.TransferLeader(subject.id)
				leader.processReady()
			}
		}},
		{20, func() {
			if c.options.changesMembership {
				subject = c.pickLeader()
				c.advanceReplacement(subject)
			}
		}},
	}
	var weightedActions []func()
	for _, action := range actions {
		for range c.random.IntN(action.maxWeight + 1) {
			weightedActions = append(weightedActions, action.run)
		}
	}
	for range stepsPerRun {
		if subject = c.pickNode(); !subject.isRunning() {
			subject.startProcess()
		}
		backupNode := c.pickNode()
		backupNode.backups = append(backupNode.backups, backupNode.copyDisk())
		weightedActions[c.random.IntN(len(weightedActions))]()
		c.deliverRandomly(subject.id, lossRate)
		for len(c.network) > maxHeldEnvelopes {
			index := c.random.IntN(len(c.network))
			c.network = slices.Delete(c.network, index, index+1)
		}
	}
	// Heal: optionally restart all nodes, and with 5 voters stop one permanently at a random point of the rejoin.
	restartsAll := c.random.IntN(2) == 0
	for _, node := range c.nodes[1:] {
		if restartsAll || !node.isRunning() {
			c.restartNode(node.id)
		}
	}
	for range c.random.IntN(8) {
		c.deliverRound(matchAny)
	}
	if c.options.voterCount == 5 && c.random.IntN(4) > 0 {
		c.pickNode().stopProcess()
	}
	c.checkProgress()
}
