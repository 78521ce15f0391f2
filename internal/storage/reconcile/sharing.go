package reconcile

import (
	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// listedFloors has, for each prefix, at least the highest floor of any snapshot that the node has listed it from.
type listedFloors struct {
	prefixLength uint8
	baseFloor    uint64 // covers all prefixes of other lengths
	floors       map[uint32]uint64
}

func (l *listedFloors) selectLength(prefixLength uint8) {
	if l.floors != nil && l.prefixLength == prefixLength {
		return
	}
	for _, floor := range l.floors {
		l.baseFloor = max(l.baseFloor, floor)
	}
	l.prefixLength, l.floors = prefixLength, map[uint32]uint64{}
}

func (l *listedFloors) getFloor(prefix body.Prefix) uint64 {
	l.selectLength(prefix.Length)
	return max(l.baseFloor, l.floors[prefix.Encode()])
}

func (l *listedFloors) raiseFloor(prefix body.Prefix, floor uint64) {
	floor = max(floor, l.getFloor(prefix))
	l.floors[prefix.Encode()] = floor
}

// getMinSharedFloor returns the oldest fence after which another member's scan may have started, or 0 if the pass needs
// its own. To the pass, a shared scan is like one that it requested under that fence and received late. The scan must
// also be newer than every list that the node has read: pulled copies have no pin, and an older list would delete them.
// The caller holds the mutex.
func (r *Reconciler) getMinSharedFloor(candidate *order, current *clustermap.Map) uint64 {
	// An older fence spares more garbage, which only a repair can ignore.
	minFloor := current.EpochFloor
	if candidate.servesRepair(current) {
		minFloor = 0
	}
	minFloor = max(minFloor, candidate.minEpochFloor, r.listed.getFloor(candidate.prefix)+1)
	if !candidate.isShared || candidate.failureCount > 0 && candidate.hasListed || minFloor > current.EpochFloor {
		return 0
	}
	return minFloor
}

// combineSharedFloors returns the minimum shared floor that satisfies all passes.
func combineSharedFloors(passes []*pass) (minFloor uint64) {
	for _, current := range passes {
		if current.minSharedFloor == 0 {
			return 0
		}
		minFloor = max(minFloor, current.minSharedFloor)
	}
	return minFloor
}

func (p *pass) recordAnswer(response *wire.ListReferencesResponse, query listQuery) {
	p.listedFloor = max(p.listedFloor, response.EpochFloor)
	if query.minSharedFloor != 0 {
		p.epochFloor = min(p.epochFloor, response.FencedFloor)
	}
}

// getSharedRotation is equal on all members. Large placement groups are listed one at a time, and spread over the replicas.
// The members' batches of smaller ones differ, and so all go to the same replicas.
func getSharedRotation(passes []*pass) uint32 {
	if len(passes) != 1 {
		return 0
	}
	return passes[0].order.prefix.Value
}
