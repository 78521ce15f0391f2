package rangemove

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index"
)

const (
	statsTimeout = time.Second
	// The largest or busiest group must also exceed the other by these shares of its own size or load.
	minSizeImbalance = 0.2
	minLoadImbalance = 0.3
	// A move that sheds a smaller share of the source's load is not worth two more routes.
	minMovedLoadShare = 0.03
	// Measured rates lag, so only sizes count for this many intervals after a move by load. The next moves by size
	// must not wait, because no move sheds the load of an import, which only appends.
	loadCooldownIntervals = 3
)

// Policy says when spans move by themselves. Zero fields select the defaults, which are high: a move
// costs as much as writing its keys twice, and load spread over more groups makes smaller batches.
type Policy struct {
	// Interval separates the plans. The default is 5 s.
	Interval time.Duration
	// MinKeyDifference is the difference in size between two groups that starts a move. The default is 1 million.
	MinKeyDifference uint64
	// MaxKeyCount bounds one move. The default is 500,000.
	MaxKeyCount uint64
	// MinLoad is the load of a group that starts a move, in reads per second; a write counts as
	// index.WriteCost reads. The default is 600,000.
	MinLoad float64
}

func (p Policy) withDefaults() Policy {
	return Policy{cmp.Or(p.Interval, 5*time.Second), cmp.Or(p.MinKeyDifference, 1_000_000), cmp.Or(p.MaxKeyCount, 500_000), cmp.Or(p.MinLoad, 600_000)}
}

type groupStats struct {
	id          uint32
	keyCount    uint64
	load        float64
	hasRoutes   bool
	isSuspended bool
}

// plan is a move whose span the source still has to suggest.
type plan struct {
	request       *wire.SuggestSpanRequest
	targetGroupID uint32
}

// planMoves returns the moves that are worth making, the most urgent first.
func (p Policy) planMoves(groups []groupStats) (plans []plan) {
	if len(groups) < 2 {
		return nil
	}
	compareLoad := func(a, b groupStats) int { return cmp.Compare(a.load, b.load) }
	source, target := slices.MaxFunc(groups, compareLoad), slices.MinFunc(groups, compareLoad)
	if difference := source.load - target.load; source.load >= p.MinLoad && difference >= minLoadImbalance*source.load {
		plans = append(plans, plan{&wire.SuggestSpanRequest{GroupId: source.id, MaxKeyCount: p.MaxKeyCount, LoadShare: difference / 2 / source.load}, target.id})
	}

	compareSize := func(a, b groupStats) int { return cmp.Compare(a.keyCount, b.keyCount) }
	source, target = slices.MaxFunc(groups, compareSize), slices.MinFunc(groups, compareSize)
	minDifference := max(p.MinKeyDifference, uint64(minSizeImbalance*float64(source.keyCount)))
	if unused := slices.IndexFunc(groups, func(group groupStats) bool { return !group.hasRoutes }); unused >= 0 {
		target, minDifference = groups[unused], 0 // A new group gets a share however small the cluster is.
	}
	if difference := source.keyCount - target.keyCount; difference >= max(minDifference, 2) {
		plans = append(plans, plan{&wire.SuggestSpanRequest{GroupId: source.id, MaxKeyCount: min(difference/2, p.MaxKeyCount)}, target.id})
	}
	return plans
}

func hasSuspendedGroup(groups []groupStats) bool {
	return slices.ContainsFunc(groups, func(group groupStats) bool { return group.isSuspended })
}

// RepairSuspendedGroups is the part of Run that requests a route repair for a group that has suspended itself.
func (m *Mover) RepairSuspendedGroups(ctx context.Context) error {
	if !hasSuspendedGroup(m.collectStats(ctx)) {
		return nil
	}
	return m.startGeneration(ctx)
}

// rebalance makes one round of planned moves at most, and returns the delay until the next plan.
func (m *Mover) rebalance(ctx context.Context) (time.Duration, error) {
	policy, groups := m.options.Policy, m.collectStats(ctx)
	if hasSuspendedGroup(groups) {
		return policy.Interval, m.startGeneration(ctx)
	}
	if span, groupID := m.planGathering(); span != nil {
		return 0, m.MoveSpan(ctx, span, groupID)
	}
	if m.options.Clock.Now().Before(m.loadCooldownEnd) {
		for index := range groups {
			groups[index].load = 0
		}
	}
	goals, isByLoad, err := m.planRound(ctx, groups)
	if len(goals) > 0 {
		err = m.MoveSpans(ctx, goals...)
	}
	if isByLoad {
		m.loadCooldownEnd = m.options.Clock.Now().Add(loadCooldownIntervals * policy.Interval)
	}
	if len(goals) > 0 || err != nil {
		return 0, err
	}
	if span, groupID := planMerge(m.options.Maps.Get().Routes, groups, m.options.HasTenant); span != nil {
		return 0, m.MoveSpan(ctx, span, groupID)
	}
	return policy.Interval, nil
}

// planRound takes the most urgent move, and then plans again for the groups that have none yet. A cell that is balancing
// its own groups exchanges nothing with others.
func (m *Mover) planRound(ctx context.Context, groups []groupStats) (goals []Goal, hasMoveByLoad bool, err error) {
	current, isBalancing := m.options.Maps.Get(), map[uint32]bool{}
	groups = slices.Clone(groups)
	var rejected []plan
	for plans := m.options.Policy.planCellMoves(current, groups); len(plans) > 0; {
		planned := plans[0]
		plans = plans[1:]
		sourceCell, targetCell := current.GetGroupCell(planned.request.GroupId), current.GetGroupCell(planned.targetGroupID)
		if sourceCell != targetCell && (isBalancing[sourceCell] || isBalancing[targetCell]) || slices.ContainsFunc(rejected, planned.equals) {
			continue
		}
		span, err := m.suggestSpan(ctx, planned, sourceCell != targetCell)
		switch {
		case err != nil && len(goals) == 0:
			return nil, false, err
		case err != nil:
			return goals, hasMoveByLoad, nil
		case span == nil:
			rejected = append(rejected, planned)
			continue
		}
		goals, hasMoveByLoad = append(goals, Goal{Span: span, GroupID: planned.targetGroupID}), hasMoveByLoad || planned.request.LoadShare > 0
		isBalancing[sourceCell] = isBalancing[sourceCell] || sourceCell == targetCell
		groups = slices.DeleteFunc(groups, func(group groupStats) bool {
			return group.id == planned.request.GroupId || group.id == planned.targetGroupID
		})
		plans = m.options.Policy.planCellMoves(current, groups)
	}
	return goals, hasMoveByLoad, nil
}

func (p plan) equals(other plan) bool {
	return p.targetGroupID == other.targetGroupID && p.request.EqualVT(other.request)
}

// suggestSpan returns nil if the source has no span that is worth the move.
func (m *Mover) suggestSpan(ctx context.Context, planned plan, isBetweenCells bool) (*wire.Span, error) {
	ctx, cancel := context.WithTimeout(ctx, suggestionTimeout)
	defer cancel()
	go m.cancelOnPendingRepair(ctx, cancel)
	suggestion, err := m.suggestUndividedSpan(ctx, planned.request)
	switch isByLoad := planned.request.LoadShare > 0; {
	case err != nil || isByLoad && suggestion.LoadShare < minMovedLoadShare || !isByLoad && suggestion.KeyCount == 0:
		return nil, err
	case isBetweenCells:
		return m.trimUnlessEmpty(ctx, planned.request.GroupId, suggestion.Span)
	}
	return suggestion.Span, nil
}

// cancelOnPendingRepair runs until ctx ends. A restored group suggests no span before its route repair, which Run
// starts only after the plan, so without this the group would serve nothing until suggestionTimeout.
func (m *Mover) cancelOnPendingRepair(ctx context.Context, cancel context.CancelFunc) {
	for ctx.Err() == nil {
		_, replaced := m.options.Maps.Watch()
		recorded, err := m.loadDriver(ctx)
		if err == nil && recorded.record.IsRepairPending() {
			cancel()
		}
		select {
		case <-replaced:
		case <-ctx.Done():
		}
	}
}

// planMerge returns a range inside a purged tenant, or nil, and the group of the range before it. Moving it there removes its route.
func planMerge(routes []*wire.Route, groups []groupStats, hasTenant func(uint64) bool) (*wire.Span, uint32) {
	hasAnswered := func(route *wire.Route) bool {
		return slices.ContainsFunc(groups, func(group groupStats) bool { return group.id == route.GroupId })
	}
	for position, route := range routes {
		if len(route.Start) < wire.TenantIDSize { // as in the first route
			continue
		}
		span := keyspan.GetRouteSpan(routes, position)
		tenantID, _ := wire.SplitIndexKey(route.Start)
		if !hasTenant(tenantID) && (keyspan.Set{keyspan.ForTenant(tenantID)}).Covers(span) && hasAnswered(route) && hasAnswered(routes[position-1]) {
			return span, routes[position-1].GroupId
		}
	}
	return nil, 0
}

// collectStats leaves out the groups that do not answer.
func (m *Mover) collectStats(ctx context.Context) []groupStats {
	ctx, cancel := m.options.Clock.WithTimeout(ctx, statsTimeout)
	defer cancel()
	groupIDs, routes := m.options.ListGroups(), m.options.Maps.Get().Routes
	groups := make([]groupStats, len(groupIDs))
	m.options.Clock.RunAll(len(groupIDs), len(groupIDs), func(position int) {
		id := groupIDs[position]
		if stats, err := m.options.Groups.GetGroupStats(ctx, &wire.GetGroupStatsRequest{GroupId: id}); err == nil {
			hasRoutes := slices.ContainsFunc(routes, func(route *wire.Route) bool { return route.GroupId == id })
			groups[position] = groupStats{id, stats.KeyCount, stats.ReadsPerSecond + index.WriteCost*stats.WritesPerSecond, hasRoutes, stats.IsSuspended}
		}
	})
	return slices.DeleteFunc(groups, func(group groupStats) bool { return group.id == 0 })
}
