package rangemove

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// Goal is a span that one group shall own. It takes one move for each route that overlaps it and belongs to another group.
type Goal struct {
	Span    *wire.Span
	GroupID uint32

	keepsStrayHeads bool
}

// MoveSpan is MoveSpans for one goal.
func (m *Mover) MoveSpan(ctx context.Context, span *wire.Span, groupID uint32) error {
	return m.MoveSpans(ctx, Goal{Span: span, GroupID: groupID})
}

// MoveSpans reaches the goals, concurrently where their groups and spans differ. It must not run concurrently with Run.
func (m *Mover) MoveSpans(ctx context.Context, goals ...Goal) error {
	var failures []error
	m.reachGoals(ctx, goals, func(_ int, err error) { failures = append(failures, err) })
	return errors.Join(failures...)
}

// reachGoals calls finish once with the index of each goal.
func (m *Mover) reachGoals(ctx context.Context, goals []Goal, finish func(index int, err error)) {
	isFinished := make([]bool, len(goals))
	finishOnce := func(index int, err error) {
		if !isFinished[index] {
			isFinished[index] = true
			finish(index, err)
		}
	}
	for slices.Contains(isFinished, false) {
		if err := m.runRound(ctx, goals, isFinished, finishOnce); err != nil {
			for index := range goals {
				finishOnce(index, err)
			}
		}
	}
}

// runRound makes the next move of each goal that shares no group and no key with an earlier one.
func (m *Mover) runRound(ctx context.Context, goals []Goal, isFinished []bool, finish func(index int, err error)) error {
	previous, err := m.resumeMove(ctx)
	if err != nil {
		return err
	}
	current := m.options.Maps.Get()
	next, routes := &round{Mover: m, revision: previous.revision}, current.Routes
	var goalIndexes []int
	var earlierSpans keyspan.Set
	for index, goal := range goals {
		if isFinished[index] {
			continue
		}
		isBlocked := earlierSpans.Overlaps(goal.Span) || len(next.records) > 0 && !current.HasFeatureLevel(release.FeatureLevel3)
		record := findNextMove(routes, goal.Span, goal.GroupID)
		if record == nil && !isBlocked {
			finish(index, nil)
			continue
		}
		if earlierSpans = earlierSpans.Add(goal.Span); isBlocked || next.usesGroupOf(record) {
			continue
		}
		err := checkRouteTable(routes, record)
		if err == nil && !goal.keepsStrayHeads { // A recovery may divide a tenant until the next plan.
			err = m.checkUndivided(goal.Span)
		}
		if err != nil {
			finish(index, err)
			continue
		}
		record.Number, record.KeepsStrayHeads = previous.getLastNumber()+uint64(len(next.records))+1, goal.keepsStrayHeads
		next.records, goalIndexes = append(next.records, record), append(goalIndexes, index)
		routes = keyspan.Reroute(routes, record.Span, record.TargetGroupId)
	}
	if len(next.records) == 0 {
		return nil
	}
	if err := next.saveEdit(ctx, nil, nil); err != nil {
		return err
	}
	for position, err := range next.finishMoves(ctx) {
		if err != nil {
			finish(goalIndexes[position], err)
		}
	}
	return nil
}

func (r *round) usesGroupOf(record *wire.MoveRecord) bool {
	groupIDs := []uint32{record.SourceGroupId, record.TargetGroupId}
	return slices.ContainsFunc(r.records, func(other *wire.MoveRecord) bool {
		return slices.Contains(groupIDs, other.SourceGroupId) || slices.Contains(groupIDs, other.TargetGroupId)
	})
}

// checkRouteTable refuses a move whose routes the root group might not accept, because the span would be
// released by then. A move that does not enlarge them is always allowed.
func checkRouteTable(routes []*wire.Route, record *wire.MoveRecord) error {
	rerouted := keyspan.Reroute(routes, record.Span, record.TargetGroupId)
	if size := (&wire.MapDelta{Routes: rerouted}).SizeVT(); size > maxRouteTableBytes && size > (&wire.MapDelta{Routes: routes}).SizeVT() {
		return fmt.Errorf("%w: its %d routes would take %d bytes, and the limit is %d; move adjacent ranges to one group first",
			ErrInvalidMove, len(rerouted), size, maxRouteTableBytes)
	}
	return nil
}

func findNextMove(routes []*wire.Route, span *wire.Span, groupID uint32) *wire.MoveRecord {
	for index, route := range routes {
		if routed := keyspan.GetRouteSpan(routes, index); route.GroupId != groupID && keyspan.Overlaps(routed, span) {
			return &wire.MoveRecord{Span: keyspan.Intersect(routed, span), SourceGroupId: route.GroupId, TargetGroupId: groupID}
		}
	}
	return nil
}
