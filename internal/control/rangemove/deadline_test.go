package rangemove

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// raiseRoutesEpoch does what the root group does whenever it saves routes.
func (e *environment) raiseRoutesEpoch() (previousEpoch uint64) {
	next := *e.Maps.Get()
	previousEpoch = next.RoutesEpoch
	next.Epoch, next.RoutesEpoch = next.Epoch+1, next.Epoch+1
	e.Maps.Publish(&next)
	return previousEpoch
}

func TestMovesAndRepairsEndTheDeadlinesOfEarlierRoutes(t *testing.T) {
	e := startEnvironment(t)
	e.publishSettings(&wire.Settings{FeatureLevel: release.FeatureLevel2})
	requireOnlyCurrentRoutes := func(staleEpoch uint64) {
		write := e.NewPut(makeKey(0), nil)
		write.DeadlineRoutesEpoch = staleEpoch
		result, err := e.commitWrite(write)
		require.NoError(t, err)
		require.Equal(t, wire.WriteStatus_WRITE_STATUS_STALE_ROUTES, result.Status)
		write.DeadlineRoutesEpoch = e.Maps.Get().RoutesEpoch
		result, err = e.commitWrite(write)
		require.NoError(t, err)
		require.Equal(t, wire.WriteStatus_WRITE_STATUS_COMMITTED, result.Status)
	}
	span := keyspan.ForTenant(tenantID)
	e.raiseRoutesEpoch()
	require.NoError(t, e.moveSpan(span))
	staleEpoch := e.raiseRoutesEpoch()
	require.NoError(t, repeatWhileCanceled(func() error { return e.newMover(Policy{}).MoveSpan(e.ctx, span, firstGroup) }))
	requireOnlyCurrentRoutes(staleEpoch)

	// A salvaged group is suspended, and may have lost the record of any import.
	e.commitEntry(t, firstGroup, &wire.IndexEntry{IsSuspension: true})
	require.NoError(t, e.startGeneration(e.ctx))
	staleEpoch = e.raiseRoutesEpoch()
	require.NoError(t, e.newMover(Policy{}).ResumeMove(e.ctx))
	requireOnlyCurrentRoutes(staleEpoch)
}
