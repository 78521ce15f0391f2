package rangemove

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestFullRouteTableRefusesALongerBoundary(t *testing.T) {
	routes := []*wire.Route{
		{GroupId: firstGroup}, {Start: []byte("bb"), GroupId: secondGroup},
		{Start: append([]byte("d"), make([]byte, maxRouteTableBytes)...), GroupId: firstGroup},
	}
	require.ErrorIs(t, checkRouteTable(routes, findNextMove(routes, &wire.Span{End: []byte("ccc")}, firstGroup)), ErrInvalidMove)
	require.NoError(t, checkRouteTable(routes, findNextMove(routes, &wire.Span{End: []byte("c")}, firstGroup)))
}

func TestBoundaryThatExceedsAnyKeyIsRefused(t *testing.T) {
	e := startEnvironment(t)
	span := &wire.Span{Start: make([]byte, maxBoundaryBytes+1)}
	require.ErrorIs(t, e.startMover(t, Policy{}).Move(e.ctx, span, secondGroup), ErrInvalidMove)
}

func TestUnusedGroupInAnotherCellGetsKeysOfTheOnlyTenant(t *testing.T) {
	e := startEnvironment(t)
	e.preloadKeys(t, 20)
	next := *e.Maps.Get()
	next.Epoch, next.Settings = next.Epoch+1, &wire.Settings{FeatureLevel: release.FeatureLevel2}
	next.Nodes = map[uint32]*wire.Node{1: {CellId: 1}, 2: {CellId: 2}}
	next.Groups = map[uint32]*wire.Group{firstGroup: {PreferredLeader: 1}, secondGroup: {PreferredLeader: 2}}
	e.Maps.Publish(&next)

	require.NoError(t, repeatWhileCanceled(func() error {
		_, err := e.newMover(Policy{}).rebalance(e.ctx)
		return err
	}))
	require.Equal(t, [2]uint64{10, 10}, e.getKeyCounts(t))
}
