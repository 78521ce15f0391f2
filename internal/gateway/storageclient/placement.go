package storageclient

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	// maxChoiceBodyCount spreads the keys of a bulk write, which are often read together.
	maxChoiceBodyCount = 64
	// A choice compares healthyCandidateCount healthy groups, or draws maxCandidateCount groups.
	healthyCandidateCount = 4
	maxCandidateCount     = 32
	// bodyOverheadBytes weighs a copy's record, its index entry and its memory.
	bodyOverheadBytes = 256
	// A node that was avoided is preferred until it has made up at most this many bytes.
	maxDeficitBytes = 4 << 20
)

// placementChoice is a prefix, and what its placement group looked like when it was drawn.
type placementChoice struct {
	placement body.Placement
	members   []uint32
	isHealthy bool
}

// placementChooser gives the small bodies of a round one placement group, so that they share 3 messages and 3 fsyncs.
// Any group is safe: health and balance only rank them. Each node gets bytes in proportion to its number of groups,
// as it does from hashes.
type placementChooser struct {
	// isAvoided reports a member that is probably slow or full. The map's states are checked here.
	isAvoided func(nodeID uint32, now time.Time) bool

	mutex          sync.Mutex
	random         *rand.Rand
	clusterMap     *clustermap.Map
	choice         placementChoice
	remainingCount int // of the bodies that may still get choice
	nodes          map[uint32]*nodeFill
	// meanFill is the nodeFill.fill that every node would have in a perfect balance.
	meanFill float64
}

type nodeFill struct {
	groupCount int
	fill       float64 // the bytes that were placed on the node, per group
}

func newPlacementChooser(seed uint64, isAvoided func(uint32, time.Time) bool) *placementChooser {
	random := rand.New(rand.NewPCG(seed, 0)) //nolint:gosec // Placements are no secret.
	return &placementChooser{isAvoided: isAvoided, random: random, nodes: map[uint32]*nodeFill{}}
}

// placeBody requires a map with placement groups.
func (p *placementChooser) placeBody(clusterMap *clustermap.Map, size int) placementChoice {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.remainingCount == 0 || clusterMap != p.clusterMap {
		p.choice, p.remainingCount = p.drawChoice(clusterMap), maxChoiceBodyCount
	}
	p.remainingCount--
	weight := float64(size + bodyOverheadBytes)
	for _, nodeID := range p.choice.members {
		node := p.nodes[nodeID]
		node.fill = p.getFill(node) + weight/float64(node.groupCount)
	}
	p.meanFill += weight / float64(len(clusterMap.PlacementGroups))
	return p.choice
}

// endRound makes the next body draw another group.
func (p *placementChooser) endRound() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.remainingCount = 0
}

// canCertify reports whether enough members of the group of id are usable, or in holders.
func (p *placementChooser) canCertify(clusterMap *clustermap.Map, id body.StorageID, holders []uint32) bool {
	now, count := time.Now(), 0
	for _, nodeID := range clusterMap.FindPlacementGroup(id).GetMembers() {
		if slices.Contains(holders, nodeID) || p.isUsable(clusterMap, nodeID, now) {
			count++
		}
	}
	return body.Replication.IsDurable(count)
}

// hasHealthyGroup reports whether a new choice would probably avoid every slow member.
func (p *placementChooser) hasHealthyGroup(clusterMap *clustermap.Map) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.choice, p.remainingCount = p.drawChoice(clusterMap), maxChoiceBodyCount
	return p.choice.isHealthy
}

// getFill bounds the node's distance from the mean, so that an outage is soon forgotten.
func (p *placementChooser) getFill(node *nodeFill) float64 {
	maxDistance := maxDeficitBytes / float64(node.groupCount)
	return min(max(node.fill, p.meanFill-maxDistance), p.meanFill+maxDistance)
}

// drawChoice returns the candidate with the most usable members, and among those the one whose members are emptiest.
func (p *placementChooser) drawChoice(clusterMap *clustermap.Map) (best placementChoice) {
	if clusterMap != p.clusterMap {
		p.countGroups(clusterMap)
	}
	now, bestUsableCount, bestFill := time.Now(), -1, math.Inf(1)
	for drawCount, healthyCount := 0, 0; drawCount < maxCandidateCount && healthyCount < healthyCandidateCount; drawCount++ {
		placement := body.ChoosePlacement(uint16(p.random.Uint32()))
		members := clusterMap.FindPlacementGroup(body.Hash{}.GetStorageID(placement)).Members
		usableCount, fill := 0, 0.0
		for _, nodeID := range members {
			if fill += p.getFill(p.nodes[nodeID]) - p.meanFill; p.isUsable(clusterMap, nodeID, now) {
				usableCount++
			}
		}
		isHealthy := usableCount == body.Replication.MemberCount
		if isHealthy {
			healthyCount++
		}
		if usableCount > bestUsableCount || usableCount == bestUsableCount && fill < bestFill {
			best, bestUsableCount, bestFill = placementChoice{placement, members, isHealthy}, usableCount, fill
		}
	}
	return best
}

func (p *placementChooser) isUsable(clusterMap *clustermap.Map, nodeID uint32, now time.Time) bool {
	node := clusterMap.Nodes[nodeID]
	return node != nil && node.State == wire.NodeState_NODE_STATE_UP && !node.IsDraining && !node.IsInMaintenance && !p.isAvoided(nodeID, now)
}

func (p *placementChooser) countGroups(clusterMap *clustermap.Map) {
	previous, groups := p.clusterMap, clusterMap.PlacementGroups
	p.clusterMap = clusterMap
	if previous != nil && &previous.PlacementGroups[0] == &groups[0] { // Maps share what is unchanged.
		return
	}
	for _, node := range p.nodes {
		node.groupCount = 0
	}
	for _, group := range groups {
		for _, nodeID := range group.Members {
			if p.nodes[nodeID] == nil {
				p.nodes[nodeID] = &nodeFill{fill: p.meanFill}
			}
			p.nodes[nodeID].groupCount++
		}
	}
}
