package control

import (
	"math/rand/v2"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/bootclock"
)

// The deadline of an admin attempt is in the uptime of the process that receives it. The root group's clock
// would not do: it stops without a leader.
var processID, processStartTime = rand.Uint64(), bootclock.Read()

func getProcessTime() *wire.ProcessTime {
	uptime := bootclock.GetElapsed(processStartTime)
	return &wire.ProcessTime{ProcessId: processID, UptimeMs: uptime.Milliseconds(), UnixMs: bootclock.Read().UnixMs}
}

// checkAdminDeadline refuses an attempt that its gateway has abandoned, because the names in it may since have
// passed to other tenants or nodes. deadline may be nil.
func checkAdminDeadline(deadline *wire.ProcessTime) error {
	if now := getProcessTime(); deadline != nil && (deadline.ProcessId != now.ProcessId || deadline.UptimeMs < now.UptimeMs) {
		return rpc.Errorf(rpc.CodeUnavailable, "the attempt has expired: its deadline is {%v}, and the time is {%v}", deadline, now)
	}
	return nil
}
