package control

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// drawPlacementDelta changes half of the placement groups of current, or all of them if prefixLength differs.
func drawPlacementDelta(random *rand.Rand, current *clustermap.Map, prefixLength uint8) *wire.MapDelta {
	delta := &wire.MapDelta{BaseEpoch: current.Epoch, Epoch: current.Epoch + 1, PrefixLength: uint32(prefixLength)}
	for value := range uint32(1) << prefixLength {
		if prefixLength == current.PrefixLength && random.IntN(2) == 0 {
			continue
		}
		group := &wire.PlacementGroup{Prefix: body.Prefix{Value: value, Length: prefixLength}.Encode(), ModifiedEpoch: delta.Epoch}
		if random.IntN(50) > 0 {
			group.Members, group.PreviousMembers = []uint32{random.Uint32N(100), random.Uint32N(100)}, []uint32{random.Uint32N(100)}
		}
		delta.PlacementGroups = append(delta.PlacementGroups, group)
	}
	return delta
}

func TestStorageNodeReceivesOnlyThePlacementGroupsThatConcernIt(t *testing.T) {
	random, peer := rand.New(rand.NewPCG(1, 2)), &credentials.Identity{Role: credentials.RoleStorage, NodeID: 7}
	server, follower := &controlNode{Base: &node.Base{Maps: clustermap.NewHolder()}}, clustermap.NewHolder()
	for round := range 60 {
		for range 1 + random.IntN(2) {
			require.NoError(t, server.Maps.Apply(drawPlacementDelta(random, server.Maps.Get(), uint8(8+round/30))))
		}
		known, expected := follower.Get(), server.Maps.Get()
		encoded, err := server.encodeDelta(peer, &wire.WatchMapRequest{KnownEpoch: known.Epoch, Filter: known.BuildFilter(peer.NodeID)})
		require.NoError(t, err)
		delta := &wire.MapDelta{}
		require.NoError(t, delta.UnmarshalVT(encoded))
		if known.PrefixLength == expected.PrefixLength {
			require.Less(t, len(delta.PlacementGroups), len(expected.PlacementGroups)/5)
		}
		require.NoError(t, follower.ApplyTo(known, delta))
		require.Equal(t, expected.Epoch, follower.Get().Epoch)
		for index, group := range follower.Get().PlacementGroups {
			isConcerned := func(record *wire.PlacementGroup) bool {
				return len(record.Members) == 0 || clustermap.IsHolder(record, peer.NodeID)
			}
			if isConcerned(group) || isConcerned(expected.PlacementGroups[index]) {
				require.True(t, group.EqualVT(expected.PlacementGroups[index]), "round=%d index=%d", round, index)
			}
		}
		require.NoError(t, follower.ApplyTo(known, &wire.MapDelta{BaseEpoch: known.Epoch, Epoch: expected.Epoch + 1}))
		require.Equal(t, expected.Epoch, follower.Get().Epoch, "a delta for a replaced map was applied")
	}
}
