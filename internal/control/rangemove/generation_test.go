package rangemove

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// A salvage from outdated copies gives a group that is both suspended and below its required floor.
func TestNeitherASuspensionNorARepairErasesARollback(t *testing.T) {
	e := startEnvironment(t)
	e.preloadKeys(t, 1)
	require.NoError(t, e.Hosts[2].RemoveReplica(firstGroup))
	for _, host := range e.Hosts[:2] {
		require.NoError(t, host.Replica(firstGroup).DeclareLost([]uint32{3}))
	}
	require.False(t, e.isOwner(t, firstGroup, makeKey(0)))
	next := *e.Maps.Get()
	next.Epoch++
	next.EpochFloor, next.Groups = next.Epoch, map[uint32]*wire.Group{firstGroup: {HistoryStartEpoch: 1}}
	e.Maps.Publish(&next)

	mover := e.newMover(Policy{})
	_, err := mover.rebalance(e.ctx)
	require.ErrorContains(t, err, "accept-rollback")
	require.NoError(t, e.startGeneration(e.ctx)) // as the restore of a backup does
	require.ErrorIs(t, mover.ResumeMove(e.ctx), errRepairIncomplete)
	stats, err := e.GetGroupStats(e.ctx, &wire.GetGroupStatsRequest{GroupId: firstGroup})
	require.NoError(t, err)
	require.True(t, stats.IsRolledBack)
}
