package rangemove

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/clocks"
	"github.com/corvane/certkv/internal/cluster/release"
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
	// Chunks overlap only while a step takes less than this, because each waits for the steps of those before it.
	maxPipelineStepDuration = minStaleChunkAge / 4

	// Below feature level 3, the source's leader may not pace its exports, so the driver limits them to 20,000 keys/s.
	minDurationPerKey = 50 * time.Microsecond

	// releasePollInterval separates the copies of the changes while another move of the round is being released.
	releasePollInterval = 20 * time.Millisecond
)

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
	if target, err = d.catchUp(ctx, target, progress); err != nil {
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

// catchUp copies the span and its changes until the move may be frozen.
func (d *driver) catchUp(ctx context.Context, target *wire.MoveProgress, progress *copyProgress) (_ *wire.MoveProgress, err error) {
	for {
		if target, err = d.copyChunks(ctx, target, progress, (*wire.MoveChunk).GetIsCaughtUp); err != nil {
			return nil, err
		}
		if isAcquired, err := d.acquireRelease(ctx, d.record); isAcquired || err != nil {
			return target, err
		}
		if d.hasFailedMove.Load() || !d.options.Clock.Sleep(ctx, releasePollInterval) {
			return nil, errors.Join(errRoundFailed, ctx.Err())
		}
	}
}

// pipelinedChunk is exported, then verified by a second replica of the source, and then imported.
type pipelinedChunk struct {
	cursor     []byte
	startedAt  time.Time
	chunk      *wire.MoveChunk // nil before its export
	isVerified bool
	target     *wire.MoveProgress // after its import
	err        error
}

// copyChunks continues until the target accepts no more chunks, or isLast is true for a chunk. Up to three chunks
// are in different stages. The change log has every write since the move began, so an early export misses none.
func (d *driver) copyChunks(ctx context.Context, target *wire.MoveProgress, progress *copyProgress, isLast func(*wire.MoveChunk) bool,
) (_ *wire.MoveProgress, err error) {
	var pipeline []*pipelinedChunk
	for staleCount, isFast := 0, false; target.Phase == wire.MovePhase_MOVE_PHASE_IMPORTING; {
		startedAt := d.options.Clock.Now()
		if len(pipeline) == 0 {
			pipeline = append(pipeline, &pipelinedChunk{cursor: target.Cursor, startedAt: startedAt})
		} else if newest := pipeline[len(pipeline)-1].chunk; isFast && !newest.IsCaughtUp {
			pipeline = append(pipeline, &pipelinedChunk{cursor: newest.NextCursor, startedAt: startedAt})
		}
		d.options.Clock.RunAll(len(pipeline), len(pipeline), func(position int) { d.advanceChunk(ctx, pipeline[position]) })
		oldest, now := pipeline[0], d.options.Clock.Now()
		isFast = now.Sub(startedAt) < maxPipelineStepDuration
		isStale := oldest.isVerified && oldest.err != nil && rpc.Classify(oldest.err).Code == rpc.CodeInvalid && now.Sub(oldest.startedAt) > minStaleChunkAge
		if isStale && staleCount < maxStaleChunkCount {
			staleCount, pipeline = staleCount+1, nil
			if target, err = d.importChunk(ctx, nil); err != nil { // An earlier attempt may have advanced the cursor.
				return nil, err
			}
			continue
		}
		if failed := slices.IndexFunc(pipeline, func(stage *pipelinedChunk) bool { return stage.err != nil }); failed >= 0 {
			return nil, pipeline[failed].err
		}
		if oldest.target == nil {
			continue
		}
		if staleCount, target, pipeline = 0, oldest.target, pipeline[1:]; isLast(oldest.chunk) {
			break
		}
		if !bytes.Equal(target.Cursor, oldest.chunk.NextCursor) { // Another driver is copying too.
			pipeline = nil
		}
		if pause := d.computeMinStepDuration(oldest.chunk) - now.Sub(startedAt); pause > 0 && !d.options.Clock.Sleep(ctx, pause) {
			return nil, ctx.Err()
		}
		if d.hasFailedMove.Load() {
			return nil, errRoundFailed
		}
		if err := errors.Join(progress.recordChunk(oldest.chunk, now), d.checkRecord(ctx)); err != nil {
			return nil, err
		}
	}
	return target, nil
}

// computeMinStepDuration is 0 for the change log, because writes wait for it.
func (d *driver) computeMinStepDuration(chunk *wire.MoveChunk) time.Duration {
	if d.options.Maps.Get().HasFeatureLevel(release.FeatureLevel3) || !index.HasMoreHeads(chunk) {
		return 0
	}
	return time.Duration(len(chunk.Keys)) * minDurationPerKey
}

func (d *driver) advanceChunk(ctx context.Context, stage *pipelinedChunk) {
	if stage.isVerified {
		stage.target, stage.err = d.importChunk(ctx, stage.chunk)
		return
	}
	ctx, cancel := d.options.Clock.WithTimeout(ctx, chunkTimeout+getSendDuration(stage.chunk))
	defer cancel()
	groupID, number := d.record.SourceGroupId, d.record.Number
	var err error
	if stage.chunk == nil {
		stage.chunk, err = d.options.Groups.ExportMove(ctx, &wire.ExportMoveRequest{GroupId: groupID, Number: number, Cursor: stage.cursor})
	} else {
		err = d.options.Groups.VerifyExport(ctx, &wire.VerifyExportRequest{GroupId: groupID, Number: number, Chunk: stage.chunk})
		stage.isVerified = err == nil
	}
	if err != nil {
		stage.err = fmt.Errorf("export from group %d: %w", groupID, err)
	}
}

func (d *driver) importChunk(ctx context.Context, chunk *wire.MoveChunk) (*wire.MoveProgress, error) {
	ctx, cancel := d.options.Clock.WithTimeout(ctx, chunkTimeout+getSendDuration(chunk))
	defer cancel()
	response, err := d.requestPhase(ctx, d.record.TargetGroupId, &wire.StepMoveRequest{Phase: wire.MovePhase_MOVE_PHASE_IMPORTING, Chunk: chunk})
	return response.GetProgress(), err
}
