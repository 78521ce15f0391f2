package slowness

import "time"

const (
	// From minLoadedCores on, a probe can wait behind the process's own requests, although cores are idle.
	minLoadedCores = 0.25
	// A process that uses busyUtilization of its cores also delays its own timers and syncs, so its margins are wider.
	busyUtilization = 0.6
	busyFactor      = 5
	// A delay has an external cause if that accounts for 1/externalDivisor of it, and for minExternalDelay.
	externalDivisor  = 3
	minExternalDelay = delayMargin / 2
)

// Load is the recent CPU use of this process. The zero value is an idle process.
type Load struct {
	UsedCores float64
	CoreCount int
}

func (l Load) widenMargin(margin time.Duration) time.Duration {
	if l.UsedCores > busyUtilization*float64(l.CoreCount) {
		return busyFactor * margin
	}
	return margin
}

// RecordTick follows a periodic timer. It can be late when the probes' timer is not, because it sets that one.
func (m *Monitor) RecordTick(dueAt, now time.Time) {
	m.ticks.add(now.Sub(dueAt), now, roundSampleCount)
}

// isCausedByLoad reports whether delay would follow the leadership to another node, whose caches are also cold.
//
// A loaded process reads its sockets late, but fires its timers on time. So it needs evidence of another cause: late timers
// show that it gets no core, and single round trips far above the median show retransmissions.
func (m *Monitor) isCausedByLoad(delay time.Duration, load Load, now time.Time) bool {
	if load.UsedCores < minLoadedCores {
		return false
	}
	var retransmissionDelay, linkCount time.Duration
	for _, p := range m.peers {
		if p.isResponsive(now) {
			retransmissionDelay, linkCount = retransmissionDelay+p.roundTrips.computeRetransmissionDelay(now), linkCount+1
		}
	}
	externalDelay := max(m.wakeups.computeDelay(now), m.ticks.computeDelay(now), retransmissionDelay/max(linkCount, 1))
	if externalDelay >= max(delay/externalDivisor, minExternalDelay) {
		m.externalCauseAt = now
	}
	return now.Sub(m.externalCauseAt) >= sampleLifetime // Few samples show a cause, so they do so with gaps.
}
