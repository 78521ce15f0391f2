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
	overdueMapDelay = 100 * time.Millisecond
)

// pollControlNodes repeats poll until ctx ends. It stays with a node while that node hears from the root leader, and is not late.
func (r *Router) pollControlNodes(ctx context.Context, logger *slog.Logger,
	poll func(target rpc.Target, slack time.Duration) (hasRootContact, isLate bool, err error),
) {
	target := r.selectNext(r.listControlNodes(r.Maps.Get()), rpc.Target{})
	slack := firstPollSlack
	for failureCount := 0; ctx.Err() == nil; {
		hasRootContact, isLate, err := poll(target, slack)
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
		if !hasRootContact || isLate {
			target = r.selectNext(r.listControlNodes(r.Maps.Get()), target)
		}
	}
}

// LacksRootContact reports whether the last poll found no control node that hears from the root leader.
func (r *Router) LacksRootContact() bool { return r.lacksRootContact.Load() }

// FollowMap keeps r.Maps current until ctx ends.
func (r *Router) FollowMap(ctx context.Context, logger *slog.Logger) {
	contact := newContactLog(logger, time.Now())
	r.pollControlNodes(ctx, logger, func(target rpc.Target, slack time.Duration) (bool, bool, error) {
		response, err := r.fetchMap(ctx, target, mapPollWait, slack)
		contact.recordPoll(response.GetHasRootContact(), err, time.Now())
		return response.GetHasRootContact(), r.wasMapOverdue.Swap(false), err
	})
}

// FetchMap applies the map of target to r.Maps, and waits up to wait for a newer one.
func (r *Router) FetchMap(ctx context.Context, target rpc.Target, wait time.Duration) (*wire.WatchMapResponse, error) {
	return r.fetchMap(ctx, target, wait, firstPollSlack)
}

func (r *Router) fetchMap(ctx context.Context, target rpc.Target, wait, slack time.Duration) (*wire.WatchMapResponse, error) {
	current := r.Maps.Get()
	response, err := r.fetchDelta(ctx, target, current, wait, slack)
	if errors.Is(err, clustermap.ErrDiverged) && !current.IsTrusted() {
		return r.fetchDelta(ctx, target, &clustermap.Map{}, 0, slack) // The map came from control disks that have since been replaced.
	}
	return response, err
}

func (r *Router) fetchDelta(ctx context.Context, target rpc.Target, known *clustermap.Map, wait, slack time.Duration) (*wire.WatchMapResponse, error) {
	request := &wire.WatchMapRequest{KnownEpoch: known.Epoch, WaitMs: uint32(wait.Milliseconds())}
	if r.StorageNodeID != 0 {
		request.Filter = known.BuildFilter(r.StorageNodeID)
	}
	response, _, err := wire.WatchMap.Transfer(ctx, r.Client, target, request, wait+slack)
	if err != nil {
		return nil, err
	}
	delta := &wire.MapDelta{}
	if err := delta.UnmarshalVT(response.Delta); err != nil {
		return nil, err
	}
	if request.Filter != nil && delta.BaseEpoch != 0 {
		err = r.Maps.ApplyTo(known, delta)
	} else {
		err = r.Maps.Apply(delta)
	}
	if err != nil {
		return nil, err
	}
	return response, nil
}

// FetchOverdueMap asks the root leader for epoch, which some node has, unless FollowMap delivers it first. FollowMap then
// leaves the control node that was late. After a failure, FollowMap or the next heartbeat delivers the epoch.
func (r *Router) FetchOverdueMap(ctx context.Context, epoch uint64) {
	if r.Maps.Get().Epoch >= epoch {
		return
	}
	waitCtx, cancelWait := context.WithTimeout(ctx, overdueMapDelay)
	defer cancelWait()
	if _, err := r.Maps.WaitForEpoch(waitCtx, epoch); err == nil || !r.isFetchingOverdueMap.CompareAndSwap(false, true) {
		return
	}
	r.wasMapOverdue.Store(true)
	// A transfer that progresses outlives the heartbeat, so that the next heartbeats neither wait for it nor repeat it.
	fetchCtx, finishFetch := context.WithTimeout(ctx, pollSlack)
	go func() {
		defer finishFetch()
		defer r.isFetchingOverdueMap.Store(false)
		_, _ = r.fetchMap(context.WithoutCancel(ctx), r.GetLeader(clustermap.RootGroupID), 0, pollSlack)
	}()
	_, _ = r.Maps.WaitForEpoch(fetchCtx, epoch) // The caller reads the map itself.
}

// FollowTenants keeps tenants current until ctx ends. It calls onContact after every answer of a control node.
func (r *Router) FollowTenants(ctx context.Context, logger *slog.Logger, tenants *clustermap.Tenants, onContact func()) {
	r.pollControlNodes(ctx, logger, func(target rpc.Target, slack time.Duration) (bool, bool, error) {
		version, _ := tenants.Watch()
		request := &wire.WatchTenantsRequest{KnownVersion: version, WaitMs: uint32(tenantPollWait.Milliseconds())}
		response, _, err := wire.WatchTenants.Transfer(ctx, r.Client, target, request, tenantPollWait+slack)
		if err == nil && response.Delta != nil {
			err = tenants.Apply(response.Delta)
		}
		if err != nil {
			return false, false, err
		}
		onContact()
		return response.HasRootContact, false, nil
	})
}
