package storageclient

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const chooserNodeCount = 60

// buildPlacementMap gives nodes 1 to 6 twice as many groups as the others.
func buildPlacementMap() *clustermap.Map {
	built := &clustermap.Map{Nodes: map[uint32]*wire.Node{}, PrefixLength: 11}
	for id := uint32(1); id <= chooserNodeCount; id++ {
		built.Nodes[id] = &wire.Node{Id: id}
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 1 << built.PrefixLength {
		group := &wire.PlacementGroup{}
		for len(group.Members) < body.Replication.MemberCount {
			if id := 1 + random.Uint32N(chooserNodeCount+6)%chooserNodeCount; !slices.Contains(group.Members, id) {
				group.Members = append(group.Members, id)
			}
		}
		built.PlacementGroups = append(built.PlacementGroups, group)
	}
	return built
}

func avoidNoNode(uint32, time.Time) bool { return false }

func TestRoundSharesOneGroupUpToItsLimit(t *testing.T) {
	chooser, clusterMap := newPlacementChooser(1, avoidNoNode), buildPlacementMap()
	counts := map[body.Placement]int{}
	for _, bodyCount := range []int{3, 2*maxChoiceBodyCount + 1} {
		for range bodyCount {
			choice := chooser.placeBody(clusterMap, 100)
			require.Equal(t, clusterMap.FindPlacementGroup(body.Hash{1}.GetStorageID(choice.placement)).Members, choice.members)
			counts[choice.placement]++
		}
		chooser.endRound()
	}
	require.ElementsMatch(t, []int{3, maxChoiceBodyCount, maxChoiceBodyCount, 1}, slices.Collect(maps.Values(counts)))
}

func TestNodesFillInProportionToTheirGroups(t *testing.T) {
	chooser, clusterMap, random := newPlacementChooser(1, avoidNoNode), buildPlacementMap(), rand.New(rand.NewPCG(3, 4))
	byteCounts, totalBytes := map[uint32]float64{}, 0.0
	for range 3000 {
		for range 1 + random.IntN(maxChoiceBodyCount) {
			size := 200 + random.IntN(2000)
			for _, nodeID := range chooser.placeBody(clusterMap, size).members {
				byteCounts[nodeID] += float64(size)
			}
			totalBytes += float64(size)
		}
		chooser.endRound()
	}
	for nodeID, record := range chooser.nodes {
		expected := totalBytes * float64(record.groupCount) / float64(len(clusterMap.PlacementGroups))
		require.InEpsilon(t, expected, byteCounts[nodeID], 0.06, "node %d", nodeID) // Uniform draws miss it by up to 25%.
	}
}

func TestChoiceAvoidsUnhealthyMembersWhileItCan(t *testing.T) {
	avoidedIDs, clusterMap := []uint32{10}, buildPlacementMap()
	chooser := newPlacementChooser(1, func(nodeID uint32, _ time.Time) bool { return slices.Contains(avoidedIDs, nodeID) })
	clusterMap.Nodes[11].State, clusterMap.Nodes[12].IsDraining, clusterMap.Nodes[13].IsInMaintenance = wire.NodeState_NODE_STATE_SUSPECT, true, true
	for range 1000 {
		choice := chooser.placeBody(clusterMap, 100)
		require.True(t, choice.isHealthy)
		require.False(t, slices.ContainsFunc(choice.members, func(id uint32) bool { return 10 <= id && id <= 13 }), "%v", choice.members)
		chooser.endRound()
	}
	avoidedIDs = slices.Collect(maps.Keys(clusterMap.Nodes))
	choice := chooser.placeBody(clusterMap, 100)
	require.False(t, choice.isHealthy)
	require.Len(t, choice.members, body.Replication.MemberCount)
}

// Release 33871786 would drop a body with a chosen prefix as damaged.
func TestOnlySmallUploadsAtLevel3GetAChosenPlacement(t *testing.T) {
	for _, testCase := range []struct {
		level                uint32
		size                 int
		isReverificationOnly bool
		isExpectedChosen     bool
	}{
		{release.FeatureLevel2, 1, false, false},
		{release.FeatureLevel3, body.MaxChosenSize, false, true},
		{release.FeatureLevel3, body.MaxChosenSize + 1, false, false},
		{release.FeatureLevel3, 1, true, false},
	} {
		clusterMap := buildPlacementMap()
		clusterMap.Epoch, clusterMap.Settings = 1, &wire.Settings{FeatureLevel: testCase.level}
		c := &Client{Base: &node.Base{Maps: clustermap.NewHolder()}, placements: newPlacementChooser(1, avoidNoNode)}
		c.Maps.Publish(clusterMap)
		certification := &Certification{Upload: &Upload{Size: testCase.size}, IsReverificationOnly: testCase.isReverificationOnly}
		c.placeBody(certification)
		require.Equal(t, testCase.isExpectedChosen, certification.Placement != body.PlacedByHash, "%+v", testCase)
	}
}

// newChoosingClient avoids the nodes in *avoidedIDs. It returns the first choice of certification.
func newChoosingClient(avoidedIDs *[]uint32, certification *Certification) (*Client, placementChoice) {
	clusterMap := buildPlacementMap()
	clusterMap.Epoch, clusterMap.Settings = 1, &wire.Settings{FeatureLevel: release.FeatureLevel3}
	isAvoided := func(nodeID uint32, _ time.Time) bool { return slices.Contains(*avoidedIDs, nodeID) }
	c := &Client{Base: &node.Base{Maps: clustermap.NewHolder()}, placements: newPlacementChooser(1, isAvoided)}
	c.Maps.Publish(clusterMap)
	defer c.placements.endRound()
	return c, c.placeBody(certification)
}

func TestNextRoundKeepsThePlacementWhileItsHoldersCanBeOfUse(t *testing.T) {
	for _, testCase := range []struct {
		receiptCount, avoidedCount int // the first and the last members
		isExpectedKept             bool
	}{{2, 0, true}, {2, 3, true}, {1, 1, true}, {1, 2, false}, {0, 0, false}} {
		var avoidedIDs []uint32
		certification := &Certification{Upload: &Upload{Size: 1}}
		c, first := newChoosingClient(&avoidedIDs, certification)
		avoidedIDs = first.members[len(first.members)-testCase.avoidedCount:]
		for _, nodeID := range first.members[:testCase.receiptCount] {
			certification.receipts = append(certification.receipts, &wire.Receipt{NodeId: nodeID})
		}
		require.Equal(t, testCase.isExpectedKept, c.placeBody(certification).placement == first.placement, "%+v", testCase)
		if testCase.isExpectedKept {
			require.Equal(t, first.members[:testCase.receiptCount], certification.holders)
		} else {
			require.Empty(t, certification.holders)
		}
	}
}

// An increment's next attempt can have another value. Each answer that it is absent would count as damage.
func TestReplacedUploadHasNoHolders(t *testing.T) {
	certification := &Certification{Upload: &Upload{Size: 1}}
	c, first := newChoosingClient(new([]uint32), certification)
	certification.receipts = []*wire.Receipt{{NodeId: first.members[0]}, {NodeId: first.members[1]}}
	certification.ReplaceUpload(&Upload{Size: 2})
	c.placeBody(certification)
	require.Empty(t, certification.holders)
}

// In an overload all nodes are slow, and none is avoided. Another round would add to it.
func TestSlowRoundLeavesOnlyAGroupWithTooFewUsableMembers(t *testing.T) {
	var avoidedIDs []uint32
	certification := &Certification{Upload: &Upload{Size: 1}}
	c, choice := newChoosingClient(&avoidedIDs, certification)
	round := &storeRound{ref: certification.getBodyRef()}
	round.timing.StartedAt = time.Now().Add(-time.Second)
	for avoidedCount, isExpectedOver := range []bool{false, false, true, true} {
		avoidedIDs = choice.members[:avoidedCount]
		require.Equal(t, isExpectedOver, c.isRoundOver(round, choice, 0, time.Now().Add(time.Hour)), "avoidedCount=%d", avoidedCount)
	}
}
