package routing

import (
	"context"
	"log/slog"
	"time"

	"github.com/corvane/certkv/internal/clustermap"
	"github.com/corvane/certkv/internal/pace"
	"github.com/corvane/certkv/internal/rpc"
	"github.com/corvane/certkv/internal/wire"
)

const (
	// The wait and pollSlack bound how long a paused or unreachable control node delays an update. The
	// map's wait can be long, because each heartbeat also fetches a map that is overdue.
	mapPollWait    = 5 * time.Second
	tenantPollWait = time.Second
	pollSlack      = 750 * time.Millisecond
	// The first response is the whole map or directory, while every other node may be starting too.
	firstPollSlack  = 5 * time.Second
	pollRetryDelay  = 100 * time.Millisecond
	overdueMapDelay = 50 * time.Millisecond
)

// pollControlNodes repeats poll until ctx ends. It stays with a node while that node hears from the root leader.
func (r *Router) pollControlNodes(ctx context.Context, logger *slog.Logger, pollWait time.Duration, poll func(context.Context, rpc.Target) (hasRootContact bool, err error)) {
	target := selectNext(r.listControlNodes(r.Maps.Get()), rpc.Target{})
	slack := firstPollSlack
	for failureCount := 0; ctx.Err() == nil; {
		pollCtx, cancel := context.WithTimeout(ctx, pollWait+slack)
		hasRootContact, err := poll(pollCtx, target)
		cancel()
		if err == nil {
			slack, failureCount = pollSlack, 0
		} else {
			logger.Debug("poll failed", "address", target.Address, "error", err)
			// A large delta needs longer than an empty one.
			slack = min(slack+pollSlack, firstPollSlack)
			pace.Sleep(ctx, pollRetryDelay*time.Duration(min(failureCount, 5)))
			failureCount++
		}
		if !hasRootContact {
			target = selectNext(r.listControlNodes(r.Maps.Get()), target)
		}
	}
}

// FollowMap keeps r.Maps current until ctx ends.
func (r *Router) FollowMap(ctx context.Context, logger *slog.Logger) {
	contact := newContactLog(logger, time.Now())
	r.pollControlNodes(ctx, logger, mapPollWait, func(ctx context.Context, target rpc.Target) (bool, error) {
		hasRootContact, err := r.fetchMap(ctx, target, mapPollWait)
		contact.recordPoll(hasRootContact, err, time.Now())
		return hasRootContact, err
	})
}

func (r *Router) fetchMap(ctx context.Context, target rpc.Target, wait time.Duration) (hasRootContact bool, err error) {
	response, err := wire.WatchMap.Call(ctx, r.Client, target, &wire.WatchMapRequest{KnownEpoch: r.Maps.Get().Epoch, WaitMs: uint32(wait.Milliseconds())})
	if err != nil {
		return false, err
	}
	delta := &wire.MapDelta{}
	if err := delta.UnmarshalVT(response.Delta); err != nil {
		return false, err
	}
	return response.HasRootContact, r.Maps.Apply(delta)
}

// fetchOverdueMap asks the root leader for epoch, which it has announced, unless FollowMap delivers it
// first. After a failure, FollowMap or the next heartbeat delivers it.
func (r *Router) fetchOverdueMap(ctx context.Context, epoch uint64) {
	if r.Maps.Get().Epoch >= epoch {
		return
	}
	waitCtx, cancelWait := context.WithTimeout(ctx, overdueMapDelay)
	defer cancelWait()
	if _, err := r.Maps.WaitForEpoch(waitCtx, epoch); err != nil {
		fetchCtx, cancelFetch := context.WithTimeout(ctx, pollSlack)
		defer cancelFetch()
		_, _ = r.fetchMap(fetchCtx, r.GetLeader(clustermap.RootGroupID), 0)
	}
}

// FollowTenants keeps tenants current until ctx ends. It calls onContact after every answer of a control node.
func (r *Router) FollowTenants(ctx context.Context, logger *slog.Logger, tenants *clustermap.Tenants, onContact func()) {
	r.pollControlNodes(ctx, logger, tenantPollWait, func(ctx context.Context, target rpc.Target) (bool, error) {
		version, _ := tenants.Watch()
		response, err := wire.WatchTenants.Call(ctx, r.Client, target, &wire.WatchTenantsRequest{KnownVersion: version, WaitMs: uint32(tenantPollWait.Milliseconds())})
		if err == nil && response.Delta != nil {
			err = tenants.Apply(response.Delta)
		}
		if err != nil {
			return false, err
		}
		onContact()
		return response.HasRootContact, nil
	})
}
