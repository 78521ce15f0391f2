package consensus

import (
	"slices"
	"sync"
	"time"
)

const sampleLifetimeTicks = 20

// clockSamples holds the newest wall-clock sample of each peer node.
type clockSamples struct {
	mu      sync.Mutex
	samples map[uint32]clockSample
}

// clockSample was taken before receivedAt, so its extrapolation never runs ahead of the peer's clock.
type clockSample struct {
	unixMillis int64
	receivedAt time.Time
}

func (c *clockSamples) record(nodeID uint32, unixMillis int64, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.samples == nil {
		c.samples = map[uint32]clockSample{}
	}
	c.samples[nodeID] = clockSample{unixMillis, now}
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
		} else if sample, ok := h.clocks.samples[NodeOf(id)]; ok {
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
