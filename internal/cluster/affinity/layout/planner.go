package layout

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/affinity"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/metering"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	// A tenant's range is so wide that it causes at most 1/spreadFactor of a gateway's mean load.
	spreadFactor = 16
	// Below this mean rate per gateway, warm caches matter more than an even load.
	lowGatewayRate = 1000
	// A transfer of this many bytes costs a gateway as much as one request.
	bytesPerRequest = 16 << 10
	// Cells follow their traffic with this time constant, and so do tenants whose traffic falls.
	smoothingTime = time.Minute
)

// Planner derives layouts from the gateways' request reports. Its zero value is ready for use.
type Planner struct {
	updatedAt   time.Time
	tenantRates map[uint64]float64 // of the busy tenants
	cellRates   map[uint32]float64

	cycleStart time.Time
	cycleSums  metering.Table
	latest     *wire.AffinityLayout
}

func computeRate(counts metering.Counts, interval time.Duration) float64 {
	requestCount := counts.ReadCount + counts.WriteCount + counts.ListCount
	return (float64(requestCount) + float64(counts.ReceivedBytes+counts.SentBytes)/bytesPerRequest) / interval.Seconds()
}

// AddRows takes the rows of any tenants, and returns the layout of the last complete metering.CycleLength, or an empty one.
func (p *Planner) AddRows(now time.Time, rows []metering.Row, current *clustermap.Map, tenants *clustermap.Tenants) *wire.AffinityLayout {
	switch p.cycleSums.Add(rows...); {
	case p.latest == nil:
		p.cycleStart, p.latest = now.Add(-2*metering.CommitInterval), &wire.AffinityLayout{}
	case now.Sub(p.cycleStart) >= metering.CycleLength-metering.CommitInterval:
		p.latest = p.updateLayout(now, p.cycleSums.Rows, current, tenants)
		p.cycleStart, p.cycleSums = now, metering.Table{}
	}
	return p.latest
}

// updateLayout takes one row per tenant, with the requests since its previous call.
func (p *Planner) updateLayout(now time.Time, rows []metering.Row, current *clustermap.Map, tenants *clustermap.Tenants) *wire.AffinityLayout {
	interval, retained := metering.CycleLength, 0.0
	if !p.updatedAt.IsZero() {
		interval = max(interval, now.Sub(p.updatedAt))
		retained = math.Exp(-now.Sub(p.updatedAt).Seconds() / smoothingTime.Seconds())
	}
	p.updatedAt = now
	cellRates, gatewayCount := map[uint32]float64{}, countGateways(current)
	for _, groupID := range current.ListIndexGroups() {
		cellRates[current.GetGroupCell(groupID)] = 0
	}
	layout := &wire.AffinityLayout{TenantWidths: p.updateTenants(rows, interval, retained, gatewayCount, len(cellRates))}
	for _, row := range rows {
		tenant := tenants.FindByID(row.TenantID)
		cellID, ok := findHomeCell(current, row.TenantID, tenant.GetRequestsPerSecond(), tenant.GetIsRateLimitClusterWide())
		if ok && layout.TenantWidths[row.TenantID] < affinity.PositionCount {
			cellRates[cellID] += computeRate(row.Counts, interval)
		}
	}
	for cellID, rate := range cellRates {
		cellRates[cellID] = retained*p.cellRates[cellID] + (1-retained)*rate
	}
	p.cellRates, layout.Cells = cellRates, divideAmongCells(cellRates, gatewayCount)
	return layout
}

func countGateways(current *clustermap.Map) (count float64) {
	for _, node := range current.Nodes {
		if node.Role == wire.Role_ROLE_GATEWAY && current.IsUp(node.Id) {
			count++
		}
	}
	return max(1, count)
}

// updateTenants returns the widths of the tenants that need more than a quarter of a gateway's positions. A tenant with
// half of a mean cell's traffic gets all gateways.
func (p *Planner) updateTenants(rows []metering.Row, interval time.Duration, retained, gatewayCount float64, cellCount int) map[uint64]uint32 {
	var total metering.Counts
	for _, row := range rows {
		total.Add(row.Counts)
	}
	totalRate := max(computeRate(total, interval), lowGatewayRate*gatewayCount)
	minRate := totalRate / gatewayCount / spreadFactor / 4
	rates := map[uint64]float64{}
	recordRate := func(tenantID uint64, rate float64) {
		if rate >= minRate {
			rates[tenantID] = max(rates[tenantID], rate)
		}
	}
	for tenantID, rate := range p.tenantRates {
		recordRate(tenantID, retained*rate)
	}
	for _, row := range rows {
		recordRate(row.TenantID, computeRate(row.Counts, interval))
	}
	p.tenantRates = rates
	widths := make(map[uint64]uint32, len(rates))
	for tenantID, rate := range rates {
		widths[tenantID] = affinity.PositionCount
		if share := rate / totalRate; 2*share*float64(cellCount) < 1 {
			widths[tenantID] = uint32(min(spreadFactor*share*affinity.PositionCount, affinity.PositionCount-1))
		}
	}
	return widths
}

// divideAmongCells is in proportion to rates, and even while the gateways are nearly idle.
func divideAmongCells(rates map[uint32]float64, gatewayCount float64) map[uint32]*wire.CellRange {
	cellIDs, baseRate := slices.Sorted(maps.Keys(rates)), lowGatewayRate/4*gatewayCount/float64(len(rates))
	rateSums := make([]float64, len(cellIDs)+1)
	for index, cellID := range cellIDs {
		rateSums[index+1] = rateSums[index] + rates[cellID] + baseRate
	}
	getStart := func(index int) uint32 {
		return uint32(math.Round(rateSums[index] / rateSums[len(cellIDs)] * affinity.PositionCount))
	}
	ranges := map[uint32]*wire.CellRange{}
	for index, cellID := range cellIDs {
		ranges[cellID] = &wire.CellRange{Start: getStart(index), Width: getStart(index+1) - getStart(index)}
	}
	return ranges
}
