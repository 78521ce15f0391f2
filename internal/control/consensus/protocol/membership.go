package protocol

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// GetReplicaNodeID returns the node that hosts replicaID.
func GetReplicaNodeID(replicaID uint64) uint32 { return uint32(replicaID) }

// Membership is the configuration of a group, as sorted replica ids. Its slices are immutable.
type Membership struct {
	Index    uint64   // log index of the change that produced it; 0 on an empty replica
	Voters   []uint64 // during joint consensus, the incoming voters
	Outgoing []uint64 // the outgoing voters during joint consensus, else empty
	Learners []uint64
}

// IsVoter reports whether replicaID votes in either half of the configuration.
func (m Membership) IsVoter(replicaID uint64) bool {
	return slices.Contains(m.Voters, replicaID) || slices.Contains(m.Outgoing, replicaID)
}

// Contains reports whether replicaID is a voter or a learner.
func (m Membership) Contains(replicaID uint64) bool {
	return m.IsVoter(replicaID) || slices.Contains(m.Learners, replicaID)
}

// ListVoters returns the voters of both halves, without duplicates.
func (m Membership) ListVoters() []uint64 {
	return slices.Compact(sortIDs(slices.Concat(m.Voters, m.Outgoing)))
}

// ConfState converts m to the Raft library's type.
func (m Membership) ConfState() *pb.ConfState {
	return &pb.ConfState{
		Voters: slices.Clone(m.Voters), VotersOutgoing: slices.Clone(m.Outgoing),
		Learners: slices.Clone(m.Learners), AutoLeave: new(false),
	}
}

func hasMajority(voters []uint64, predicate func(uint64) bool) bool {
	count := 0
	for _, id := range voters {
		if predicate(id) {
			count++
		}
	}
	return count > len(voters)/2
}

func sortIDs(ids []uint64) []uint64 { return slices.Sorted(slices.Values(ids)) }
