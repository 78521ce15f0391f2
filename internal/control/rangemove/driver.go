package rangemove

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	purgePollInterval   = 100 * time.Millisecond
	recordCheckInterval = time.Second
)

// ErrCanceled reports a move that ended with the span still in its source group.
var ErrCanceled = errors.New("range move was canceled")

// driver takes one recorded move to its end. It keeps no state that the groups and the root group do
// not have, so a new driver can start at any point, also while an old one still runs.
type driver struct {
	*round
	record *wire.MoveRecord
	// frozenAt is when this driver asked the source to freeze, if it did.
	frozenAt time.Time
	// checkedEpoch is the map epoch at which checkRecord last read the move record.
	checkedEpoch uint64
}

// finishMove returns nil or ErrCanceled once the record says that the move has finished.
func (d *driver) finishMove(ctx context.Context) error {
	source, err := d.decideMove(ctx)
	if err != nil {
		return err
	}
	var outcome error
	if source.Handover != nil {
		err = d.completeMove(ctx, source.Handover)
	} else {
		outcome = ErrCanceled
		err = d.discardCopy(ctx)
	}
	if err != nil {
		return err
	}
	if err := d.saveEdit(ctx, nil, func() { d.record.IsFinished = true }); err != nil {
		return err
	}
	return outcome
}

// decideMove returns the source's response once it has released the span or canceled the move.
func (d *driver) decideMove(ctx context.Context) (*wire.StepMoveResponse, error) {
	source, err := d.requestPhase(ctx, d.record.SourceGroupId, &wire.StepMoveRequest{Phase: wire.MovePhase_MOVE_PHASE_EXPORTING})
	if err != nil || isDecided(source) {
		return source, err
	}
	decision := wire.MovePhase_MOVE_PHASE_RELEASED
	if err := d.copySpan(ctx); err != nil {
		d.options.Logger.Warn("range move failed to copy", "move_number", d.record.Number, "error", err)
		decision = wire.MovePhase_MOVE_PHASE_CANCELED
	}
	source, err = d.requestPhase(ctx, d.record.SourceGroupId, &wire.StepMoveRequest{Phase: decision})
	if err == nil && !isDecided(source) {
		err = fmt.Errorf("source is in phase %s after a request for %s", source.Progress.Phase, decision)
	}
	return source, err
}

func isDecided(source *wire.StepMoveResponse) bool {
	return source.Handover != nil || source.Progress.Phase == wire.MovePhase_MOVE_PHASE_CANCELED
}

// checkRecord fails if a route repair has replaced the move, so that the repair does not wait for a useless copy.
func (d *driver) checkRecord(ctx context.Context) error {
	epoch := d.options.Maps.Get().Epoch
	if epoch == d.checkedEpoch {
		return nil
	}
	return d.runLocked(ctx, func() error {
		isRead, err := d.checkRevisionLocked(ctx)
		if !isRead {
			return nil // A move needs no root group before its routes.
		} else if err == nil {
			d.checkedEpoch = epoch
		}
		return err
	})
}

// completeMove follows the release. It waits for the purge, so that no later move finds old heads.
func (d *driver) completeMove(ctx context.Context, handover *wire.Handover) error {
	target, err := d.requestPhase(ctx, d.record.TargetGroupId, &wire.StepMoveRequest{Phase: wire.MovePhase_MOVE_PHASE_ACTIVE, Handover: handover})
	if err != nil {
		return err
	}
	if target.Progress.Phase != wire.MovePhase_MOVE_PHASE_ACTIVE {
		return fmt.Errorf("target is in phase %s after its activation", target.Progress.Phase)
	}
	if !d.record.IsRouted {
		routes := keyspan.Reroute(d.options.Maps.Get().Routes, d.record.Span, d.record.TargetGroupId)
		if err := d.saveEdit(ctx, routes, func() { d.record.IsRouted = true }); err != nil {
			return err
		}
	}
	if !d.frozenAt.IsZero() {
		d.options.Logger.Info("routed a moved range", "move_number", d.record.Number, "frozen_ms", time.Since(d.frozenAt).Milliseconds())
	}
	return d.waitForPhase(ctx, d.record.SourceGroupId, wire.MovePhase_MOVE_PHASE_RELEASED, wire.MovePhase_MOVE_PHASE_PURGED)
}

// discardCopy first records the cancellation, which a salvage of the source can lose while the target is down.
func (d *driver) discardCopy(ctx context.Context) error {
	if !d.record.IsCanceled {
		if err := d.saveEdit(ctx, nil, func() { d.record.IsCanceled = true }); err != nil {
			return err
		}
	}
	return d.waitForPhase(ctx, d.record.TargetGroupId, wire.MovePhase_MOVE_PHASE_DISCARDING, wire.MovePhase_MOVE_PHASE_DISCARDED)
}

func (d *driver) waitForPhase(ctx context.Context, groupID uint32, requested, expected wire.MovePhase) error {
	for {
		response, err := d.requestPhase(ctx, groupID, &wire.StepMoveRequest{Phase: requested})
		if err != nil || response.Progress.Phase == expected {
			return err
		}
		if !d.options.Clock.Sleep(ctx, purgePollInterval) {
			return ctx.Err()
		}
	}
}

// requestPhase completes and sends step. It fails unless the group's progress belongs to this move.
func (d *driver) requestPhase(ctx context.Context, groupID uint32, step *wire.StepMoveRequest) (*wire.StepMoveResponse, error) {
	step.GroupId, step.Number, step.Span, step.KeepsStrayHeads = groupID, d.record.Number, d.record.Span, d.record.KeepsStrayHeads
	if step.Phase == wire.MovePhase_MOVE_PHASE_RELEASED {
		step.RouteChange = &wire.RouteChange{RoutesEpoch: d.options.Maps.Get().RoutesEpoch, TargetGroupId: d.record.TargetGroupId}
	}
	response, err := d.sendStep(ctx, step)
	if err != nil {
		return nil, fmt.Errorf("request phase %s from group %d: %w", step.Phase, groupID, err)
	}
	if response.Progress == nil {
		return nil, fmt.Errorf("group %d: %w", groupID, errRepairRequired)
	}
	if progress := response.Progress; progress.GetNumber() != step.Number {
		return nil, fmt.Errorf("group %d has move %d in phase %s, expected move %d", groupID, progress.GetNumber(), progress.GetPhase(), step.Number)
	}
	return response, nil
}

// sendStep waits for the group only while the move is recorded. A restored group accepts no step before its route repair.
func (d *driver) sendStep(ctx context.Context, step *wire.StepMoveRequest) (*wire.StepMoveResponse, error) {
	for {
		attemptCtx, cancel := d.options.Clock.WithTimeout(ctx, recordCheckInterval+getSendDuration(step.Chunk))
		response, err := d.options.Groups.StepMove(attemptCtx, step)
		hasTimedOut := attemptCtx.Err() != nil
		cancel()
		if err == nil || !hasTimedOut || ctx.Err() != nil {
			return response, err
		}
		if err := d.checkRecord(ctx); err != nil {
			return nil, err
		}
	}
}
