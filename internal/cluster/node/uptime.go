package node

import (
	"math/rand/v2"

	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/bootclock"
)

var processID, processStartTime = rand.Uint64(), bootclock.Read()

// GetProcessTime returns this process's uptime. Unlike a group's elapsed time, it advances without a leader.
func GetProcessTime() *wire.ProcessTime {
	uptime := bootclock.GetElapsed(processStartTime)
	return &wire.ProcessTime{ProcessId: processID, UptimeMs: uptime.Milliseconds(), UnixMs: bootclock.Read().UnixMs}
}

func serveUptime(_ *credentials.Identity, _ *wire.GetUptimeRequest, reply func(*wire.ProcessTime, error)) {
	reply(GetProcessTime(), nil)
}
