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

const (
	uptimeTimeout = 2 * time.Second
	// UptimePollInterval separates the calls of SampleUptimesIfDue.
	UptimePollInterval = 250 * time.Millisecond
)

// SampleUptimesContinually gives Pauses a sample of each replica of the root group, with which it can compare the
// reply that precedes an admin change. Unlike a group's elapsed time, an uptime also advances without a leader.
// It samples more often while calls fail, so that it knows a restarted process before that serves a request.
func (r *Router) SampleUptimesContinually(ctx context.Context) {
	for interval := RetryDelay; pace.Sleep(ctx, interval); {
		if r.SampleUptimesIfDue(); !r.uptimesSampledAt.IsZero() {
			interval = UptimePollInterval
		}
	}
}

// SampleUptimesIfDue is one step of SampleUptimesContinually. It is not safe for concurrent use.
func (r *Router) SampleUptimesIfDue() {
	isDue := r.hasCallFailed.Swap(false) || time.Since(r.uptimesSampledAt) >= clocks.ReportInterval
	if isDue && r.Maps.Get().Epoch != 0 {
		r.SampleUptimes()
		r.uptimesSampledAt = time.Now()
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
