package index

import (
	"cmp"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
	"github.com/corvane/certkv/internal/control/index/store"
	"github.com/corvane/certkv/internal/platform/budget"
)

const (
	// moveDurationPerKey is about the time to copy a key, or to purge it, at the full rate.
	moveDurationPerKey = 10 * time.Microsecond
	// A move copies and then purges each key, so a group can give keys away twice as fast as it gains them.
	movedKeysPerWrite = 4
)

// StepMove serves wire.StepMove.
func (s *Service) StepMove(request *wire.StepMoveRequest, reply func(*wire.StepMoveResponse, error)) {
	g, _, err := s.getLedGroup(request.GroupId)
	if err == nil {
		err = checkMoveStep(request)
	}
	if err == nil && request.Chunk != nil {
		err = g.checkSourceTime(request.Chunk.TimeMs)
		err = cmp.Or(err, g.checkSourceLevel(request.Chunk))
	}
	if err != nil {
		reply(nil, err)
		return
	}
	g.maintainer.recordMoveActivity()
	s.listWorkers.submit(job{fail: func(err error) { reply(nil, err) }, run: func() {
		entry := &wire.IndexEntry{MoveStep: request}
		g.attachPreviousHeads(entry, request.Chunk.GetKeys(), false)
		g.propose(entry, func(result any, err error) {
			response, _ := result.(*wire.StepMoveResponse)
			if state.IsPurging(response.GetProgress()) {
				g.maintainer.task.Schedule(purgeInterval)
			}
			reply(response, err)
		})
	}})
}

func checkMoveStep(step *wire.StepMoveRequest) error {
	chunk := step.Chunk
	switch {
	case step.Number == 0 || step.Span == nil || !keyspan.IsBeforeEnd(step.Span.Start, step.Span.End):
		return rpc.Errorf(rpc.CodeInvalid, "move has number %d and span %v, expected a positive number and a span that is not empty", step.Number, step.Span)
	case step.Phase == state.PhasePurged || step.Phase == state.PhaseDiscarded:
		return rpc.Errorf(rpc.CodeInvalid, "only the group itself enters phase %s", step.Phase)
	case step.Phase == state.PhaseActive && step.Handover == nil:
		return rpc.Errorf(rpc.CodeInvalid, "phase %s requires a handover", step.Phase)
	case len(chunk.GetKeys()) != len(chunk.GetHeads()) || len(chunk.GetResults())%state.ResultRecordSize != 0:
		return rpc.Errorf(rpc.CodeInvalid, "chunk has %d keys, %d heads and %d bytes of results", len(chunk.Keys), len(chunk.Heads), len(chunk.Results))
	}
	keys, heads := slices.Clip(chunk.GetKeys()), slices.Clip(chunk.GetHeads())
	for _, record := range chunk.GetHistoryRecords() {
		keys, heads = append(keys, record.Key), append(heads, record.ReplacedHead)
	}
	if err := wire.CheckKnownHeads(heads...); err != nil {
		return rpc.Errorf(rpc.CodeInvalid, "%v", err)
	}
	return checkKeys(keys...)
}

// checkSourceLevel keeps chosen placements and history out of a group below feature level 3, which has no key for their sums.
func (g *group) checkSourceLevel(chunk *wire.MoveChunk) error {
	isChosen := func(head []byte) bool { return store.ParseHeadSummary(head).Placement != body.PlacedByHash }
	if !g.service.options.Maps.Get().HasFeatureLevel(release.FeatureLevel3) && (len(chunk.Histories) > 0 || slices.ContainsFunc(chunk.Heads, isChosen)) {
		return rpc.Errorf(rpc.CodeUnavailable, "the chunk needs feature level %d, which the leader of group %d has not received", release.FeatureLevel3, g.id)
	}
	return nil
}

// checkSourceTime keeps the wrong time of one group from expiring the keys of the other.
func (g *group) checkSourceTime(timeMs int64) error {
	clock, err := g.readClock()
	if err != nil {
		return err
	}
	ownMs := max(clock.NowMs, g.machine.GetSummary().TimeMs)
	if limitMs, ok := g.service.clocks.CheckMoveTime(timeMs, ownMs, g.service.options.ReadLocalClocks().Now); !ok {
		return rpc.Errorf(rpc.CodeInvalid, "the source's time differs from that of group %d by %d ms; the limit is %d", g.id, timeMs-ownMs, limitMs)
	}
	return nil
}

// ExportMove serves wire.ExportMove. It fails with rpc.CodeInvalid once the move is decided.
func (s *Service) ExportMove(request *wire.ExportMoveRequest, reply func(*wire.MoveChunk, error)) {
	g, status, err := s.getLedGroup(request.GroupId)
	if err != nil {
		reply(nil, err)
		return
	}
	g.maintainer.recordMoveActivity()
	serveAfterBarrier(g, s.listWorkers, func(read *state.Snapshot) (*wire.MoveChunk, error) {
		clock, err := g.readClock()
		if err != nil {
			return nil, err
		}
		if read.AcceptedClock.GetIsContradicted() { // The target may have taken the voters' time without doubt.
			return nil, rpc.Errorf(rpc.CodeUnavailable, "the gateways' clocks contradict the time of group %d; see `certkv status`", g.id)
		}
		chunk, err := read.ExportChunk(request, status.LeaderNode, clock)
		if err == nil {
			g.committer.moveThrottle.recordExport(read.Ownership.Move.Span, chunk, s.options.Runtime.Now())
		}
		return chunk, err
	}, func(chunk *wire.MoveChunk, err error) {
		if pause := g.computeExportPause(chunk); pause > 0 {
			time.AfterFunc(pause, func() { reply(chunk, err) })
		} else {
			reply(chunk, err)
		}
	})
}

// computeExportPause returns by how much the budget delays chunk. A move is urgent, because it has a timeout and its change
// log grows meanwhile. That log is copied at full speed, because writes wait for it.
func (g *group) computeExportPause(chunk *wire.MoveChunk) time.Duration {
	if chunk == nil || !HasMoreHeads(chunk) {
		return 0
	}
	return g.computeMovePause(len(chunk.Keys) + len(chunk.HistoryRecords))
}

func (g *group) computeMovePause(keyCount int) time.Duration {
	return g.computePause(budget.Urgent, keyCount, moveDurationPerKey, movedKeysPerWrite)
}

// GetMove returns the newest move of a group that this node leads, or nil.
func (s *Service) GetMove(groupID uint32) (*wire.MoveProgress, error) {
	g, _, err := s.getLedGroup(groupID)
	if err != nil {
		return nil, err
	}
	return g.machine.GetSummary().Ownership.Move, nil
}

// HasMoreHeads reports whether the export that follows chunk continues with the span's heads or their history.
func HasMoreHeads(chunk *wire.MoveChunk) bool {
	return !chunk.IsCaughtUp && state.IsInInitialCopy(chunk.NextCursor)
}
