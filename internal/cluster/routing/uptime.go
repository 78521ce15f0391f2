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

const uptimeTimeout = 2 * time.Second

// SampleUptimesContinually gives Pauses a sample of each replica of the root group, with which it can compare the
// reply that precedes an admin change. Unlike a group's elapsed time, an uptime also advances without a leader.
func (r *Router) SampleUptimesContinually(ctx context.Context) {
	for interval := RetryDelay; pace.Sleep(ctx, interval); {
		if r.Maps.Get().Epoch != 0 {
			r.SampleUptimes()
			interval = clocks.ReportInterval
		}
	}
}

// SampleUptimes does not block.
func (r *Router) SampleUptimes() {
	current, sentAt := r.Maps.Get(), time.Now()
	for _, replicaID := range current.Groups[clustermap.RootGroupID].GetReplicaIds() {
		target, request := current.GetTarget(clustermap.GetReplicaNodeID(replicaID)), &wire.AdminRequest{IsTimeRequest: true}
		wire.CallAdmin.Start(r.Client, target, request, nil, uptimeTimeout, func(response *wire.AdminResponse, err error) {
			if err == nil {
				r.Pauses.RecordUptime(target.NodeID, response.Time, sentAt, bootclock.Read())
			}
		})
	}
}
