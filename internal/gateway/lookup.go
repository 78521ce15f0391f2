package gateway

import (
	"errors"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/rpc"
	"github.com/corvane/certkv/internal/wire"
)

const maxLookupsPerRequest = 1024

var errNotOwned = errors.New("the key's range is moving between index groups, or its group's clocks disagree on its expiry")

// lookup is one linearizable read of a head.
type lookup struct {
	groupID  uint32
	indexKey []byte
	deadline time.Time
	// needsBarrier asks for a state that has every committed write, not only the acknowledged ones.
	needsBarrier bool

	encodedHead []byte // empty if the key is absent
	// Either a goroutine waits for finished, or the lookup belongs to prefetch.
	finished chan error
	prefetch *Prefetch
}

// lookupBatch is the lookups of one request to one group.
type lookupBatch struct {
	leaders  *leaderTracker
	groupID  uint32
	leader   rpc.Target
	lookups  []*lookup
	deadline time.Time // the earliest of the lookups'; the others then retry
	request  wire.LookupRequest
}

func (g *Gateway) startReadRound(lookups []*lookup) {
	round := &readRound{gateway: g}
	describe := func(item *lookup) (uint32, int) { return item.groupID, 1 }
	splitBatch(lookups, maxLookupsPerRequest, describe, func(groupID uint32, items []*lookup) {
		batch := &lookupBatch{leaders: g.leaders, groupID: groupID, leader: g.Router.GetLeader(groupID), lookups: items, deadline: items[0].deadline}
		batch.request.GroupId, batch.request.Keys = groupID, make([][]byte, len(items))
		for index, item := range items {
			batch.request.Keys[index] = item.indexKey
			if item.deadline.Before(batch.deadline) {
				batch.deadline = item.deadline
			}
		}
		if slices.ContainsFunc(items, func(item *lookup) bool { return item.needsBarrier }) {
			g.sendWithBarrier(batch)
		} else {
			round.batches = append(round.batches, batch)
		}
	})
	round.start()
}

// sendWithBarrier has the leader confirm its own leadership.
func (g *Gateway) sendWithBarrier(batch *lookupBatch) {
	g.metrics.readBarriers.Inc()
	request := &wire.LookupRequest{GroupId: batch.groupID, Keys: batch.request.Keys}
	startLeaderCall(g.leaders, batch.groupID, batch.leader, wire.Lookup, request, batch.deadline, batch.finish)
}

// finish delivers a response that is known to be linearizable, or a failure.
func (b *lookupBatch) finish(response *wire.LookupResponse, err error) {
	if err == nil && len(response.Heads) != len(b.lookups) {
		err = rpc.Errorf(rpc.CodeUnknown, "group %d returned %d heads for %d keys", b.groupID, len(response.Heads), len(b.lookups))
	}
	b.leaders.recordLookupTime(b.groupID, response)
	prefetches := make([]*Prefetch, 0, len(b.lookups))
	for index, item := range b.lookups {
		itemErr := err
		if err == nil && slices.Contains(response.UnownedIndexes, uint32(index)) {
			itemErr = errNotOwned
		} else if err == nil {
			item.encodedHead = response.Heads[index]
		}
		if item.prefetch == nil {
			item.finished <- itemErr
		} else {
			item.prefetch.err, prefetches = itemErr, append(prefetches, item.prefetch)
		}
	}
	if len(prefetches) > 0 {
		prefetches[0].onFinished(prefetches)
	}
}
