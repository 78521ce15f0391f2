package rangemove

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index"
	"github.com/corvane/certkv/internal/control/index/indextest"
)

const (
	thirdGroup  = 4
	fourthGroup = 5
)

var lowerSpan, upperSpan = &wire.Span{Start: makeKey(0), End: makeKey(10)}, &wire.Span{Start: makeKey(10), End: makeKey(20)}

// startRoundEnvironment has the keys of lowerSpan in firstGroup, and those of upperSpan in thirdGroup.
func startRoundEnvironment(t *testing.T, featureLevel uint32) *environment {
	e := startEnvironment(t, thirdGroup, fourthGroup)
	e.preloadKeys(t, 20)
	e.publishSettings(&wire.Settings{FeatureLevel: featureLevel})
	require.NoError(t, repeatWhileCanceled(func() error { return e.newMover(Policy{}).MoveSpan(e.ctx, upperSpan, thirdGroup) }))
	return e
}

// listSwaps returns goals that move each span to the other group of its pair.
func (e *environment) listSwaps() []Goal {
	current := e.Maps.Get()
	return []Goal{
		{Span: lowerSpan, GroupID: firstGroup + secondGroup - current.FindIndexGroup(lowerSpan.Start)},
		{Span: upperSpan, GroupID: thirdGroup + fourthGroup - current.FindIndexGroup(upperSpan.Start)},
	}
}

func (e *environment) requireKeysInRoutedGroups(t *testing.T) {
	expectedCounts := map[uint32]uint64{e.Maps.Get().FindIndexGroup(lowerSpan.Start): 10, e.Maps.Get().FindIndexGroup(upperSpan.Start): 10}
	for _, groupID := range e.groupIDs {
		stats, err := indextest.Call(e.ctx, e.Cluster, (*index.Service).GetGroupStats, &wire.GetGroupStatsRequest{GroupId: groupID})
		require.NoError(t, err)
		require.Equal(t, expectedCounts[groupID], stats.KeyCount, "group_id=%d", groupID)
	}
}

func decodeRecord(t *testing.T, state []byte) *wire.MoveRecord {
	record := &wire.MoveRecord{}
	require.NoError(t, record.UnmarshalVT(state))
	return record
}

func TestMovesCopyTogetherAndAreReleasedInTurn(t *testing.T) {
	e := startRoundEnvironment(t, release.FeatureLevel3)
	var importing sync.WaitGroup
	var mutex sync.Mutex
	var hasImported map[uint64]bool
	var unrouted *wire.StepMoveRequest
	e.afterCall = func(request any) error {
		step, _ := request.(*wire.StepMoveRequest)
		mutex.Lock()
		isFirstChunk := step.GetChunk() != nil && len(hasImported) < 2 && !hasImported[step.Number]
		switch {
		case isFirstChunk:
			hasImported[step.Number] = true
		case step.GetPhase() == wire.MovePhase_MOVE_PHASE_CANCELED && step.Number == unrouted.GetNumber():
			unrouted = nil
		case step.GetPhase() == wire.MovePhase_MOVE_PHASE_FROZEN:
			if unrouted != nil && e.Maps.Get().FindIndexGroup(unrouted.Span.Start) == unrouted.GroupId {
				t.Errorf("move %d was frozen before move %d was routed", step.Number, unrouted.Number)
			}
			unrouted = step
		}
		mutex.Unlock()
		if isFirstChunk { // Moves that ran in turn would wait forever.
			importing.Done()
			importing.Wait()
		}
		return nil
	}
	for range 3 {
		hasImported, unrouted = map[uint64]bool{}, nil
		importing.Add(2)
		goals := e.listSwaps()
		require.NoError(t, repeatWhileCanceled(func() error { return e.newMover(Policy{}).MoveSpans(e.ctx, goals...) }))
		require.NotEqual(t, goals[0].GroupID, e.listSwaps()[0].GroupID)
		require.NotEqual(t, goals[1].GroupID, e.listSwaps()[1].GroupID)
		e.requireKeysInRoutedGroups(t)
	}
}

func TestMovesRunInTurnBelowFeatureLevel3OrWithACommonGroup(t *testing.T) {
	t.Parallel()
	for level, upperTarget := range map[uint32]uint32{release.FeatureLevel2: fourthGroup, release.FeatureLevel3: secondGroup} {
		t.Run("", func(t *testing.T) {
			e := startRoundEnvironment(t, level)
			e.afterCall = func(request any) error {
				if state, isSave := request.([]byte); isSave {
					require.Empty(t, decodeRecord(t, state).ConcurrentMoves)
				}
				return nil
			}
			goals := []Goal{{Span: lowerSpan, GroupID: secondGroup}, {Span: upperSpan, GroupID: upperTarget}}
			require.NoError(t, repeatWhileCanceled(func() error { return e.newMover(Policy{}).MoveSpans(e.ctx, goals...) }))
			require.True(t, e.isOwner(t, secondGroup, lowerSpan.Start) && e.isOwner(t, upperTarget, upperSpan.Start))
		})
	}
}

func TestRoundEndsAfterACrashAtAnyCall(t *testing.T) {
	t.Parallel()
	for name, isRepaired := range map[string]bool{"new driver": false, "route repair": true} {
		t.Run(name, func(t *testing.T) {
			e := startRoundEnvironment(t, release.FeatureLevel3)
			for crashAt, hasCrashed := int64(1), true; hasCrashed; crashAt += 2 {
				ctx, crash := context.WithCancel(e.ctx)
				var callCount atomic.Int64
				e.afterCall = func(any) error {
					if callCount.Add(1) == crashAt {
						crash()
					}
					return ctx.Err()
				}
				hasCrashed = errors.Is(e.newMover(Policy{}).MoveSpans(ctx, e.listSwaps()...), context.Canceled)
				crash()
				e.afterCall = nil
				if isRepaired {
					pending, err := (&wire.MoveRecord{Number: decodeRecord(t, e.state).Number + 1, IsWithoutLoss: true}).MarshalVT()
					require.NoError(t, errors.Join(err, e.SaveMoveState(e.ctx, e.revision, pending, nil)))
				}
				require.NoError(t, e.newMover(Policy{}).ResumeMove(e.ctx), "crash at call %d", crashAt)
				e.requireKeysInRoutedGroups(t)
				require.True(t, hasCrashed || crashAt > 20)
			}
		})
	}
}

func TestPlannerPairsAllUnevenGroups(t *testing.T) {
	e := startRoundEnvironment(t, release.FeatureLevel3)
	mover := e.newMover(Policy{MinKeyDifference: 4})
	goals, _, err := mover.planRound(e.ctx, mover.collectStats(e.ctx))
	require.NoError(t, err)
	require.Len(t, goals, 2)
	require.ElementsMatch(t, []uint32{secondGroup, fourthGroup}, []uint32{goals[0].GroupID, goals[1].GroupID})
}

// importingGroups reports a load of firstGroup that no move sheds.
type importingGroups struct{ *environment }

func (g importingGroups) GetGroupStats(ctx context.Context, request *wire.GetGroupStatsRequest) (*wire.GetGroupStatsResponse, error) {
	stats, err := g.environment.GetGroupStats(ctx, request)
	if err == nil && request.GroupId == firstGroup {
		stats.WritesPerSecond = 30_000
	}
	return stats, err
}

func (g importingGroups) SuggestSpan(ctx context.Context, request *wire.SuggestSpanRequest) (*wire.SuggestSpanResponse, error) {
	if request.LoadShare == 0 {
		return g.environment.SuggestSpan(ctx, request)
	}
	return &wire.SuggestSpanResponse{Span: &wire.Span{Start: makeKey(99), End: makeKey(100)}, KeyCount: 1, LoadShare: 0.5}, nil
}

func TestImportSpreadsAlthoughMovesByLoadHaveNoEffect(t *testing.T) {
	e := startEnvironment(t)
	e.preloadKeys(t, 100)
	mover := e.newMover(Policy{Interval: time.Hour, MinKeyDifference: 10})
	mover.options.Groups = importingGroups{e}
	for roundCount := 0; e.getKeyCounts(t) != [2]uint64{50, 50}; roundCount++ {
		require.Less(t, roundCount, 20)
		if _, err := mover.rebalance(e.ctx); !errors.Is(err, ErrCanceled) {
			require.NoError(t, err)
		}
	}
}
