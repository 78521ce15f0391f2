package routing

import (
	"context"
	"time"

	"github.com/corvane/certkv/internal/cluster/clocks"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/bootclock"
	"github.com/corvane/certkv/internal/platform/pace"
)

const uptimeTimeout = 500 * time.Millisecond

// SampleUptimesContinually gives Pauses a sample of each replica of the root group, with which it can compare the
// reply that precedes an admin change. Unlike a group's elapsed time, an uptime also advances without a leader.
func (r *Router) SampleUptimesContinually(ctx context.Context) {
	for interval := RetryDelay; pace.Sleep(ctx, interval); {
		if r.Maps.Get().Epoch != 0 {
			r.sampleUptimes(ctx)
			interval = clocks.ReportInterval
		}
	}
}

func (r *Router) sampleUptimes(ctx context.Context) {
	current, sentAt := r.Maps.Get(), time.Now()
	sample := func(ctx context.Context, replicaID uint64) error {
		target := current.GetTarget(clustermap.GetReplicaNodeID(replicaID))
		response, err := wire.CallAdmin.Call(ctx, r.Client, target, &wire.AdminRequest{IsTimeRequest: true})
		if err == nil {
			r.recordUptime(target.NodeID, response.Time, sentAt)
		}
		return err
	}
	// A node that does not answer has no evidence to give.
	_ = pace.CallAll(ctx, pace.SystemRuntime{}, uptimeTimeout, current.Groups[clustermap.RootGroupID].GetReplicaIds(), sample)
}

func (r *Router) recordUptime(nodeID uint32, uptime *wire.ProcessTime, sentAt time.Time) (isCompared bool) {
	elapsed := time.Duration(uptime.GetUptimeMs()) * time.Millisecond
	return r.Pauses.RecordReply(clocks.Source{NodeID: nodeID}, uptime.GetProcessId(), elapsed, sentAt, bootclock.Read())
}
