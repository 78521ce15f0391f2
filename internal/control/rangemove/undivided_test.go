package rangemove

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index"
	"github.com/corvane/certkv/internal/control/index/indextest"
)

func (e *environment) rebalanceUntilIdle(t *testing.T, mover *Mover) {
	for delay := time.Duration(0); delay == 0; {
		require.NoError(t, repeatWhileCanceled(func() (err error) {
			delay, err = mover.rebalance(e.ctx)
			return err
		}))
	}
}

func TestTenantWithAtomicWritesIsGatheredAndMovesOnlyAsAWhole(t *testing.T) {
	e := startEnvironment(t)
	e.preloadKeys(t, 100)
	require.NoError(t, e.moveSpan(&wire.Span{Start: makeKey(10), End: makeKey(20)}))
	require.NoError(t, e.moveSpan(&wire.Span{Start: makeKey(50)}))

	mover := e.newMover(Policy{MinKeyDifference: 10})
	mover.options.HasAtomicWrites = func(id uint64) bool { return id == tenantID }
	e.rebalanceUntilIdle(t, mover)
	require.Equal(t, []uint32{firstGroup}, e.Maps.Get().ListTenantGroups(tenantID))
	require.Equal(t, [2]uint64{100, 0}, e.getKeyCounts(t))

	require.ErrorIs(t, mover.MoveSpan(e.ctx, &wire.Span{Start: makeKey(10)}, secondGroup), ErrInvalidMove)
	require.ErrorIs(t, mover.MoveSpan(e.ctx, &wire.Span{End: makeKey(10)}, secondGroup), ErrInvalidMove)
	require.NoError(t, repeatWhileCanceled(func() error { return mover.MoveSpan(e.ctx, keyspan.ForTenant(tenantID), secondGroup) }))
	require.Equal(t, [2]uint64{0, 100}, e.getKeyCounts(t))
}

func TestPlannerMovesTheKeysAfterALargeTenantWithAtomicWrites(t *testing.T) {
	e := startEnvironment(t)
	e.preloadKeys(t, 100)
	request := &wire.CommitRequest{GroupId: firstGroup}
	for number := range byte(40) {
		request.Writes = append(request.Writes, e.NewPut(wire.AppendIndexKey(nil, tenantID+1, []byte{number}), nil))
	}
	_, err := indextest.Call(e.ctx, e.Cluster, (*index.Service).Commit, request)
	require.NoError(t, err)

	mover := e.newMover(Policy{MinKeyDifference: 10})
	mover.options.HasAtomicWrites = func(id uint64) bool { return id == tenantID }
	mover.options.HasTenant = func(uint64) bool { return true }
	e.rebalanceUntilIdle(t, mover)
	require.Equal(t, [2]uint64{100, 40}, e.getKeyCounts(t))
}
