package index

import (
	"sync"
	"time"

	"github.com/corvane/certkv/internal/rpc"
	"github.com/corvane/certkv/internal/wire"
)

// maxClockSkewMs is the difference between the two medians that expiry tolerates.
const maxClockSkewMs = 1000

// clockReading is a leader's knowledge of the time. If half of its samples contradict the other half, as with one
// of 3 voters down and one wrong clock, either half may be right. The leader then refuses the requests whose
// result depends on which, and serves the others. See journal/clock-samples.md.
type clockReading struct {
	nowMs      int64 // the lower median, and at least the group time
	possibleMs int64 // the upper median, less maxClockSkewMs
}

// leaderClock continues the group's elapsed time with this node's monotonic clock, during one term.
type leaderClock struct {
	mutex          sync.Mutex
	term           uint64
	startedAt      time.Time
	startElapsedMs int64
}

// readElapsedMs never runs faster than real time, because each term starts at the last committed value.
func (g *group) readElapsedMs() int64 {
	c := &g.clock
	c.mutex.Lock()
	defer c.mutex.Unlock()
	status, current, now := g.replica.Status(), g.machine.getState(), g.service.options.Runtime.Now()
	committedMs := max(1, current.getElapsedMs())
	if !status.IsServingLeader {
		return committedMs
	}
	if elapsedMs := c.startElapsedMs + now.Sub(c.startedAt).Milliseconds(); c.term == status.Term && elapsedMs >= committedMs {
		return elapsedMs
	}
	c.term, c.startedAt, c.startElapsedMs = status.Term, now, committedMs
	return committedMs
}

func (g *group) readClock() (clockReading, error) {
	lowerMs, upperMs, ok := g.replica.MedianTime()
	if !ok {
		return clockReading{}, rpc.Errorf(rpc.CodeUnavailable, "leader of group %d has no recent clock samples from a quorum", g.id)
	}
	return clockReading{max(lowerMs, g.machine.getState().timeMs), upperMs - maxClockSkewMs}, nil
}

// isUndecided reports whether an expiry has passed by only one half of the clocks.
func (c clockReading) isUndecided(expiresAtMs int64) bool {
	return isExpired(expiresAtMs, c.possibleMs) && !isExpired(expiresAtMs, c.nowMs)
}

// adjustWrites ends the deadline of each write of entry whose result depends on disputed time. Apply still
// returns a stored result, and otherwise a refusal that the gateway retries.
func (c clockReading) adjustWrites(entry *wire.IndexEntry) {
	if c.possibleMs <= c.nowMs {
		return
	}
	for position, write := range entry.Writes {
		isHeadUndecided := len(entry.PreviousHeads) == 0 || c.isUndecided(parseExpiry(entry.PreviousHeads[position]))
		if write.TtlMs > 0 || c.isUndecided(write.ExpiresAtMs) || write.Condition != nil && isHeadUndecided {
			write.DeadlineMs = 0
		}
	}
}
