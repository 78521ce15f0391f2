// Package root is the deterministic state machine of the root group: the cluster map, the
// reconciliation state of every placement group, and the tenants.
//
// It decides nothing. The scheduler and the admin API propose commands from a state that may be stale,
// and the machine checks each command against the current state before it applies it.
package root

import (
	"slices"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// State is the root group's state after one entry. Except for Tenants, Requests and Results, it is immutable.
type State struct {
	Header *Header
	Map    *clustermap.Map
	// Progress is indexed like Map.PlacementGroups.
	Progress []*Progress
	Moves    *MoveState
	// Tenants, Requests and Results are shared with the later states, and so may be ahead of the other fields.
	Tenants  *Tenants
	Requests *RequestTotals
	Results  *RequestResults
}

// NewState returns the state before the first entry.
func NewState() *State {
	return &State{Header: &Header{}, Map: &clustermap.Map{}, Moves: &MoveState{}, Tenants: newTenants(), Requests: newRequestTotals(), Results: newRequestResults()}
}

// GetRequiredFloor returns the lowest floor with which a report of a member counts. index selects the
// placement group, and slot the member.
func (s *State) GetRequiredFloor(index, slot int) uint64 {
	return max(s.Map.PlacementGroups[index].ChangedEpoch, s.GetLastLossEpoch(index, slot))
}

// GetLastLossEpoch returns the last epoch at which a member may have lost or missed bodies. A member that
// has reconciled since then has nothing to pull after a change of the others, and can wait for the fence.
func (s *State) GetLastLossEpoch(index, slot int) uint64 {
	member := s.Map.Nodes[s.Map.PlacementGroups[index].Members[slot]]
	return max(member.RegisteredEpoch, member.ReturnedEpoch, s.Progress[index].DamagedEpoch)
}

// IsReconciled reports whether a member is known to hold every body of the placement group.
func (s *State) IsReconciled(index, slot int) bool {
	return s.Progress[index].ReconciledFloors[slot] >= s.GetRequiredFloor(index, slot)
}

// ListReconciledLeavers returns the previous members that once held every body of the placement group, the latest last.
func (s *State) ListReconciledLeavers(index int) []uint32 {
	return slices.DeleteFunc(slices.Clone(s.Progress[index].ReconciledLeavers), func(nodeID uint32) bool {
		return !slices.Contains(s.Map.PlacementGroups[index].PreviousMembers, nodeID)
	})
}

// IsDegraded reports whether some member of the placement group is not up or not reconciled.
func (s *State) IsDegraded(index int) bool {
	for slot, nodeID := range s.Map.PlacementGroups[index].Members {
		if !s.Map.IsUp(nodeID) || !s.IsReconciled(index, slot) {
			return true
		}
	}
	return false
}

// ResolvePrefix returns the indexes [first, end) of the placement groups that an encoded prefix covers.
// A prefix from before a doubling covers several; an invalid one covers none.
func (s *State) ResolvePrefix(encoded uint32) (first, end int) {
	prefix, err := body.DecodePrefix(encoded)
	if err != nil || prefix.Length > s.Map.PrefixLength || len(s.Progress) == 0 {
		return 0, 0
	}
	shift := s.Map.PrefixLength - prefix.Length
	return int(prefix.Value) << shift, int(prefix.Value+1) << shift
}

// FindNode returns the node with that name, or nil if there is none or it was removed.
func (s *State) FindNode(name string) *wire.Node {
	for _, node := range s.Map.Nodes {
		if node.Name == name && node.State != wire.NodeState_NODE_STATE_REMOVED {
			return node
		}
	}
	return nil
}
