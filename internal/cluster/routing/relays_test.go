package routing

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// startRelayGroup returns a router whose map has a group with the voters 1 to 3, of which answeringIDs answer.
func startRelayGroup(t *testing.T, answeringIDs ...uint32) *Router {
	router := startRouter(t, func(server *rpc.Server, nodeID uint32) {
		wire.WatchMap.Handle(server, func(context.Context, *rpc.Incoming, *wire.WatchMapRequest) (*wire.WatchMapResponse, error) {
			if !slices.Contains(answeringIDs, nodeID) {
				return nil, rpc.Errorf(rpc.CodeUnavailable, "node %d is cut off", nodeID)
			}
			return &wire.WatchMapResponse{}, nil
		})
	})
	destination := router.Maps.Get().Nodes[1].CloneVT()
	destination.State = wire.NodeState_NODE_STATE_SUSPECT
	require.NoError(t, router.Maps.Apply(&wire.MapDelta{
		BaseEpoch: 1, Epoch: 2, Settings: &wire.Settings{FeatureLevel: release.FeatureLevel2},
		Nodes: []*wire.Node{destination}, Groups: []*wire.Group{{Id: 2, Voters: []uint64{1, 2, 3}}},
	}))
	return router
}

func TestRelaysAreAMajorityOfTheDestinationsGroup(t *testing.T) {
	router := startRelayGroup(t, 2, 3)
	current := router.Maps.Get()
	var relays []rpc.Target
	require.Eventually(t, func() bool {
		relays = router.ListRelays(t.Context(), current.GetTarget(1))
		return len(relays) > 0
	}, testTimeout, time.Millisecond)
	require.ElementsMatch(t, []rpc.Target{current.GetTarget(2), current.GetTarget(3)}, relays)
	require.Empty(t, router.ListRelays(t.Context(), rpc.Target{NodeID: 1, Address: "127.0.0.1:1"}), "for an outdated address")

	router = startRelayGroup(t, 2)
	require.Empty(t, router.ListRelays(t.Context(), router.Maps.Get().GetTarget(1)), "with a minority")
}
