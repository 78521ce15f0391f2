package indexclient

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/eventloop"
	"github.com/corvane/certkv/internal/platform/pace"
)

// A round costs its control nodes the same packets whatever its size. So a gateway sends a group fewer and larger ones if
// its leader asks for that, or if the gateway is paced and the group's last batch was slow.
const (
	// minCongestedLatency is below termTimeout, from which a round needs further messages.
	minCongestedLatency = 40 * time.Millisecond
	// Level n waits for a multiple of 2^(n-1) ms, and level 0 does not wait.
	maxDelayLevel = 5
)

// roundSchedule collects lookups into rounds. Each interval divides the longer ones, so groups that are due together share a round.
type roundSchedule struct {
	next    *eventloop.Batcher[*Lookup]
	delayed [maxDelayLevel]delayedLookups // by level, from 1 on
	groups  sync.Map                      // a *groupRounds by group id
}

// groupRounds is what the last batches of a group have shown. No answer relies on it.
type groupRounds struct {
	grantedLevel atomic.Int32
	isCongested  atomic.Bool
	// term is the last confirmed one, or 0.
	term atomic.Uint64
	// unansweredSince is the eventloop.Instant of the first list since the last successful batch, or 0.
	unansweredSince atomic.Int64
}

// delayedLookups wait for a multiple of interval on the wall clock.
type delayedLookups struct {
	interval time.Duration
	timer    *eventloop.Timer

	mutex   sync.Mutex
	pending []*Lookup
}

func (d *delayedLookups) addLookup(lookup *Lookup) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.pending = append(d.pending, lookup)
	if len(d.pending) == 1 {
		d.timer.Set(pace.GetNextMultiple(time.Now(), d.interval))
	}
}

func (d *delayedLookups) takeLookups() (lookups []*Lookup) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	lookups, d.pending = d.pending, nil
	return lookups
}

func newRoundSchedule(loop *eventloop.Loop, startRound func([]*Lookup)) *roundSchedule {
	s := &roundSchedule{next: eventloop.NewBatcher(loop, startRound)}
	for index := range s.delayed {
		delayed := &s.delayed[index]
		delayed.interval = time.Millisecond << index
		delayed.timer = loop.NewTimer(func() {
			for _, lookup := range delayed.takeLookups() {
				s.next.Add(lookup)
			}
		})
	}
	return s
}

func (s *roundSchedule) getGroup(groupID uint32) *groupRounds {
	group, exists := s.groups.Load(groupID)
	if !exists {
		group, _ = s.groups.LoadOrStore(groupID, new(groupRounds))
	}
	return group.(*groupRounds)
}

// queueLookup adds lookup to the next round of its group.
func (c *Client) queueLookup(lookup *Lookup) {
	group := c.rounds.getGroup(lookup.groupID)
	level := group.grantedLevel.Load()
	if group.isCongested.Load() && c.Loop.Pacing.IsPaced() {
		level = maxDelayLevel
	}
	if level == 0 {
		c.rounds.next.Add(lookup)
	} else {
		c.rounds.delayed[level-1].addLookup(lookup)
	}
}

// recordBatch takes a response that is known to be linearizable, or nil after a failure.
func (g *groupRounds) recordBatch(response *wire.LookupResponse, latency time.Duration) {
	g.isCongested.Store(latency >= minCongestedLatency)
	if response != nil {
		g.grantedLevel.Store(int32(min(bits.Len32(response.RoundIntervalMs), maxDelayLevel)))
		g.term.Store(response.Term)
		g.unansweredSince.Store(0)
	}
}
