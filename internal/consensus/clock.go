package consensus

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

const (
	sampleLifetimeTicks = 20
	// A sample that is more than maxSampleLag behind its predecessor comes from a delayed frame or from a clock that was set back.
	// It counts as the latter once such samples have arrived for lagConfirmationTicks, which a pause does not use up.
	maxSampleLag         = 500 * time.Millisecond
	lagConfirmationTicks = 10
)

// clockSamples holds the newest wall-clock sample of each peer node.
type clockSamples struct {
	mu        sync.Mutex
	samples   map[uint32]clockSample
	tickCount uint64
}

// clockSample was taken before receivedAt, so its extrapolation never runs ahead of the peer's clock.
type clockSample struct {
	unixMillis int64
	receivedAt time.Time
	// lagConfirmationTick is not 0 while the newest samples lag behind this one. The peer's time is then unknown.
	lagConfirmationTick uint64
}

func (c *clockSamples) countTick() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.tickCount++
}

func (c *clockSamples) record(nodeID uint32, unixMillis int64, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.samples == nil {
		c.samples = map[uint32]clockSample{}
	}
	previous, ok := c.samples[nodeID]
	if ok && unixMillis < previous.unixMillis+(now.Sub(previous.receivedAt)-maxSampleLag).Milliseconds() {
		previous.lagConfirmationTick = cmp.Or(previous.lagConfirmationTick, c.tickCount+lagConfirmationTicks)
		if c.tickCount < previous.lagConfirmationTick {
			c.samples[nodeID] = previous
			return
		}
	}
	c.samples[nodeID] = clockSample{unixMillis: unixMillis, receivedAt: now}
}

// getMedianTime returns the lower median of the fresh samples of voters, if they are a majority.
// With two or more samples, one clock that runs ahead cannot raise it above a correct one.
func (h *Host) getMedianTime(voters []uint64) (unixMillis int64, ok bool) {
	var storage [7]int64
	times := storage[:0]
	h.clocks.mu.Lock()
	now := h.options.Runtime.Now()
	for _, id := range voters {
		if NodeOf(id) == h.options.NodeID {
			times = append(times, h.options.WallClock().UnixMilli())
		} else if sample, ok := h.clocks.samples[NodeOf(id)]; ok && sample.lagConfirmationTick == 0 {
			if age := now.Sub(sample.receivedAt); age <= sampleLifetimeTicks*h.options.TickInterval {
				times = append(times, sample.unixMillis+age.Milliseconds())
			}
		}
	}
	h.clocks.mu.Unlock()
	if len(times) <= len(voters)/2 {
		return 0, false
	}
	slices.Sort(times)
	return times[(len(times)-1)/2], true
}

// MedianTime returns the lower median of the voters' wall clocks, in Unix milliseconds. ok is false
// without fresh samples from a quorum, which normally only the leader has.
func (r *Replica) MedianTime() (unixMillis int64, ok bool) {
	membership := &r.Status().Membership
	unixMillis, ok = r.host.getMedianTime(membership.Voters)
	if ok && len(membership.Outgoing) > 0 {
		outgoingMillis, hasOutgoing := r.host.getMedianTime(membership.Outgoing)
		return min(unixMillis, outgoingMillis), hasOutgoing
	}
	return unixMillis, ok
}
