package routing

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/pace"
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
	target := r.selectNext(r.listControlNodes(r.Maps.Get()), rpc.Target{})
	slack := firstPollSlack
	for failureCount := 0; ctx.Err() == nil; {
		pollCtx, cancel := context.WithTimeout(ctx, pollWait+slack)
		hasRootContact, err := poll(pollCtx, target)
		cancel()
		r.lacksRootContact.Store(!hasRootContact)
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
			target = r.selectNext(r.listControlNodes(r.Maps.Get()), target)
		}
	}
}

// LacksRootContact reports whether the last poll found no control node that hears from the root leader.
func (r *Router) LacksRootContact() bool { return r.lacksRootContact.Load() }

// FollowMap keeps r.Maps current until ctx ends.
func (r *Router) FollowMap(ctx context.Context, logger *slog.Logger) {
	contact := newContactLog(logger, time.Now())
	r.pollControlNodes(ctx, logger, mapPollWait, func(ctx context.Context, target rpc.Target) (bool, error) {
		response, err := r.FetchMap(ctx, target, mapPollWait)
		contact.recordPoll(response.GetHasRootContact(), err, time.Now())
		return response.GetHasRootContact(), err
	})
}

// FetchMap applies the map of target to r.Maps, and waits up to wait for a newer one.
func (r *Router) FetchMap(ctx context.Context, target rpc.Target, wait time.Duration) (*wire.WatchMapResponse, error) {
	current := r.Maps.Get()
	response, err := r.fetchDelta(ctx, target, current.Epoch, wait)
	if errors.Is(err, clustermap.ErrDiverged) && !current.IsTrusted() {
		return r.fetchDelta(ctx, target, 0, 0) // The map came from control disks that have since been replaced.
	}
	return response, err
}

func (r *Router) fetchDelta(ctx context.Context, target rpc.Target, knownEpoch uint64, wait time.Duration) (*wire.WatchMapResponse, error) {
	response, err := wire.WatchMap.Call(ctx, r.Client, target, &wire.WatchMapRequest{KnownEpoch: knownEpoch, WaitMs: uint32(wait.Milliseconds())})
	if err != nil {
		return nil, err
	}
	delta := &wire.MapDelta{}
	if err := delta.UnmarshalVT(response.Delta); err != nil {
		return nil, err
	}
	if err := r.Maps.Apply(delta); err != nil {
		return nil, err
	}
	return response, nil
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
		_, _ = r.FetchMap(fetchCtx, r.GetLeader(clustermap.RootGroupID), 0)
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
