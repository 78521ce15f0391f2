package index

import "github.com/corvane/certkv/internal/control/index/state"

// maxUncommittedMs exceeds what an idle leader leaves uncommitted.
const maxUncommittedMs = 2 * maxIdleMs

// getReportedElapsedMs returns 0 for a reading that is far beyond the log, as after a pause. The next leader may resume
// at the committed time, and a deadline from that reading would then outlast the results of other attempts.
func (g *group) getReportedElapsedMs(clock state.ClockReading) int64 {
	if current := g.machine.GetSummary(); clock.ElapsedMs-current.GetElapsedMs() > maxUncommittedMs {
		return 0
	}
	return clock.ElapsedMs
}

func (g *group) hasPendingDowntime() bool {
	g.clock.mutex.Lock()
	defer g.clock.mutex.Unlock()
	return g.clock.accepted.GetPendingStep().GetMayBeDowntime() || g.clock.isOutageUnknown()
}
