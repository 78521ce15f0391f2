package index

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

// lookUpDiverged answers for each key whose head is equal on a second replica. One of the two may be damaged, and the
// answer is then that of the other.
func (g *group) lookUpDiverged(request *wire.LookupRequest, reply func(*wire.LookupResponse, error)) {
	s := g.service
	if s.options.FetchPeerHeads == nil {
		reply(nil, newDivergenceError(request.GroupId))
		return
	}
	read := &wire.LookupRequest{GroupId: request.GroupId, Keys: request.Keys}
	s.ReadStoredHeads(read, func(own *wire.LookupResponse, err error) {
		if err != nil {
			reply(nil, err)
			return
		}
		s.options.FetchPeerHeads(read, func(peer *wire.LookupResponse, err error) {
			if err != nil || len(peer.Heads) != len(own.Heads) {
				reply(nil, rpc.Errorf(rpc.CodeUnavailable, "the replicas of group %d differ, and no second voter confirms the heads: head_count=%d, error=%v",
					g.id, len(peer.GetHeads()), err))
				return
			}
			if _, err := g.checkLeadership(); err != nil {
				reply(nil, err)
				return
			}
			reply(intersectHeads(own, peer), nil)
		})
	})
}

// intersectHeads also withholds each head with an expiry, because the leader's clock continues from its diverged state.
func intersectHeads(own, peer *wire.LookupResponse) *wire.LookupResponse {
	response, unownedIndexes := &wire.LookupResponse{Heads: own.Heads}, slices.Concat(own.UnownedIndexes, peer.UnownedIndexes)
	for index, head := range own.Heads {
		if slices.Contains(unownedIndexes, uint32(index)) {
			withholdHead(response, index)
		} else if !bytes.Equal(head, peer.Heads[index]) || store.ParseExpiry(head) != (store.Expiry{}) {
			withholdHead(response, index)
			response.DivergedIndexes = append(response.DivergedIndexes, uint32(index))
		}
	}
	return response
}

// ReadStoredHeads serves wire.ReadStoredHeads, on any replica whose state is known not to be a copy of another's.
func (s *Service) ReadStoredHeads(request *wire.LookupRequest, reply func(*wire.LookupResponse, error)) {
	g, err := s.getGroup(request.GroupId), checkKeys(request.Keys...)
	if g == nil {
		err = rpc.NewNotLeaderError(request.GroupId, 0)
	}
	if err != nil {
		reply(nil, err)
		return
	}
	g.replica.ReadBarrier(func(err error) {
		if err != nil {
			reply(nil, classifyError(err))
			return
		}
		s.lookupWorkers.submit(job{fail: func(err error) { reply(nil, err) }, run: func() { reply(g.loadIndependentHeads(request.Keys)) }})
	})
}

func (g *group) loadIndependentHeads(keys [][]byte) (*wire.LookupResponse, error) {
	response, indexes := &wire.LookupResponse{Heads: make([][]byte, len(keys))}, make([]int, len(keys))
	for index := range indexes {
		indexes[index] = index
	}
	read, err := g.machine.LoadHeads(keys, response.Heads, indexes)
	if err := cmp.Or(err, g.service.checkIndependence(g.id)); err != nil {
		return nil, err
	}
	if g.replica.HasUnrecordedCopies() {
		return nil, newDivergenceError(g.id)
	}
	for index, key := range keys {
		if !read.Owns(key) {
			response.UnownedIndexes = append(response.UnownedIndexes, uint32(index))
		}
	}
	return response, nil
}
