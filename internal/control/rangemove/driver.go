package rangemove

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/corvane/certkv/internal/cluster/clocks"
	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index"
)

const (
	// A move is canceled if one chunk, or the part during which writes wait, takes this long.
	// A chunk also gets getSendDuration.
	chunkTimeout  = 10 * time.Second
	frozenTimeout = time.Second

	// The target cannot tell a delayed chunk from one with a wrong time, and refuses both. So such a chunk is exported again.
	minStaleChunkAge   = clocks.MaxImmediateStepMs * time.Millisecond / 2
	maxStaleChunkCount = 3

	// headChunkPause limits the copy to about 20,000 keys a second, which throttled compactions can absorb.
	headChunkPause      = 8 * time.Millisecond
	purgePollInterval   = 100 * time.Millisecond
	recordCheckInterval = time.Second
)

// ErrCanceled reports a move that ended with the span still in its source group.
var ErrCanceled = errors.New("range move was canceled")

// driver takes one recorded move to its end. It keeps no state that the groups and the root group do
// not have, so a new driver can start at any point, also while an old one still runs.
type driver struct {
	*Mover
	revision uint64
	record   *wire.MoveRecord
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
	d.record.IsFinished = true
	if err := d.saveRecord(ctx, nil); err != nil {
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

// copySpan returns nil once the target has the final chunk. It freezes the source only after the target
// has caught up, so that writes wait only for the changes of the last few milliseconds.
func (d *driver) copySpan(ctx context.Context) error {
	progress, err := d.startProgress(ctx)
	if err != nil {
		return err
	}
	target, err := d.importChunk(ctx, nil)
	if err != nil {
		return err
	}
	if target, err = d.copyChunks(ctx, target, progress, (*wire.MoveChunk).GetIsCaughtUp); err != nil {
		return err
	}
	d.frozenAt = time.Now()
	ctx, cancel := d.options.Clock.WithTimeout(ctx, frozenTimeout)
	defer cancel()
	if _, err = d.requestPhase(ctx, d.record.SourceGroupId, &wire.StepMoveRequest{Phase: wire.MovePhase_MOVE_PHASE_FROZEN}); err != nil {
		return err
	}
	target, err = d.copyChunks(ctx, target, progress, func(*wire.MoveChunk) bool { return false })
	if err == nil && target.Phase != wire.MovePhase_MOVE_PHASE_IMPORTED {
		err = fmt.Errorf("target is in phase %s after the final chunk", target.Phase)
	}
	return err
}

// copyChunks continues until the target accepts no more chunks, or isLast is true for a chunk.
func (d *driver) copyChunks(ctx context.Context, target *wire.MoveProgress, progress *copyProgress, isLast func(*wire.MoveChunk) bool,
) (*wire.MoveProgress, error) {
	for staleCount := 0; target.Phase == wire.MovePhase_MOVE_PHASE_IMPORTING; {
		startedAt := d.options.Clock.Now()
		chunk, err := d.exportChunk(ctx, target.Cursor)
		if err != nil {
			return nil, fmt.Errorf("export from group %d: %w", d.record.SourceGroupId, err)
		}
		target, err = d.importChunk(ctx, chunk)
		if isStale := d.options.Clock.Now().Sub(startedAt) > minStaleChunkAge && err != nil && rpc.Classify(err).Code == rpc.CodeInvalid; isStale && staleCount < maxStaleChunkCount {
			staleCount++
			if target, err = d.importChunk(ctx, nil); err != nil { // An earlier attempt may have advanced the cursor.
				return nil, err
			}
			continue
		}
		if staleCount = 0; err != nil || isLast(chunk) {
			return target, err
		}
		if err := progress.recordChunk(chunk, d.options.Clock.Now()); err != nil {
			return nil, err
		}
		if index.HasMoreHeads(chunk) && !d.options.Clock.Sleep(ctx, headChunkPause) {
			return nil, ctx.Err()
		}
		if err := d.checkRecord(ctx); err != nil {
			return nil, err
		}
	}
	return target, nil
}

// checkRecord fails if a route repair has replaced the move, so that the repair does not wait for a useless copy.
func (d *driver) checkRecord(ctx context.Context) error {
	if epoch := d.options.Maps.Get().Epoch; epoch != d.checkedEpoch {
		if revision, _, err := d.options.Store.LoadMoveState(ctx); err == nil && revision != d.revision {
			return fmt.Errorf("the move record has revision %d, expected %d", revision, d.revision)
		} else if err == nil {
			d.checkedEpoch = epoch
		}
	}
	return nil
}

// exportChunk returns a chunk on which two replicas of the source agree.
func (d *driver) exportChunk(ctx context.Context, cursor []byte) (*wire.MoveChunk, error) {
	exportCtx, cancelExport := d.options.Clock.WithTimeout(ctx, chunkTimeout)
	defer cancelExport()
	groupID, number := d.record.SourceGroupId, d.record.Number
	chunk, err := d.options.Groups.ExportMove(exportCtx, &wire.ExportMoveRequest{GroupId: groupID, Number: number, Cursor: cursor})
	if err != nil {
		return nil, err
	}
	ctx, cancel := d.options.Clock.WithTimeout(ctx, chunkTimeout+getSendDuration(chunk))
	defer cancel()
	return chunk, d.options.Groups.VerifyExport(ctx, &wire.VerifyExportRequest{GroupId: groupID, Number: number, Chunk: chunk})
}

func (d *driver) importChunk(ctx context.Context, chunk *wire.MoveChunk) (*wire.MoveProgress, error) {
	ctx, cancel := d.options.Clock.WithTimeout(ctx, chunkTimeout+getSendDuration(chunk))
	defer cancel()
	response, err := d.requestPhase(ctx, d.record.TargetGroupId, &wire.StepMoveRequest{Phase: wire.MovePhase_MOVE_PHASE_IMPORTING, Chunk: chunk})
	return response.GetProgress(), err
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
		d.record.IsRouted = true
		if err := d.saveRecord(ctx, keyspan.Reroute(d.options.Maps.Get().Routes, d.record.Span, d.record.TargetGroupId)); err != nil {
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
		d.record.IsCanceled = true
		if err := d.saveRecord(ctx, nil); err != nil {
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

func (d *driver) saveRecord(ctx context.Context, routes []*wire.Route) error {
	encoded, err := d.record.MarshalVT()
	if err == nil {
		err = d.options.Store.SaveMoveState(ctx, d.revision, encoded, routes)
	}
	if err != nil {
		return fmt.Errorf("save move %d at revision %d: %w", d.record.Number, d.revision, err)
	}
	d.revision++
	return nil
}
