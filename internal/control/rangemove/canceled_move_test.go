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
		response.Progress = nil
	}
	return response, err
}

func TestSalvagedSourceKeepsTheSpanOfACanceledMove(t *testing.T) {
	e := startEnvironment(t)
	e.preloadKeys(t, 5)
	e.publishSettings(&wire.Settings{FeatureLevel: release.FeatureLevel2})
	mover := e.newMover(Policy{})
	mover.options.Groups = &salvagedSourceGroups{environment: e}
	require.ErrorIs(t, repeatWhileCanceled(func() error { return mover.MoveSpan(e.ctx, keyspan.ForTenant(tenantID), secondGroup) }), errTargetDown)
	require.NoError(t, e.overwriteKey(makeKey(0)))
	expected, err := e.getHead(makeKey(0))
	require.NoError(t, err)

	interrupted, err := mover.loadDriver(e.ctx)
	require.NoError(t, errors.Join(err, e.startGeneration(e.ctx)))
	pending, err := (&wire.MoveRecord{Number: firstRepairNumber, InterruptedMove: interrupted.record}).MarshalVT()
	require.NoError(t, errors.Join(err, e.SaveMoveState(e.ctx, e.revision, pending, nil)))
	require.NoError(t, mover.ResumeMove(e.ctx))
	head, err := e.getHead(makeKey(0))
	require.NoError(t, err)
	require.Equal(t, expected.Version, head.Version)
}
