package rangemove

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// planCellMoves balances each cell before it moves anything between cells, first by load and then by size. So a
// tenant spreads over the groups of its cell before it leaves the cell.
func (p Policy) planCellMoves(current *clustermap.Map, groups []groupStats) (plans []plan) {
	cells := map[uint32][]groupStats{}
	for _, group := range groups {
		cellID := current.GetGroupCell(group.id)
		cells[cellID] = append(cells[cellID], group)
	}
	for _, cellID := range slices.Sorted(maps.Keys(cells)) {
		plans = append(plans, p.planMoves(cells[cellID])...)
	}
	if len(cells) > 1 {
		plans = append(plans, p.planMoves(groups)...)
	}
	getUrgency := func(planned plan) float64 { return math.Ceil(planned.request.LoadShare) }
	slices.SortStableFunc(plans, func(a, b plan) int { return cmp.Compare(getUrgency(b), getUrgency(a)) })
	return plans
}

// trimUnlessEmpty returns the result of trimToTenants, or span if the source has no key in that result.
func (m *Mover) trimUnlessEmpty(ctx context.Context, sourceGroupID uint32, span *wire.Span) (*wire.Span, error) {
	trimmed := trimToTenants(span, m.options.Maps.Get().Routes)
	counted, err := m.options.Groups.SuggestSpan(ctx, &wire.SuggestSpanRequest{GroupId: sourceGroupID, MaxKeyCount: 1, Bounds: trimmed})
	if counted.GetKeyCount() == 0 {
		return span, err
	}
	return trimmed, nil
}

// trimToTenants drops the partial tenants at the ends of span, unless that leaves nothing. An end at which a route
// starts stays, because moving it splits no further tenant.
func trimToTenants(span *wire.Span, routes []*wire.Route) *wire.Span {
	findSplitTenant := func(key []byte) *wire.Span {
		isRouteStart := slices.ContainsFunc(routes, func(route *wire.Route) bool { return bytes.Equal(route.Start, key) })
		if len(key) <= wire.TenantIDSize || isRouteStart {
			return nil
		}
		tenantID, _ := wire.SplitIndexKey(key)
		return keyspan.ForTenant(tenantID)
	}
	trimmed := span.CloneVT()
	if last := findSplitTenant(span.End); last != nil && bytes.Compare(span.Start, last.Start) < 0 {
		trimmed.End = last.Start
	}
	if first := findSplitTenant(span.Start); len(first.GetEnd()) > 0 && keyspan.IsBeforeEnd(first.End, trimmed.End) {
		trimmed.Start = first.End
	}
	return trimmed
}
