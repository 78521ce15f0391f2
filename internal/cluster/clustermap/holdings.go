package clustermap

import "github.com/corvane/certkv/internal/cluster/wire"

// ListHoldings returns the placement groups of which nodeID is a holder.
func (m *Map) ListHoldings(nodeID uint32) *wire.Holdings {
	holdings := &wire.Holdings{Epoch: m.Epoch}
	for _, group := range m.PlacementGroups {
		if IsHolder(group, nodeID) {
			holdings.Prefixes = append(holdings.Prefixes, group.Prefix)
		}
	}
	return holdings
}
