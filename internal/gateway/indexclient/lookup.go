package indexclient

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

const maxLookupsPerRequest = 1024

var errTermUnconfirmed = errors.New("no quorum confirmed the leader's term before the deadline")

// Lookup is one linearizable read of a head.
type Lookup struct {
	IndexKey []byte // nil to confirm only the term
	// NeedsBarrier asks for a state that has every committed write, not only the acknowledged ones.
	NeedsBarrier bool
	// CachedHashPrefix names a value that the leader need not return.
	CachedHashPrefix uint32
	// Value is set with the result, to the leader's unverified copy of the head's value or to nil.
	Value []byte
	// LeaderID is set with the result, to the node that was asked.
	LeaderID uint32

	groupID     uint32
	deadline    time.Time
	resume      eventloop.Work // nil if a task waits for finished
	encodedHead []byte
	term        uint64 // that a quorum has confirmed, or 0
	// timeMs and elapsedMs are the group's times at the lookup, or 0.
	timeMs, elapsedMs int64
	err               error
	finished          eventloop.Event
}

// LookUp returns the key's encoded head, which is empty if the key is absent.
func (c *Client) LookUp(task *eventloop.Task, lookup *Lookup, deadline time.Time) (encodedHead []byte, err error) {
	c.RunLookup(task, lookup, deadline)
	return lookup.TakeResult()
}

// RunLookup returns once TakeResult may be called.
func (c *Client) RunLookup(task *eventloop.Task, lookup *Lookup, deadline time.Time) {
	lookup.finished.Reset()
	c.StartLookup(lookup, deadline, nil)
	lookup.finished.Wait(task)
}

// StartLookup is RunLookup without a waiting task. It starts resume once TakeResult may be called.
func (c *Client) StartLookup(lookup *Lookup, deadline time.Time, resume eventloop.Work) {
	lookup.groupID, lookup.deadline, lookup.resume = c.Maps.Get().FindIndexGroup(lookup.IndexKey), deadline, resume
	c.queueLookup(lookup)
}

// TakeResult returns the result of LookUp.
func (l *Lookup) TakeResult() (encodedHead []byte, err error) {
	if l.err != nil {
		return nil, fmt.Errorf("index group %d did not answer: %w", l.groupID, l.err)
	}
	encodedHead, l.encodedHead = l.encodedHead, nil
	return encodedHead, nil
}

// GetLifetimeMs returns the time from the lookup to the first of head's expiries. It is 0 if the group has withheld a time.
func (l *Lookup) GetLifetimeMs(head *wire.Head) int64 {
	if head.ExpiresAtMs == 0 || l.timeMs == 0 || head.ElapsedExpiryMs != 0 && l.elapsedMs == 0 {
		return 0
	}
	lifetimeMs := head.ExpiresAtMs - l.timeMs
	if head.EarliestExpiryMs != 0 {
		lifetimeMs = min(lifetimeMs, head.EarliestExpiryMs-l.timeMs)
	}
	if head.ElapsedExpiryMs != 0 {
		lifetimeMs = min(lifetimeMs, head.ElapsedExpiryMs-l.elapsedMs)
	}
	return max(lifetimeMs, 0)
}

// lookupBatch is the lookups of one request to one group.
type lookupBatch struct {
	client    *Client
	groupID   uint32
	leader    rpc.Target
	lookups   []*Lookup
	deadline  time.Time // the earliest of the lookups'; the others then retry
	startedAt time.Time
	request   wire.LookupRequest
}

func (c *Client) startReadRound(lookups []*Lookup) {
	round, now := &readRound{client: c}, time.Now()
	describe := func(item *Lookup) (uint32, int) { return item.groupID, 1 }
	eventloop.SplitBatch(lookups, maxLookupsPerRequest, describe, func(groupID uint32, items []*Lookup) {
		batch := &lookupBatch{client: c, groupID: groupID, leader: c.Router.GetLeader(groupID), lookups: items, deadline: items[0].deadline, startedAt: now}
		batch.request.GroupId, batch.request.Keys = groupID, make([][]byte, 0, len(items))
		batch.request.CachedHashPrefixes, batch.request.OfferedValues = make([]uint32, 0, len(items)), c.offers.takeOffers(groupID)
		batch.request.Witnessed, batch.request.GatewayClock = c.positions.GetPosition(groupID), c.buildClockSample()
		for _, item := range items {
			if item.IndexKey != nil {
				batch.request.Keys = append(batch.request.Keys, item.IndexKey)
				batch.request.CachedHashPrefixes = append(batch.request.CachedHashPrefixes, item.CachedHashPrefix)
			}
			if item.deadline.Before(batch.deadline) {
				batch.deadline = item.deadline
			}
		}
		if slices.ContainsFunc(items, func(item *Lookup) bool { return item.NeedsBarrier }) {
			c.sendWithBarrier(batch)
		} else {
			round.batches = append(round.batches, batch)
		}
	})
	round.start()
}

// sendWithBarrier has the leader confirm its own leadership.
func (c *Client) sendWithBarrier(batch *lookupBatch) {
	c.readBarriers.Inc()
	request := &wire.LookupRequest{GroupId: batch.groupID, Keys: batch.request.Keys, CachedHashPrefixes: batch.request.CachedHashPrefixes}
	request.Witnessed, request.GatewayClock = batch.request.Witnessed, batch.request.GatewayClock
	startLeaderCall(c.leaders, batch.groupID, batch.leader, wire.Lookup, request, batch.deadline, batch.finish)
}

// repeatWithBarrier fails the lookups whose deadline has passed, because a second minLeaderCallTimeout would make
// their replies late.
func (b *lookupBatch) repeatWithBarrier() {
	now := time.Now()
	if now.Before(b.deadline) {
		b.client.sendWithBarrier(b)
		return
	}
	var expired []*Lookup
	for _, item := range b.lookups {
		if item.NeedsBarrier = true; now.Before(item.deadline) {
			b.client.queueLookup(item)
		} else {
			expired = append(expired, item)
		}
	}
	b.lookups = expired
	b.finish(nil, errTermUnconfirmed)
}

// finish delivers a response that is known to be linearizable, or a failure.
func (b *lookupBatch) finish(response *wire.LookupResponse, err error) {
	if err == nil && len(response.Heads) != len(b.request.Keys) {
		err = rpc.Errorf(rpc.CodeUnknown, "group %d returned %d heads for %d keys", b.groupID, len(response.Heads), len(b.request.Keys))
	}
	b.client.rounds.getGroup(b.groupID).recordBatch(response, time.Since(b.startedAt))
	// A recent sample is kept, because this one has aged while its term was confirmed.
	b.client.recordGroupTime(b.groupID, response.GetElapsedMs(), b.startedAt, time.Second)
	keyIndex, continuations := 0, make([]eventloop.Work, 0, len(b.lookups))
	for _, item := range b.lookups {
		item.LeaderID, item.timeMs, item.elapsedMs = b.leader.NodeID, response.GetTimeMs(), response.GetElapsedMs()
		if item.err, item.term = err, response.GetTerm(); err == nil && item.IndexKey != nil {
			item.encodedHead, item.err = response.Heads[keyIndex], findRefusal(response, uint32(keyIndex))
			if item.Value = nil; keyIndex < len(response.Values) {
				item.Value = response.Values[keyIndex]
			}
			keyIndex++
		}
		if item.resume == nil {
			item.finished.Set()
		} else {
			continuations = append(continuations, item.resume)
		}
	}
	b.client.Loop.Start(continuations...)
}
