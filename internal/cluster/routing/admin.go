package routing

import (
	"context"
	"math"
	"net/http"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/bootclock"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	probeInterval = 100 * time.Millisecond
	// A node that has answered one probe is given longer for the next ones.
	firstProbeTimeout = 500 * time.Millisecond
	probeTimeout      = 2 * time.Second
)

// AdminCall sends the attempts of one admin request. It visits the root group's replicas in an order of
// its own: while the group has no leader, heartbeats keep moving the router's guess, and any replica
// may answer.
type AdminCall struct {
	// WorkTimeout is how long after its deadline an attempt waits for a change that has started.
	WorkTimeout time.Duration
	// CheckChange, unless nil, can refuse a change after the round trip that would show a pause of this machine.
	// That round trip shows none before coveredSince.
	CheckChange func(coveredSince time.Time) error
	// ArrivedAt is when the request arrived. It is set with CheckChange.
	ArrivedAt time.Time

	router *Router
	target rpc.Target
}

// NewAdminCall returns a call whose first attempt goes to the presumed root leader.
func (r *Router) NewAdminCall() *AdminCall {
	return &AdminCall{router: r, target: r.GetLeader(clustermap.RootGroupID)}
}

// Attempt waits for the answer of one replica until deadline plus WorkTimeout, or until that node stops answering probes.
func (c *AdminCall) Attempt(request *wire.AdminRequest, deadline time.Time) (*wire.AdminResponse, error) {
	ctx, cancel := context.WithDeadline(context.Background(), deadline.Add(c.WorkTimeout))
	defer cancel()
	target := c.target
	go func() {
		c.router.waitForSilence(ctx, target)
		cancel()
	}()
	if request.Method == http.MethodGet {
		return c.sendRequest(ctx, request)
	}
	if c.CheckChange != nil {
		surveyed := make(chan struct{})
		c.router.SurveyWitnessUptimes(func() { close(surveyed) })
		<-surveyed
	}
	// The receiver enforces the deadline of a change, because this process or the network may delay the send.
	sentAt := time.Now()
	response, err := c.sendRequest(ctx, &wire.AdminRequest{IsTimeRequest: true})
	if err != nil {
		return nil, rpc.Errorf(rpc.CodeUnavailable, "the change was not sent: %v", err)
	}
	request = request.CloneVT()
	request.Deadline = &wire.ProcessTime{
		ProcessId: response.Time.GetProcessId(), UptimeMs: response.Time.GetUptimeMs() + time.Until(deadline).Milliseconds(),
	}
	if c.CheckChange == nil {
		return c.sendRequest(ctx, request)
	}
	pauses, current, replicaNodeIDs := &c.router.Pauses, c.router.Maps.Get(), []uint32(nil)
	pauses.RecordUptime(target.NodeID, response.Time, sentAt, bootclock.Read())
	var coveredSince time.Time
	if current.HasFeatureLevel(release.FeatureLevel3) { // Each restart of release 33871786 leaves a gap.
		replicaNodeIDs = current.OrderReplicaNodes(clustermap.RootGroupID, 0)
		request.VoterDeadlines = pauses.ConvertDeadline(replicaNodeIDs, c.ArrivedAt, deadline, time.Now())
		coveredSince = pauses.GetCoveredSince([]*wire.VoterTime{{NodeId: target.NodeID}})
	}
	if err := c.CheckChange(coveredSince); err != nil {
		c.target, _ = c.router.selectAfterFailure(clustermap.RootGroupID, target, err) // Another replica may have had no gap.
		return nil, rpc.Errorf(rpc.CodeUnavailable, "the change was not sent: %v", err)
	}
	if response, err = c.sendRequest(ctx, request); err != nil {
		c.router.SurveyUptimes(replicaNodeIDs, 0, func([]*wire.VoterTime) {}) // A voter may have restarted.
	}
	return response, err
}

func (c *AdminCall) sendRequest(ctx context.Context, request *wire.AdminRequest) (*wire.AdminResponse, error) {
	response, err := wire.CallAdmin.Call(ctx, c.router.Client, c.target, request)
	if err != nil {
		c.target, _ = c.router.selectAfterFailure(clustermap.RootGroupID, c.target, err)
	}
	return response, err
}

// waitForSilence returns when a control node fails a probe, or ctx ends.
func (r *Router) waitForSilence(ctx context.Context, target rpc.Target) {
	for timeout := firstProbeTimeout; pace.Sleep(ctx, probeInterval); timeout = probeTimeout {
		probeCtx, cancel := context.WithTimeout(ctx, timeout)
		_, err := wire.WatchMap.Call(probeCtx, r.Client, target, &wire.WatchMapRequest{KnownEpoch: math.MaxUint64})
		cancel()
		if err != nil {
			return
		}
	}
}
