package rangemove

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index"
	"github.com/corvane/certkv/internal/control/index/indextest"
)

const firstRepairNumber = 1 << wire.RecoveryGenerationNumberShift

func (e *environment) RepairGroup(ctx context.Context, request *wire.RepairGroupRequest) (*wire.RepairGroupResponse, error) {
	return callGroup(ctx, e, (*index.Service).RepairGroup, request)
}

func (e *environment) startGeneration(ctx context.Context) error {
	state, err := (&wire.MoveRecord{Number: firstRepairNumber}).MarshalVT()
	revision, _, loadErr := e.LoadMoveState(ctx)
	next := *e.Maps.Get()
	next.Epoch += 1 << wire.RecoveryGenerationEpochShift
	next.Settings = &wire.Settings{IsCollectionPaused: true, FeatureLevel: next.Settings.GetFeatureLevel()}
	defer e.Maps.Publish(&next)
	return errors.Join(err, loadErr, e.SaveMoveState(ctx, revision, state, nil))
}

// loseRootEntries returns the root group to the first routes, and starts a generation.
func (e *environment) loseRootEntries(t *testing.T) {
	require.NoError(t, e.SaveMoveState(e.ctx, e.revision, nil, []*wire.Route{{GroupId: firstGroup}}))
	require.NoError(t, e.startGeneration(e.ctx))
}

func (e *environment) isOwner(t *testing.T, groupID uint32, key []byte) bool {
	response, err := callGroup(e.ctx, e, (*index.Service).Lookup, &wire.LookupRequest{GroupId: groupID, Keys: [][]byte{key}})
	require.NoError(t, err)
	return len(response.UnownedIndexes) == 0
}

func TestRoutesAreRepairedAfterTheRootLosesAMoveAtAnyStep(t *testing.T) {
	t.Parallel()
	for completedCount := range 12 {
		t.Run(fmt.Sprint(completedCount), func(t *testing.T) {
			e := startEnvironment(t)
			e.preloadKeys(t, 20)
			ctx, cancel := context.WithCancel(e.ctx)
			defer cancel()
			callCount := 0
			e.afterCall = func(any) error {
				if callCount++; callCount > completedCount {
					cancel()
					return errors.New("the root leader has stopped")
				}
				return nil
			}
			span := &wire.Span{Start: makeKey(5), End: makeKey(15)}
			_ = e.newMover(Policy{}).MoveSpan(ctx, span, secondGroup) // Only the last counts let it finish.
			e.afterCall = nil
			e.loseRootEntries(t)

			mover := e.newMover(Policy{})
			require.NoError(t, mover.ResumeMove(e.ctx))
			require.NotEqual(t, e.isOwner(t, firstGroup, makeKey(5)), e.isOwner(t, secondGroup, makeKey(5)))
			for number := range 20 {
				require.NoError(t, e.overwriteKey(makeKey(number)))
			}
			require.NoError(t, repeatWhileCanceled(func() error { return mover.MoveSpan(e.ctx, span, secondGroup) }))
			require.Equal(t, [2]uint64{10, 10}, e.getKeyCounts(t))
		})
	}
}

func TestGroupServesNoKeyBetweenALossAndTheRepair(t *testing.T) {
	e := startEnvironment(t)
	e.preloadKeys(t, 1)
	require.NoError(t, e.Hosts[2].RemoveReplica(firstGroup))
	for _, host := range e.Hosts[:2] {
		require.NoError(t, host.Replica(firstGroup).DeclareLost([]uint32{3}))
	}
	require.False(t, e.isOwner(t, firstGroup, makeKey(0)))

	e.startMover(t, Policy{Interval: resumeDelay})
	_, err := e.getHead(makeKey(0))
	require.NoError(t, err)
	result, err := e.commitWrite(e.NewPut(makeKey(0), nil))
	require.NoError(t, err)
	require.Greater(t, result.Version, uint64(firstRepairNumber))
}

func TestRepairForARestoreRecordsTheLossOfASuspendedGroup(t *testing.T) {
	e := startEnvironment(t)
	e.preloadKeys(t, 1)
	state, err := (&wire.MoveRecord{Number: 1, IsWithoutLoss: true}).MarshalVT()
	require.NoError(t, errors.Join(err, e.SaveMoveState(e.ctx, e.revision, state, nil), e.Hosts[2].RemoveReplica(firstGroup)))
	for _, host := range e.Hosts[:2] {
		require.NoError(t, host.Replica(firstGroup).DeclareLost([]uint32{3}))
	}
	require.False(t, e.isOwner(t, firstGroup, makeKey(0)))

	mover := e.newMover(Policy{})
	require.ErrorIs(t, mover.ResumeMove(e.ctx), errRepairIncomplete)
	require.EqualValues(t, 1, wire.GetRecoveryGeneration(e.Maps.Get().Epoch))
	require.NoError(t, mover.ResumeMove(e.ctx))
	require.True(t, e.isOwner(t, firstGroup, makeKey(0)))
}

func TestUnownedSpanWaitsForAnOperator(t *testing.T) {
	e := startEnvironment(t)
	e.preloadKeys(t, 20)
	span := &wire.Span{Start: makeKey(5), End: makeKey(15)}
	// The target has lost every step of this move.
	for _, phase := range []wire.MovePhase{wire.MovePhase_MOVE_PHASE_EXPORTING, wire.MovePhase_MOVE_PHASE_FROZEN, wire.MovePhase_MOVE_PHASE_RELEASED} {
		_, err := e.StepMove(e.ctx, &wire.StepMoveRequest{GroupId: firstGroup, Number: 1, Span: span, Phase: phase})
		require.NoError(t, err)
	}
	e.loseRootEntries(t)
	mover := e.startMover(t, Policy{})
	require.ErrorIs(t, mover.Move(e.ctx, span, secondGroup), errRepairIncomplete)
	require.False(t, e.isOwner(t, firstGroup, makeKey(5)) || e.isOwner(t, secondGroup, makeKey(5)))
	require.NoError(t, e.overwriteKey(makeKey(4)))

	require.ErrorIs(t, mover.AdoptSpan(e.ctx, &wire.Span{End: makeKey(5)}, secondGroup), ErrInvalidMove)
	require.NoError(t, mover.AdoptSpan(e.ctx, &wire.Span{}, secondGroup))
	require.True(t, e.isOwner(t, secondGroup, makeKey(5)))
	require.Equal(t, keyspan.Reroute([]*wire.Route{{GroupId: firstGroup}}, span, secondGroup), e.Maps.Get().Routes)
	require.Equal(t, [2]uint64{10, 0}, e.getKeyCounts(t))
}

func TestNewestClaimOnAKeyWins(t *testing.T) {
	span := &wire.Span{Start: []byte("b"), End: []byte("c")}
	makeClaim := func(number uint64, phase wire.MovePhase, spans ...*wire.Span) *claim {
		return &claim{RepairGroupResponse: &wire.RepairGroupResponse{Spans: spans, Progress: &wire.MoveProgress{Number: number, Phase: phase, Span: span}}}
	}
	const frozen, canceled = wire.MovePhase_MOVE_PHASE_FROZEN, wire.MovePhase_MOVE_PHASE_CANCELED
	const imported, active = wire.MovePhase_MOVE_PHASE_IMPORTED, wire.MovePhase_MOVE_PHASE_ACTIVE
	for name, test := range map[string]struct{ loser, winner *claim }{
		"the source lost the move":               {makeClaim(1, canceled, span), makeClaim(2, active, span)},
		"the source lost the release":            {makeClaim(2, frozen, span), makeClaim(2, active, span)},
		"the target lost the activation":         {makeClaim(3, wire.MovePhase_MOVE_PHASE_PURGED), makeClaim(2, imported)},
		"the target lost the cancellation":       {makeClaim(2, imported), makeClaim(2, canceled, span)},
		"the target lost the move that undid it": {makeClaim(2, active, span), makeClaim(3, active, span)},
	} {
		require.Equal(t, keyspan.Set{{End: span.Start}, {Start: span.End}}, resolveClaims([]*claim{test.loser, test.winner}), name)
		require.Equal(t, keyspan.Set{span}, test.winner.assigned, name)
		require.Empty(t, test.loser.assigned, name)
	}
}

func TestAssignmentRemovesTheHeadsOfEverySpanThatItTakesAway(t *testing.T) {
	e := startEnvironment(t)
	e.preloadKeys(t, 20)
	repair := (&round{Mover: e.newMover(Policy{})}).newDriver(&wire.MoveRecord{})
	claims, err := repair.sealGroups(e.ctx)
	require.NoError(t, err)
	claims[0].assigned = keyspan.Set{{Start: makeKey(2), End: makeKey(4)}, {Start: makeKey(10), End: makeKey(13)}}
	require.NoError(t, repair.deliverAssignments(e.ctx, claims))
	require.Equal(t, [2]uint64{5, 0}, e.getKeyCounts(t))
}

// restoredGroups are uneven enough for a planned move, and answer no suggestion.
type restoredGroups struct {
	Groups
	isSuggesting, isRepairing atomic.Bool
}

func (*restoredGroups) GetGroupStats(_ context.Context, request *wire.GetGroupStatsRequest) (*wire.GetGroupStatsResponse, error) {
	return &wire.GetGroupStatsResponse{KeyCount: map[uint32]uint64{firstGroup: 100}[request.GroupId]}, nil
}

func (g *restoredGroups) SuggestSpan(ctx context.Context, _ *wire.SuggestSpanRequest) (*wire.SuggestSpanResponse, error) {
	g.isSuggesting.Store(true)
	<-ctx.Done()
	return nil, ctx.Err()
}

func (g *restoredGroups) RepairGroup(ctx context.Context, _ *wire.RepairGroupRequest) (*wire.RepairGroupResponse, error) {
	g.isRepairing.Store(true)
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestRepairDoesNotWaitForASuggestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, groups := &environment{Cluster: &indextest.Cluster{Maps: clustermap.NewHolder()}, ctx: t.Context(), groupIDs: []uint32{firstGroup, secondGroup}}, &restoredGroups{}
		e.Maps.Publish(&clustermap.Map{Epoch: 1, Routes: []*wire.Route{{GroupId: firstGroup}}})
		mover := e.newMover(Policy{})
		mover.options.Groups = groups
		go mover.Run(e.ctx)
		time.Sleep(mover.options.Policy.Interval + time.Second)
		require.True(t, groups.isSuggesting.Load())

		require.NoError(t, e.startGeneration(e.ctx))
		time.Sleep(time.Second)
		require.True(t, groups.isRepairing.Load())
	})
}
