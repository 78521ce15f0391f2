package clustermap

import (
	"slices"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// BuildFilter returns the filter for the deltas that the storage node nodeID applies to m, or nil if m has no placement groups.
func (m *Map) BuildFilter(nodeID uint32) *wire.PlacementFilter {
	if len(m.PlacementGroups) == 0 {
		return nil
	}
	filter := &wire.PlacementFilter{PrefixLength: uint32(m.PrefixLength)}
	for _, group := range m.PlacementGroups {
		if concernsNode(group, nodeID) {
			filter.Prefixes = append(filter.Prefixes, group.Prefix)
		}
	}
	return filter
}

// FilterDelta removes the placement groups that concern nodeID neither in delta nor in the map of filter. Applied to
// that map, and no other, delta leaves outdated only records that rightly omit the node. A nil filter removes nothing.
func FilterDelta(delta *wire.MapDelta, filter *wire.PlacementFilter, nodeID uint32) {
	if filter == nil || delta.BaseEpoch == 0 || delta.PrefixLength != filter.PrefixLength {
		return
	}
	delta.PlacementGroups = slices.DeleteFunc(delta.PlacementGroups, func(group *wire.PlacementGroup) bool {
		_, isSelected := slices.BinarySearch(filter.Prefixes, group.Prefix)
		return !isSelected && !concernsNode(group, nodeID)
	})
}

// concernsNode is true for a group without members, because every node keeps its copies of that.
func concernsNode(group *wire.PlacementGroup, nodeID uint32) bool {
	return len(group.Members) == 0 || IsHolder(group, nodeID)
}
