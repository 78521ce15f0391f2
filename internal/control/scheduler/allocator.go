package scheduler

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/corvane/certkv/internal/cluster/body"
)

// allocation is a storage node's share of the placement groups while a plan is made.
type allocation struct {
	*observedNode
	domain *domainAllocation
	// target is the number of groups that the node's capacity calls for; 0 if it should hold none.
	target             float64
	load               int
	incoming, outgoing int // moves in progress
	completeCount      int // the groups of which it has had every body, as a member or previous member
	score              float64
	// jitter, in [0, 1), is added to the load when nodes are ranked, and drawn again with every new group.
	// Without it the same nodes would come up together, and a node's groups would share few peers.
	jitter float64
}

func (a *allocation) getSurplus() float64 { return float64(a.load) - a.target }

func (a *allocation) precedes(other *allocation) bool {
	return other == nil || a.score < other.score
}

type domainAllocation struct {
	nodes    []*allocation
	capacity float64
	best     *allocation // the preferred destination, or nil
}

// scoreFunc ranks a destination, lowest first. ok is false for a node that must not be one.
type scoreFunc func(node *allocation) (score float64, ok bool)

// allocator selects destinations. It keeps the best one of each domain, so a selection costs one step
// per domain, and a move one step per node of two domains.
type allocator struct {
	nodes   map[uint32]*allocation
	domains []*domainAllocation
	random  *rand.Rand
	rank    scoreFunc
	// meanLoad is the mean target of the nodes that have one.
	meanLoad float64
}

// newAllocator divides the copies of groupCount groups among nodes, by capacity.
func newAllocator(nodes []*observedNode, groupCount int, random *rand.Rand) *allocator {
	a := &allocator{nodes: make(map[uint32]*allocation, len(nodes)), random: random}
	domains := map[string]*domainAllocation{}
	for _, node := range nodes {
		domain := domains[node.Domain]
		if domain == nil {
			domain = &domainAllocation{}
			domains[node.Domain], a.domains = domain, append(a.domains, domain)
		}
		added := &allocation{observedNode: node, domain: domain, load: len(node.memberships), jitter: random.Float64()}
		a.nodes[node.Id] = added
		if node.isStorage() && !node.isLost() && !node.IsDraining && !node.isFull() {
			domain.nodes, domain.capacity = append(domain.nodes, added), domain.capacity+added.getWeight()
		}
	}
	a.domains = slices.DeleteFunc(a.domains, func(domain *domainAllocation) bool { return len(domain.nodes) == 0 })
	a.assignTargets(float64(groupCount), float64(groupCount*body.Replication.MemberCount))
	return a
}

func (a *allocation) getWeight() float64 { return float64(max(a.CapacityBytes, 1)) }

// assignTargets gives no domain more than one copy of every group; the others share its excess.
func (a *allocator) assignTargets(domainLimit, remaining float64) {
	slices.SortStableFunc(a.domains, func(first, second *domainAllocation) int { return cmp.Compare(second.capacity, first.capacity) })
	capacity, nodeCount := 0.0, 0
	for _, domain := range a.domains {
		capacity, nodeCount = capacity+domain.capacity, nodeCount+len(domain.nodes)
	}
	a.meanLoad = remaining / float64(max(nodeCount, 1))
	for _, domain := range a.domains {
		share := min(remaining*domain.capacity/capacity, domainLimit)
		remaining, capacity = remaining-share, capacity-domain.capacity
		for _, node := range domain.nodes {
			node.target = share * node.getWeight() / domain.capacity
		}
	}
}

func (a *allocator) setRanking(rank scoreFunc) {
	a.rank = rank
	for _, domain := range a.domains {
		a.rankDomain(domain)
	}
}

func (a *allocator) rankDomain(domain *domainAllocation) {
	domain.best = nil
	for _, node := range domain.nodes {
		var ok bool
		node.score, ok = a.rank(node)
		if ok && node.precedes(domain.best) {
			domain.best = node
		}
	}
}

// selectDestination returns the best node to take slot, in a domain that no other member uses, or nil.
// The slot may be one past the end of members.
func (a *allocator) selectDestination(members []uint32, slot int) (best *allocation) {
	for _, domain := range a.domains {
		if candidate := domain.best; candidate != nil && candidate.precedes(best) && a.canTakeSlot(candidate, members, slot) {
			best = candidate
		}
	}
	return best
}

// canTakeSlot reports whether node is no member, and in a domain that no other member uses.
func (a *allocator) canTakeSlot(node *allocation, members []uint32, slot int) bool {
	for index, nodeID := range members {
		if nodeID == node.Id || index != slot && a.nodes[nodeID].domain == node.domain {
			return false
		}
	}
	return true
}

func (a *allocator) addGroup(destination *allocation) {
	destination.load++
	destination.incoming++
	destination.jitter = a.random.Float64()
	a.rankDomain(destination.domain)
}

func (a *allocator) removeGroup(source *allocation) {
	source.load--
	source.outgoing++
	if source.target > 0 {
		a.rankDomain(source.domain)
	}
}
