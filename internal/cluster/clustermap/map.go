// Package clustermap holds the immutable views of the root group's state that every node works from:
// the cluster map and the tenant directory.
package clustermap

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	// RootGroupID is the id of the root group.
	RootGroupID = 1
	// MinControlDomainCount is the number of failure domains over which voters outlast the loss of one.
	MinControlDomainCount = 3
)

// Map is one epoch of the cluster map. Neither it nor its records are ever modified. The zero Map, with
// epoch 0, stands for "no map yet".
type Map struct {
	Epoch      uint64
	EpochFloor uint64
	Nodes      map[uint32]*wire.Node
	// PlacementGroups is indexed by the first PrefixLength bits of a hash.
	PrefixLength    uint8
	PlacementGroups []*wire.PlacementGroup
	Groups          map[uint32]*wire.Group
	Routes          []*wire.Route
	RoutesEpoch     uint64
	Settings        *wire.Settings
	History         *wire.History
}

// Apply returns the map that results from delta, sharing what is unchanged. It returns m if delta is not newer.
func (m *Map) Apply(delta *wire.MapDelta) (*Map, error) {
	if delta.Epoch <= m.Epoch {
		return m, nil
	}
	if delta.BaseEpoch > m.Epoch {
		return nil, fmt.Errorf("map delta has base_epoch %d, but the map has epoch %d", delta.BaseEpoch, m.Epoch)
	}
	base, err := m.selectBase(delta)
	if err != nil {
		return nil, err
	}
	next := *base
	next.Epoch, next.EpochFloor = delta.Epoch, delta.EpochFloor
	next.Nodes = mergeRecords(base.Nodes, delta.Nodes)
	next.Groups = mergeRecords(base.Groups, delta.Groups)
	next.History = mergeHistory(base.History, delta.History)
	if len(delta.Routes) > 0 {
		next.Routes, next.RoutesEpoch = delta.Routes, delta.RoutesEpoch
	}
	if delta.Settings != nil {
		next.Settings = delta.Settings
	}
	if len(delta.PlacementGroups) > 0 {
		if err := next.mergePlacementGroups(delta); err != nil {
			return nil, err
		}
	}
	return &next, nil
}

func mergeRecords[R interface{ GetId() uint32 }](current map[uint32]R, changed []R) map[uint32]R {
	if len(changed) == 0 {
		return current
	}
	merged := make(map[uint32]R, len(current)+len(changed))
	maps.Copy(merged, current)
	for _, record := range changed {
		merged[record.GetId()] = record
	}
	return merged
}

func (m *Map) mergePlacementGroups(delta *wire.MapDelta) error {
	if delta.PrefixLength > body.MaxPrefixLength {
		return fmt.Errorf("map delta has prefix_length %d; the limit is %d", delta.PrefixLength, body.MaxPrefixLength)
	}
	groups := make([]*wire.PlacementGroup, 1<<delta.PrefixLength)
	if len(groups) == len(m.PlacementGroups) {
		copy(groups, m.PlacementGroups)
	}
	for _, group := range delta.PlacementGroups {
		prefix, err := body.DecodePrefix(group.Prefix)
		if err != nil || uint32(prefix.Length) != delta.PrefixLength {
			return fmt.Errorf("map delta has prefix_length %d and a placement group with prefix %#x", delta.PrefixLength, group.Prefix)
		}
		groups[prefix.Value] = group
	}
	if index := slices.Index(groups, nil); index >= 0 {
		return fmt.Errorf("map delta with prefix_length %d lacks placement group %d", delta.PrefixLength, index)
	}
	m.PrefixLength, m.PlacementGroups = uint8(delta.PrefixLength), groups
	return nil
}

// BuildDelta returns the records that changed after baseEpoch, in a deterministic order. It returns the whole map if
// baseEpoch precedes the history, because the receiver's map may then have records that this one never had.
func (m *Map) BuildDelta(baseEpoch uint64) *wire.MapDelta {
	if m.PrecedesHistory(baseEpoch) {
		baseEpoch = 0
	}
	delta := &wire.MapDelta{BaseEpoch: baseEpoch, Epoch: m.Epoch, EpochFloor: m.EpochFloor, PrefixLength: uint32(m.PrefixLength), Settings: m.Settings}
	delta.History = selectHistory(m.History, baseEpoch)
	delta.Nodes, delta.Groups = selectChanged(m.Nodes, baseEpoch), selectChanged(m.Groups, baseEpoch)
	for _, group := range m.PlacementGroups {
		if baseEpoch == 0 || group.ModifiedEpoch > baseEpoch {
			delta.PlacementGroups = append(delta.PlacementGroups, group)
		}
	}
	if baseEpoch == 0 || m.RoutesEpoch > baseEpoch {
		delta.Routes, delta.RoutesEpoch = m.Routes, m.RoutesEpoch
	}
	return delta
}

type record interface {
	GetId() uint32
	GetModifiedEpoch() uint64
}

func selectChanged[R record](records map[uint32]R, baseEpoch uint64) (changed []R) {
	for _, candidate := range records {
		if baseEpoch == 0 || candidate.GetModifiedEpoch() > baseEpoch {
			changed = append(changed, candidate)
		}
	}
	slices.SortFunc(changed, func(a, b R) int { return cmp.Compare(a.GetId(), b.GetId()) })
	return changed
}

// FindPlacementGroup returns the placement group of hash, or nil in a map that has none yet.
func (m *Map) FindPlacementGroup(id body.StorageID) *wire.PlacementGroup {
	if len(m.PlacementGroups) == 0 {
		return nil
	}
	return m.PlacementGroups[id.Prefix(m.PrefixLength).Value]
}

// FindIndexGroup returns the group to which indexKey is routed, or 0 in a map that has no routes yet.
func (m *Map) FindIndexGroup(indexKey []byte) uint32 {
	if index := m.findRoute(indexKey); index >= 0 {
		return m.Routes[index].GroupId
	}
	return 0
}

// FindIndexGroupBefore is FindIndexGroup for the keys just before end.
func (m *Map) FindIndexGroupBefore(end []byte) uint32 {
	if index := m.findRoute(end); index > 0 && bytes.Equal(m.Routes[index].Start, end) {
		return m.Routes[index-1].GroupId
	}
	return m.FindIndexGroup(end)
}

func (m *Map) findRoute(indexKey []byte) int {
	return sort.Search(len(m.Routes), func(index int) bool { return bytes.Compare(m.Routes[index].Start, indexKey) > 0 }) - 1
}

// ListTenantGroups returns the groups to which some of the tenant's keys are routed, in ascending order.
func (m *Map) ListTenantGroups(tenantID uint64) []uint32 {
	return m.ListSpanGroups(keyspan.ForTenant(tenantID))
}

// ListSpanGroups returns the groups to which some keys of span are routed, in ascending order.
func (m *Map) ListSpanGroups(span *wire.Span) (groupIDs []uint32) {
	for index, route := range m.Routes[max(m.findRoute(span.Start), 0):] {
		if index > 0 && !keyspan.IsBeforeEnd(route.Start, span.End) {
			break
		}
		groupIDs = append(groupIDs, route.GroupId)
	}
	slices.Sort(groupIDs)
	return slices.Compact(groupIDs)
}

// ListIndexGroups returns the ids of the index groups whose creation is complete, in ascending order.
func (m *Map) ListIndexGroups() []uint32 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.Groups)), func(id uint32) bool {
		return id == RootGroupID || m.Groups[id].Phase == wire.GroupPhase_GROUP_PHASE_CREATING
	})
}

// GetTarget returns the RPC target of a node. Its address is empty if the map lacks the node.
func (m *Map) GetTarget(nodeID uint32) rpc.Target {
	return rpc.Target{Address: m.Nodes[nodeID].GetAddress(), NodeID: nodeID}
}

// IsUp reports whether the map lists the node as sending heartbeats.
func (m *Map) IsUp(nodeID uint32) bool {
	node := m.Nodes[nodeID]
	return node != nil && node.State == wire.NodeState_NODE_STATE_UP
}

// Authorize refuses the credentials of a removed node, and those that a renewal has replaced.
func (m *Map) Authorize(peer credentials.Identity) error {
	switch node := m.Nodes[peer.NodeID]; {
	case node.GetState() == wire.NodeState_NODE_STATE_REMOVED:
		return fmt.Errorf("node %s was removed from the cluster", peer.Name)
	case node.GetName() != "" && (node.Name != peer.Name || node.Domain != peer.Domain):
		return fmt.Errorf("node %s in domain %s has id %d, which belongs to %s in domain %s; "+
			"issue its credentials from the newest copy of the authority", peer.Name, peer.Domain, node.Id, node.Name, node.Domain)
	case peer.CertificateStart < node.GetCertificateStart():
		return fmt.Errorf("certificate of node %s starts at %d, but one that starts at %d has replaced it", peer.Name, peer.CertificateStart, node.CertificateStart)
	}
	return nil
}

// GetReplicaNodeID returns the node that runs a replica.
func GetReplicaNodeID(replicaID uint64) uint32 { return uint32(replicaID) }
