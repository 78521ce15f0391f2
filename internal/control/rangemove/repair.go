package rangemove

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	repairCallTimeout = 3 * time.Second
	repairRetryDelay  = time.Second

	// A repair's number becomes the last version of every group, so it must exceed the versions in lost entries.
	// The root group's generation, in the bits above these, ensures that. The time only separates two histories
	// that chose one generation, as when a backup of the whole cluster is restored twice.
	numberTimeShift = 20
	// numberIncrement exceeds the versions that a group issues during one attempt.
	numberIncrement = 1 << 24
)

var (
	errRepairRequired   = errors.New("the group waits for a route repair")
	errRepairIncomplete = errors.New("the route repair is incomplete")
)

// claim is the state of a sealed group, and what the repair assigns to it.
type claim struct {
	*wire.RepairGroupResponse
	groupID  uint32
	assigned keyspan.Set
	// strayHeads is the extent of the group's heads in the spans that no group claims.
	strayHeads keyspan.Set
	// isMoveCanceled is set if the root group has recorded the cancellation of the group's last move.
	isMoveCanceled bool
}

func (c *claim) hasImported() bool {
	return c.Progress.GetPhase() == wire.MovePhase_MOVE_PHASE_IMPORTED
}

// repairRoutes rebuilds the routes from what the groups own, after any of them or the root group has lost entries.
// It abandons the recorded move. Keys that no group owns or stores stay unavailable, and the repair pending, unless adoption
// gives them to a group.
func (d *driver) repairRoutes(ctx context.Context, adoption *moveRequest) error {
	d.records = []*wire.MoveRecord{d.record} // Alone in its round, a repair edits its record without the lock.
	var claims []*claim
	err := d.routeInterruptedMove(ctx)
	if err == nil {
		claims, err = d.sealGroups(ctx)
	}
	if err == nil {
		err = d.decideImports(ctx, claims, adoption)
	}
	if err == nil {
		err = d.assignSpans(ctx, claims, adoption)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errRepairIncomplete, err)
	}
	return nil
}

func (d *driver) sealGroups(ctx context.Context) ([]*claim, error) {
	generationStart := d.record.Number >> wire.RecoveryGenerationNumberShift << wire.RecoveryGenerationNumberShift
	number := max(d.record.Number+numberIncrement, generationStart|uint64(uint32(d.options.Clock.Now().Unix()))<<numberTimeShift)
	interrupted := d.record.InterruptedMove
	d.record = &wire.MoveRecord{Number: number, UnownedSpans: d.record.UnownedSpans, StrayHeads: d.record.StrayHeads, IsWithoutLoss: d.record.IsWithoutLoss}
	d.records = []*wire.MoveRecord{d.record}
	if interrupted.GetIsCanceled() {
		d.record.InterruptedMove = interrupted
	}
	if err := d.saveEdit(ctx, nil, nil); err != nil {
		return nil, err
	}
	var adoptionErr error
	if !d.record.IsWithoutLoss {
		adoptionErr = d.options.AdoptGroups(ctx) // The groups that answer get their versions in any case.
	}
	var claims []*claim
	for _, groupID := range d.options.ListGroups() {
		claims = append(claims, &claim{groupID: groupID})
	}
	if err := errors.Join(adoptionErr, d.callGroups(ctx, claims, func(*claim) *wire.SpanAssignment { return nil })); err != nil {
		return nil, err
	}
	// If an operator has resumed collection during this repair, a suspension may stem from a later loss.
	isLossRecorded := !d.record.IsWithoutLoss && d.options.Maps.Get().Settings.GetIsCollectionPaused()
	for _, group := range claims {
		group.isMoveCanceled = interrupted.GetIsCanceled() && interrupted.Number == group.Progress.GetNumber()
		if !isLossRecorded && group.Recovery.IsSuspended { // The assignment would end the suspension, with the loss unrecorded.
			return nil, errors.Join(fmt.Errorf("group %d has lost log entries", group.groupID), d.startGeneration(ctx))
		}
		if highest := max(group.Progress.GetNumber(), group.Recovery.SealNumber); group.Recovery.SealNumber != number {
			d.record.Number = max(highest, number)
			return nil, errors.Join(fmt.Errorf("group %d has move number %d, expected less than %d", group.groupID, highest, number), d.saveEdit(ctx, nil, nil))
		}
	}
	return claims, nil
}

// callGroups sends the recorded repair to the groups, and updates their claims from the responses.
func (d *driver) callGroups(ctx context.Context, claims []*claim, getAssignment func(*claim) *wire.SpanAssignment) error {
	return pace.CallAll(ctx, d.options.Clock, repairCallTimeout, claims, func(ctx context.Context, group *claim) (err error) {
		request := &wire.RepairGroupRequest{
			GroupId: group.groupID, Number: d.record.Number, EpochFloor: d.options.Maps.Get().Epoch, Assignment: getAssignment(group),
		}
		if group.RepairGroupResponse, err = d.options.Groups.RepairGroup(ctx, request); err != nil {
			return fmt.Errorf("group %d: %w", group.groupID, err)
		}
		return nil
	})
}

// resolveClaims sorts claims, gives each key to the newest claim on it, and returns the keys without any.
//
// Each group's state was true at the time of its last move, and a key has one owner at a time, so the claim with the
// higher move number is the later one. Within one move, an active target precedes the source, and the source
// precedes a target that has only imported the span. The copy of a canceled move yields to every claim, because a
// salvaged source may have no move number.
func resolveClaims(claims []*claim) (unowned keyspan.Set) {
	ranks := map[wire.MovePhase]int{wire.MovePhase_MOVE_PHASE_ACTIVE: -1, wire.MovePhase_MOVE_PHASE_IMPORTED: 1}
	slices.SortStableFunc(claims, func(a, b *claim) int {
		return cmp.Or(cmp.Compare(b.Progress.GetNumber(), a.Progress.GetNumber()), ranks[a.Progress.GetPhase()]-ranks[b.Progress.GetPhase()])
	})
	var owned keyspan.Set
	for _, group := range claims {
		claimed := keyspan.Set(group.Spans)
		if group.hasImported() && !group.isMoveCanceled {
			claimed = claimed.Add(group.Progress.Span)
		}
		group.assigned, owned = claimed.Subtract(owned), owned.Union(claimed)
	}
	for _, group := range claims {
		if group.hasImported() {
			group.assigned, owned = group.assigned.Union(keyspan.Set{group.Progress.Span}.Subtract(owned)), owned.Add(group.Progress.Span)
		}
	}
	return owned.Complement()
}

// buildAssignments gives a group that gains keys the handover of the newest other claim, which is that of the
// source unless the source has lost it. Every group gets the highest version that any has issued.
func buildAssignments(claims []*claim, routesEpoch uint64) map[uint32]*wire.SpanAssignment {
	var lastVersion uint64
	for _, group := range claims {
		lastVersion = max(lastVersion, group.Handover.GetLastVersion())
	}
	assignments := map[uint32]*wire.SpanAssignment{}
	for _, group := range claims {
		assignment := &wire.SpanAssignment{Spans: group.assigned, Handover: &wire.Handover{}}
		source := slices.IndexFunc(claims, func(other *claim) bool { return other != group })
		if source >= 0 && len(group.assigned.Subtract(group.Spans)) > 0 {
			assignment.Handover = claims[source].Handover.CloneVT()
		}
		assignment.Handover.LastVersion, assignment.Handover.RoutesEpoch = lastVersion, routesEpoch
		assignments[group.groupID] = assignment
	}
	return assignments
}

// buildRoutes sends the unowned keys to the first group, which refuses them.
func buildRoutes(claims []*claim, unowned keyspan.Set) []*wire.Route {
	routed := map[uint32]keyspan.Set{}
	for _, group := range claims {
		routed[group.groupID] = group.assigned
	}
	first := slices.MinFunc(claims, func(a, b *claim) int { return cmp.Compare(a.groupID, b.groupID) })
	routed[first.groupID] = first.assigned.Union(unowned)
	return keyspan.BuildRoutes(routed)
}

func (d *driver) assignSpans(ctx context.Context, claims []*claim, adoption *moveRequest) error {
	unowned, err := d.assignUnowned(ctx, claims, resolveClaims(claims), adoption)
	if err != nil {
		return err
	}
	if routes := buildRoutes(claims, unowned); !slices.EqualFunc(routes, d.options.Maps.Get().Routes, (*wire.Route).EqualVT) {
		if err := d.saveEdit(ctx, routes, nil); err != nil {
			return err
		}
	}
	if err := d.deliverAssignments(ctx, claims); err != nil {
		return err
	}
	d.record.UnownedSpans, d.record.StrayHeads, d.record.IsFinished = unowned, listStrayHeads(claims, unowned), len(unowned) == 0
	if err := d.saveEdit(ctx, nil, nil); err != nil {
		return err
	}
	if len(unowned) > 0 && (adoption == nil || unowned.Overlaps(adoption.span)) {
		return fmt.Errorf("no group owns the keys from %x to %x", unowned[0].Start, unowned[0].End)
	}
	d.options.Logger.Info("repaired the routes", "move_number", d.record.Number, "unowned_span_count", len(unowned))
	return nil
}

// deliverAssignments waits until the groups have removed the heads that they do not own, as a move does.
func (d *driver) deliverAssignments(ctx context.Context, claims []*claim) error {
	assignments := buildAssignments(claims, d.options.Maps.Get().RoutesEpoch)
	for pending := slices.Clone(claims); ; {
		if err := d.callGroups(ctx, pending, func(group *claim) *wire.SpanAssignment { return assignments[group.groupID] }); err != nil {
			return err
		}
		for _, group := range pending {
			if group.Progress.GetNumber() != d.record.Number || group.Recovery.IsSuspended {
				return fmt.Errorf("group %d was suspended or sealed again after repair %d", group.groupID, d.record.Number)
			}
		}
		pending = slices.DeleteFunc(pending, func(group *claim) bool { return group.Progress.Phase == wire.MovePhase_MOVE_PHASE_DISCARDED })
		if len(pending) == 0 || !d.options.Clock.Sleep(ctx, purgePollInterval) {
			return ctx.Err()
		}
	}
}

func (m *Mover) adoptSpan(ctx context.Context, adoption *moveRequest) error {
	recorded, err := m.loadDriver(ctx)
	if err != nil {
		return err
	}
	if !keyspan.Set(recorded.record.UnownedSpans).Overlaps(adoption.span) {
		return m.restoreStrayHeads(ctx, adoption.span, adoption.groupID)
	}
	return recorded.repairRoutes(ctx, adoption)
}
