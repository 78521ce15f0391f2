package protocol

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// convergenceTimeoutTicks is how long a leader pursues a target that its caller has not repeated.
const convergenceTimeoutTicks = 100

type convergenceState struct {
	target      []uint64
	requestTick uint64
	proposed    Position // the last configuration change or confirmation that this replica proposed
	// confirmed is the term in which this replica proposed a confirmation, and the index of its membership.
	confirmed Position
}

// ValidateVoters checks that voters is a non-empty set of replicas on distinct nodes.
func ValidateVoters(voters []uint64) error {
	nodeIDs := map[uint32]bool{}
	for _, id := range voters {
		if GetReplicaNodeID(id) == 0 || nodeIDs[GetReplicaNodeID(id)] || raft.IsLocalMsgTarget(id) {
			return fmt.Errorf("voters=%#x: replica_id=%#x is invalid or repeats a node", voters, id)
		}
		nodeIDs[GetReplicaNodeID(id)] = true
	}
	if len(voters) == 0 {
		return fmt.Errorf("voters=%#x: expected at least one", voters)
	}
	return nil
}

// ConvergeVoters sets the voters that the leader moves the group to, and reports whether a majority
// of them durably knows that it has.
func (n *Node) ConvergeVoters(voters []uint64) (isDone bool, err error) {
	if err := ValidateVoters(voters); err != nil {
		return false, err
	}
	if err := n.requireLeader(); err != nil {
		return false, err
	}
	target := sortIDs(voters)
	n.convergence.target, n.convergence.requestTick = target, n.tickCount
	n.convergeMembership()
	return n.canChangeMembership() && n.hasOnlyVoters(target) && n.hasProposedConfirmation(), nil
}

func (n *Node) hasOnlyVoters(target []uint64) bool {
	m := n.membership
	return slices.Equal(m.Voters, target) && len(m.Outgoing)+len(m.Learners) == 0
}

func (n *Node) hasProposedConfirmation() bool {
	return n.convergence.confirmed == Position{n.getTerm(), n.membership.Index}
}

// confirmMembership proposes an empty entry. The commit index is saved only with a write, so until a
// majority has written a later entry, a power loss can return the group to the joint configuration,
// which needs the replicas that the caller is about to delete.
func (n *Node) confirmMembership() {
	position := n.getNextPosition()
	if !n.hasProposedConfirmation() && n.raw.Propose(nil) == nil {
		n.convergence.proposed, n.convergence.confirmed = position, Position{n.getTerm(), n.membership.Index}
		n.advance()
	}
}

func (n *Node) canChangeMembership() bool {
	proposed := n.convergence.proposed
	return n.isServingLeader() && (proposed.Term != n.getTerm() || proposed.Index <= n.applied.Index)
}

// convergeMembership proposes the next step toward the target, if the group is ready for it.
func (n *Node) convergeMembership() {
	c := &n.convergence
	if n.tickCount-c.requestTick > convergenceTimeoutTicks || !n.IsLeader() && n.leader != raft.None {
		c.target = nil
	}
	switch {
	case !n.canChangeMembership():
	case len(n.membership.Outgoing) > 0:
		if slices.Contains(n.membership.Voters, n.config.ID) {
			n.proposeChange(&pb.ConfChangeV2{})
		} else {
			n.HandOverLeadership() // The successor leaves the joint configuration.
		}
	case slices.ContainsFunc(n.membership.Voters, n.override.isLost):
		n.changeVoters(slices.DeleteFunc(slices.Clone(n.membership.Voters), n.override.isLost))
	case n.hasOnlyVoters(c.target):
		n.confirmMembership()
	case c.target != nil:
		n.convergeToTarget(c.target)
	}
}

func (n *Node) convergeToTarget(target []uint64) {
	for _, id := range n.membership.Learners {
		if !slices.Contains(target, id) {
			n.proposeChange(&pb.ConfChangeV2{Changes: []*pb.ConfChangeSingle{makeChange(pb.ConfChangeRemoveNode, id)}})
			return
		}
	}
	for _, id := range target {
		if !n.membership.Contains(id) {
			n.proposeChange(&pb.ConfChangeV2{Changes: []*pb.ConfChangeSingle{makeChange(pb.ConfChangeAddLearnerNode, id)}})
			return
		}
	}
	upToDate := map[uint64]bool{}
	for _, peer := range n.ListProgress() {
		upToDate[peer.ReplicaID] = n.isUpToDate(peer)
	}
	isLagging := func(id uint64) bool { return !upToDate[id] }
	if !slices.Equal(n.membership.Voters, target) && !slices.ContainsFunc(n.membership.Learners, isLagging) &&
		hasMajority(target, func(id uint64) bool { return upToDate[id] }) {
		n.changeVoters(target)
	}
}

// changeVoters proposes the joint configuration of the current voters and target.
func (n *Node) changeVoters(target []uint64) {
	change := &pb.ConfChangeV2{Transition: pb.ConfChangeTransitionJointExplicit.Enum()}
	for _, id := range target {
		if !slices.Contains(n.membership.Voters, id) {
			change.Changes = append(change.Changes, makeChange(pb.ConfChangeAddNode, id))
		}
	}
	for _, id := range n.membership.Voters {
		if !slices.Contains(target, id) {
			change.Changes = append(change.Changes, makeChange(pb.ConfChangeRemoveNode, id))
		}
	}
	n.proposeChange(change)
}

func makeChange(changeType pb.ConfChangeType, replicaID uint64) *pb.ConfChangeSingle {
	return &pb.ConfChangeSingle{Type: &changeType, NodeId: &replicaID}
}

func (n *Node) proposeChange(change *pb.ConfChangeV2) {
	position := n.getNextPosition()
	if n.raw.ProposeConfChange(change) == nil { // A refused change is proposed again at the next tick.
		n.convergence.proposed = position
		n.advance()
	}
}
