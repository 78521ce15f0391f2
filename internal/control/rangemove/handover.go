package rangemove

import (
	"context"
	"fmt"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// settleMove cancels a move unless its source has released the span, and otherwise activates the target. It needs no
// root group, and reports whether the target owns the span.
func settleMove(ctx context.Context, groups Groups, move *wire.MoveRecord) (isMoved bool, err error) {
	source, err := groups.StepMove(ctx, &wire.StepMoveRequest{
		GroupId: move.SourceGroupId, Number: move.Number, Span: move.Span, Phase: wire.MovePhase_MOVE_PHASE_CANCELED,
	})
	if source.GetHandover() == nil || source.Progress.GetNumber() != move.Number {
		return false, err
	}
	target, err := groups.StepMove(ctx, &wire.StepMoveRequest{
		GroupId: move.TargetGroupId, Number: move.Number, Span: move.Span, Phase: wire.MovePhase_MOVE_PHASE_ACTIVE, Handover: source.Handover,
	})
	return target.GetProgress().GetNumber() == move.Number && target.Progress.Phase == wire.MovePhase_MOVE_PHASE_ACTIVE, err
}

// FinishHandover serves wire.FinishHandover for a source whose newest move is progress, which may be nil.
func FinishHandover(ctx context.Context, groups Groups, request *wire.FinishHandoverRequest, progress *wire.MoveProgress) (*wire.MoveProgress, error) {
	change := progress.GetRouteChange()
	if change == nil || change.RoutesEpoch != request.RoutesEpoch {
		return &wire.MoveProgress{}, nil
	}
	move := &wire.MoveRecord{Number: progress.Number, Span: progress.Span, SourceGroupId: request.GroupId, TargetGroupId: change.TargetGroupId}
	if isMoved, err := settleMove(ctx, groups, move); !isMoved {
		return &wire.MoveProgress{}, err
	}
	return progress, nil
}

// routeInterruptedMove precedes a repair's seals, after which a released span would have to wait for every group.
func (d *driver) routeInterruptedMove(ctx context.Context) error {
	move := d.record.InterruptedMove
	if move == nil || move.IsCanceled {
		return nil
	}
	settleCtx, cancel := d.options.Clock.WithTimeout(ctx, repairCallTimeout)
	defer cancel()
	switch isMoved, err := settleMove(settleCtx, d.options.Groups, move); {
	case isMoved:
		return d.saveEdit(ctx, keyspan.Reroute(d.options.Maps.Get().Routes, move.Span, move.TargetGroupId), nil)
	case err != nil && d.record.IsWithoutLoss: // After a loss, a group may refuse every step until the repair.
		return fmt.Errorf("end move %d: %w", move.Number, err)
	}
	return nil
}
