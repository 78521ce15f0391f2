package protocol

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// overrideState lets a group continue without voters that the operator declared lost. A survivor
// acts as if the lost voters had sent a response as soon as all surviving voters have sent it.
// Elections and commits thus need the survivors' unanimity, so only the most up-to-date survivor can
// win, and it removes the lost voters by an ordinary membership change. No log is rewritten.
//
// The state is volatile. Survivors repeat it to each other until the removal has committed.
type overrideState struct {
	lost []uint64
	// responses holds each survivor's highest response of each type. Index is the acknowledged log
	// index, the read counter of a heartbeat, or 0 for a vote.
	responses map[responseKey]Position
	// lossEntry is where this replica, as a leader, last appended the result of Output.BuildLossEntry.
	lossEntry Position
}

type responseKey struct {
	from        uint64
	messageType pb.MessageType
}

func (o *overrideState) isLost(replicaID uint64) bool { return slices.Contains(o.lost, replicaID) }

// DeclareLost starts the override for the voters on nodeIDs. Nodes without a voter are ignored.
func (n *Node) DeclareLost(nodeIDs []uint32) error {
	membership := n.getNewestMembership()
	isOnLostNode := func(id uint64) bool { return slices.Contains(nodeIDs, GetReplicaNodeID(id)) }
	switch {
	case n.isStopped:
		return ErrStopped
	case isOnLostNode(n.config.ID):
		return fmt.Errorf("node_ids=%v include this node", nodeIDs)
	case !slices.ContainsFunc(membership.Voters, func(id uint64) bool { return !isOnLostNode(id) && !n.override.isLost(id) }):
		return fmt.Errorf("node_ids=%v leave no survivor among the known voters=%#x of group %d", nodeIDs, membership.Voters, n.config.GroupID)
	}
	n.addLostVoters(slices.DeleteFunc(membership.ListVoters(), func(id uint64) bool { return !isOnLostNode(id) }))
	n.advance()
	return nil
}

func (n *Node) addLostVoters(replicaIDs []uint64) {
	membership := n.getNewestMembership()
	lost := slices.Clone(n.override.lost)
	for _, id := range replicaIDs {
		if id != n.config.ID && membership.IsVoter(id) && !slices.Contains(lost, id) {
			lost = append(lost, id)
		}
	}
	hasSurvivor := slices.ContainsFunc(membership.Voters, func(id uint64) bool { return !slices.Contains(lost, id) })
	if hasSurvivor && len(lost) > len(n.override.lost) {
		n.config.Logger.Warn("voters were declared lost", "replica_ids", fmt.Sprintf("%#x", lost))
		n.override = overrideState{lost: lost, responses: map[responseKey]Position{}}
		if n.conflict != nil && !n.canOutvoteWitness(*n.conflict) {
			n.conflict = nil // A surviving witness must acknowledge the next commit, so it finds a remaining conflict.
		}
		n.sendToMembers(Envelope{Lost: lost}) // It precedes every vote that the override makes possible.
	}
}

func (n *Node) tickOverride() {
	if len(n.override.lost) == 0 {
		return
	}
	membership := n.getNewestMembership()
	if !slices.ContainsFunc(n.override.lost, func(id uint64) bool { return membership.IsVoter(id) || n.membership.IsVoter(id) }) {
		n.override = overrideState{}
		return
	}
	n.sendToMembers(Envelope{Lost: n.override.lost})
	if n.IsLeader() && n.durableLast.Term == n.getTerm() {
		// Responses from before the override are not repeated by an idle group.
		for _, peer := range n.ListProgress() {
			n.mirrorForLostVoters(makeResponse(pb.MsgAppResp, peer.ReplicaID, Position{n.getTerm(), peer.MatchIndex}))
		}
	}
}

// proposeLossEntry tells the state machine of the loss before any proposal of the term, and before the removal of
// the lost voters ends the override.
func (n *Node) proposeLossEntry() {
	o := &n.override
	if !n.needsLossEntry() || !n.IsLeader() || o.lossEntry.Term == n.getTerm() {
		return
	}
	nodeIDs, position := make([]uint32, len(o.lost)), n.getNextPosition()
	for i, id := range o.lost {
		nodeIDs[i] = GetReplicaNodeID(id)
	}
	if n.raw.Propose(n.config.Output.BuildLossEntry(nodeIDs)) == nil {
		o.lossEntry = position
	}
}

func (n *Node) needsLossEntry() bool { return len(n.override.lost) > 0 || n.resumedTerm != 0 }

func (n *Node) isLossEntryPending() bool {
	if entry := n.override.lossEntry; entry.Term == n.getTerm() {
		return entry.Index > n.applied.Index
	}
	return n.needsLossEntry()
}

// mirrorOwnHeartbeat counts the leader as having answered its own heartbeat.
func (n *Node) mirrorOwnHeartbeat(m *pb.Message) {
	if n.override.isLost(m.GetTo()) {
		n.mirrorForLostVoters(&pb.Message{Type: pb.MsgHeartbeatResp.Enum(), From: m.From, Term: m.Term, Context: m.Context})
	}
}

func (n *Node) mirrorForLostVoters(m *pb.Message) {
	o := &n.override
	if len(o.lost) == 0 || m.GetReject() || o.isLost(m.GetFrom()) {
		return
	}
	response := Position{Term: m.GetTerm()}
	switch m.GetType() {
	case pb.MsgPreVoteResp, pb.MsgVoteResp:
	case pb.MsgAppResp:
		response.Index = m.GetIndex()
	case pb.MsgHeartbeatResp:
		if len(m.GetContext()) > 0 {
			response.Index = binary.LittleEndian.Uint64(m.GetContext())
		}
	default:
		return
	}
	if key := (responseKey{m.GetFrom(), m.GetType()}); response.IsAtLeast(o.responses[key]) {
		o.responses[key] = response
	}
	maps.DeleteFunc(o.responses, func(key responseKey, _ Position) bool { return !n.membership.IsVoter(key.from) })
	for _, id := range n.membership.ListVoters() {
		if o.isLost(id) {
			continue
		}
		recorded := o.responses[responseKey{id, m.GetType()}]
		if recorded.Term != response.Term {
			return
		}
		response.Index = min(response.Index, recorded.Index)
	}
	for _, id := range o.lost {
		n.step(makeResponse(m.GetType(), id, response))
	}
}

func makeResponse(messageType pb.MessageType, from uint64, response Position) *pb.Message {
	m := &pb.Message{Type: &messageType, From: &from, Term: &response.Term}
	if messageType == pb.MsgAppResp {
		m.Index = &response.Index
	} else if response.Index != 0 {
		m.Context = binary.LittleEndian.AppendUint64(nil, response.Index)
	}
	return m
}
