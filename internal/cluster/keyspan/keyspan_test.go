package keyspan_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const pointCount = 6

// makeBound returns the empty key for both ends of the key space.
func makeBound(point int) []byte {
	if point%pointCount == 0 {
		return nil
	}
	return []byte{byte(point)}
}

func TestSetsAndRoutesMatchAnArrayOfOwners(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var owners [pointCount]uint32
		routes, firstGroupSpans := []*wire.Route{{}}, keyspan.Set{{}}
		for range rapid.IntRange(1, 10).Draw(t, "move count") {
			start := rapid.IntRange(0, pointCount-1).Draw(t, "start")
			end, groupID := rapid.IntRange(start+1, pointCount).Draw(t, "end"), rapid.Uint32Range(0, 2).Draw(t, "group")
			span := &wire.Span{Start: makeBound(start), End: makeBound(end)}
			ownedCount := 0
			for point := start; point < end; point++ {
				if owners[point] == 0 {
					ownedCount++
				}
				owners[point] = groupID
			}
			require.Equal(t, ownedCount == end-start, firstGroupSpans.Covers(span))
			require.Equal(t, ownedCount > 0, firstGroupSpans.Overlaps(span))
			if routes, firstGroupSpans = keyspan.Reroute(routes, span, groupID), firstGroupSpans.Remove(span); groupID == 0 {
				firstGroupSpans = firstGroupSpans.Add(span)
			}
		}
		require.Equal(t, keyspan.SelectRouted(routes, 0), firstGroupSpans)
		routeCount := 0
		for point, owner := range owners {
			require.Equal(t, owner, (&clustermap.Map{Routes: routes}).FindIndexGroup(makeBound(point)))
			require.Equal(t, owner == 0, firstGroupSpans.Find(makeBound(point)) != nil)
			if point == 0 || owners[point-1] != owner {
				routeCount++
			}
		}
		require.Len(t, routes, routeCount)
	})
}

func TestLastTenantEndsWithTheKeySpace(t *testing.T) {
	require.Empty(t, keyspan.ForTenant(1<<64-1).End)
	require.Equal(t, keyspan.ForTenant(8).Start, keyspan.ForTenant(7).End)
}
