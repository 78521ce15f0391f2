package rangemove

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// interruptAfterRelease returns the record of a move whose span neither group serves, and the source's progress.
func (e *environment) interruptAfterRelease(t *testing.T) (*wire.MoveRecord, *wire.MoveProgress) {
	e.preloadKeys(t, 5)
	e.publishSettings(&wire.Settings{FeatureLevel: release.FeatureLevel2})
	errStopped := errors.New("the root leader has stopped")
	e.afterCall = func(request any) error {
		if step, _ := request.(*wire.StepMoveRequest); step.GetPhase() == wire.MovePhase_MOVE_PHASE_RELEASED {
			return errStopped
		}
		return nil
	}
	require.ErrorIs(t, e.moveSpan(keyspan.ForTenant(tenantID)), errStopped)
	e.afterCall = nil
	require.False(t, e.isOwner(t, firstGroup, makeKey(0)) || e.isOwner(t, secondGroup, makeKey(0)))
	recorded, loadErr := e.newMover(Policy{}).loadDriver(e.ctx)
	source, err := e.RepairGroup(e.ctx, &wire.RepairGroupRequest{GroupId: firstGroup})
	require.NoError(t, errors.Join(loadErr, err))
	return recorded.record, source.Progress
}

func TestSourceActivatesTheTargetWithoutTheRootGroup(t *testing.T) {
	e := startEnvironment(t)
	_, progress := e.interruptAfterRelease(t)
	request := &wire.FinishHandoverRequest{GroupId: firstGroup, RoutesEpoch: e.Maps.Get().RoutesEpoch + 1}
	response, err := FinishHandover(e.ctx, e, request, progress)
	require.NoError(t, err)
	require.Nil(t, response.RouteChange, "the release does not apply to other routes")

	request.RoutesEpoch--
	response, err = FinishHandover(e.ctx, e, request, progress)
	require.NoError(t, err)
	require.EqualValues(t, secondGroup, response.RouteChange.GetTargetGroupId())
	require.True(t, e.isOwner(t, secondGroup, makeKey(0)))
}

func TestIncompleteRepairRoutesTheSpanOfTheMoveThatItInterrupted(t *testing.T) {
	e := startEnvironment(t)
	move, _ := e.interruptAfterRelease(t)
	pending, err := (&wire.MoveRecord{Number: move.Number + 1, IsWithoutLoss: true, InterruptedMove: move}).MarshalVT()
	require.NoError(t, errors.Join(err, e.SaveMoveState(e.ctx, e.revision, pending, nil)))
	e.afterCall = func(request any) error {
		if _, isRepair := request.(*wire.RepairGroupRequest); isRepair {
			return errors.New("a group has no leader")
		}
		return nil
	}
	require.ErrorIs(t, e.newMover(Policy{}).ResumeMove(e.ctx), errRepairIncomplete)
	require.EqualValues(t, secondGroup, e.Maps.Get().FindIndexGroup(makeKey(0)))
	require.NoError(t, e.overwriteKey(makeKey(0)))
}

func TestMoveGivesWayToTheRepairOfARestoredGroup(t *testing.T) {
	e := startEnvironment(t)
	move := (&round{Mover: e.newMover(Policy{})}).newDriver(&wire.MoveRecord{Number: 1, Span: &wire.Span{}, SourceGroupId: firstGroup, TargetGroupId: secondGroup})
	require.NoError(t, e.startGeneration(e.ctx))
	restored := *e.Maps.Get()
	restored.Epoch, restored.Groups = restored.Epoch+1, map[uint32]*wire.Group{firstGroup: {RequiredGeneration: 1}}
	e.Maps.Publish(&restored)

	ctx, cancel := context.WithTimeout(e.ctx, testTimeout/2)
	defer cancel()
	require.ErrorContains(t, move.finishMove(ctx), "the move record has revision")
}
