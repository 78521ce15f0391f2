// Package layout assigns each tenant an affinity.Range. The root leader measures the traffic, and the gateways apply its result.
package layout

import (
	"math/bits"

	"github.com/corvane/certkv/internal/cluster/affinity"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// findHomeCell reports false for a tenant that needs all gateways: its keys are in several cells, or it has a rate
// limit that applies on each gateway.
func findHomeCell(current *clustermap.Map, tenantID uint64, requestsPerSecond uint32, isClusterWide bool) (cellID uint32, ok bool) {
	cellID, ok = current.FindTenantCell(tenantID)
	return cellID, ok && (requestsPerSecond == 0 || isClusterWide)
}

// FindRange halves the range of the tenant's cell for as long as the tenant's width fits. So the busy tenants
// cover their cell evenly, and a tenant that grows keeps its gateways.
func FindRange(layout *wire.AffinityLayout, current *clustermap.Map, tenant clustermap.Account) affinity.Range {
	cellID, ok := findHomeCell(current, tenant.ID, tenant.RequestsPerSecond, tenant.IsRateLimitClusterWide)
	cell, minWidth := layout.Cells[cellID], max(1, layout.TenantWidths[tenant.ID])
	if !ok || cell.GetWidth() == 0 || minWidth >= affinity.PositionCount {
		return affinity.AllGateways
	}
	// Fibonacci hashing spaces the serial numbers evenly. The rest of an id decides its cell.
	point := wire.GetTenantSerial(tenant.ID) * 0x9e3779b97f4a7c15
	level := bits.Len32(max(1, cell.Width/minWidth)) - 1
	part, width := point>>(64-level), uint64(cell.Width)
	start, end := part*width>>level, (part+1)*width>>level
	return affinity.Range{Start: cell.Start + uint32(start), Width: uint32(end - start)}
}
