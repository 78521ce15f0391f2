package rangemove

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
)

var errTargetDown = errors.New("the target is down")

// salvagedSourceGroups has a target that gets no step after its import, and a source without a move number.
type salvagedSourceGroups struct {
	*environment
	hasImported bool
}

func (g *salvagedSourceGroups) StepMove(ctx context.Context, request *wire.StepMoveRequest) (*wire.StepMoveResponse, error) {
	if g.hasImported && request.GroupId == secondGroup {
		return nil, errTargetDown
	}
	response, err := g.environment.StepMove(ctx, request)
	if response.GetProgress().GetPhase() == wire.MovePhase_MOVE_PHASE_IMPORTED {
		g.hasImported = true
		return nil, errTargetDown
	}
	return response, err
}

func (g *salvagedSourceGroups) RepairGroup(ctx context.Context, request *wire.RepairGroupRequest) (*wire.RepairGroupResponse, error) {
	response, err := g.environment.RepairGroup(ctx, request)
	if err == nil && request.GroupId == firstGroup && request.Assignment == nil {
		response = response.CloneVT()
		response.Progress = &wire.MoveProgress{Phase: wire.MovePhase_MOVE_PHASE_CANCELED}
	}
	return response, err
}

// salvageAfterCanceledMove overwrites key 0 after the cancellation, and returns its versions before and after that.
func salvageAfterCanceledMove(t *testing.T, isCancellationRecorded bool) (e *environment, mover *Mover, oldVersion, newVersion uint64) {
	e = startEnvironment(t)
	e.preloadKeys(t, 5)
	e.publishSettings(&wire.Settings{FeatureLevel: release.FeatureLevel2})
	mover, oldVersion = e.newMover(Policy{}), e.getVersion(t, makeKey(0))
	mover.options.Groups = &salvagedSourceGroups{environment: e}
	require.ErrorIs(t, repeatWhileCanceled(func() error { return mover.MoveSpan(e.ctx, keyspan.ForTenant(tenantID), secondGroup) }), errTargetDown)
	require.NoError(t, e.overwriteKey(makeKey(0)))
	newVersion = e.getVersion(t, makeKey(0))

	interrupted, err := mover.loadDriver(e.ctx)
	require.NoError(t, errors.Join(err, e.startGeneration(e.ctx)))
	interrupted.record.IsCanceled = interrupted.record.IsCanceled && isCancellationRecorded
	pending, err := (&wire.MoveRecord{Number: firstRepairNumber, InterruptedMove: interrupted.record}).MarshalVT()
	require.NoError(t, errors.Join(err, e.SaveMoveState(e.ctx, e.revision, pending, nil)))
	return e, mover, oldVersion, newVersion
}

func TestSalvagedSourceKeepsTheSpanOfACanceledMove(t *testing.T) {
	e, mover, _, newVersion := salvageAfterCanceledMove(t, true)
	require.NoError(t, mover.ResumeMove(e.ctx))
	require.Equal(t, newVersion, e.getVersion(t, makeKey(0)))
}

func TestOperatorDecidesAMoveWhoseOutcomeASalvageHasLost(t *testing.T) {
	for _, groupID := range []uint32{firstGroup, secondGroup} {
		t.Run(fmt.Sprint(groupID), func(t *testing.T) {
			e, mover, oldVersion, newVersion := salvageAfterCanceledMove(t, false)
			for range 2 {
				require.ErrorContains(t, mover.ResumeMove(e.ctx), "one of the two must adopt")
			}
			require.False(t, e.isOwner(t, secondGroup, makeKey(0)))
			part := &wire.Span{Start: makeKey(0), End: makeKey(1)}
			require.ErrorIs(t, mover.adoptSpan(e.ctx, &moveRequest{span: part, groupID: groupID}), errRepairIncomplete)

			require.NoError(t, mover.adoptSpan(e.ctx, &moveRequest{span: keyspan.ForTenant(tenantID), groupID: groupID}))
			require.True(t, e.isOwner(t, groupID, makeKey(0)))
			require.Equal(t, map[uint32]uint64{firstGroup: newVersion, secondGroup: oldVersion}[groupID], e.getVersion(t, makeKey(0)))
		})
	}
}
