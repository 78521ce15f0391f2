package routing

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/incarnation"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/bootclock"
	"github.com/corvane/certkv/internal/platform/pace"
)

// WaitForTenants returns once a majority of the stable voters of every index group of current has version of the tenant
// directory, or when ctx ends. Responses after maxWait do not count. It returns the groups that lack that majority.
// current must be from after the revocation.
//
// A restarted node asks the others for the directory, so the counted processes must all have had it at one instant.
// No clock shows that across a pause of this machine, so the survey repeats until each of them has answered twice.
func (r *Router) WaitForTenants(ctx context.Context, current *clustermap.Map, version uint64, maxWait time.Duration) (pendingGroupIDs []uint32) {
	request := &wire.WatchTenantsRequest{KnownVersion: version - 1, WaitMs: uint32(maxWait.Milliseconds())}
	hasVersion := func(response *wire.WatchTenantsResponse) bool { return response.Delta.GetVersion() >= version }
	type process struct {
		nodeID        uint32
		incarnationID uint64
	}
	counted, start := map[process]bool{}, bootclock.Read()
	isCounted := func(group *wire.Group, response *wire.WatchTenantsResponse) bool {
		hasRejoined := slices.Contains(response.RejoinedGroupIds, group.Id)
		if sender := response.Incarnations.GetSender(); hasRejoined {
			counted[process{sender.GetNodeId(), sender.GetId()}] = true
		}
		return hasRejoined
	}
	for {
		previousCount := len(counted)
		pendingGroupIDs = current.ListIndexGroups()
		for pending := range r.surveyTenants(ctx, current, request, hasVersion, isCounted) {
			if bootclock.GetElapsed(start) > maxWait {
				break
			}
			pendingGroupIDs = slices.Clone(pending)
		}
		if len(pendingGroupIDs) > 0 || len(counted) == previousCount {
			return pendingGroupIDs
		}
	}
}

// ConfirmTenants passes the responses of the index groups' voters to apply, which adds them to tenants and is called
// concurrently. At the start and after each response it yields the number of groups that confirm tenants. With one,
// tenants has every revocation for which WaitForTenants succeeded before the call, whichever map that used:
//
//   - With the same stable voters, the two majorities intersect.
//   - Earlier voters cover only versions up to the group's TenantVersion, which tenants must have reached.
//   - Later voters exist only after a majority of these has left their Raft configuration, and so no longer counts.
//   - If the majorities share only a node with two processes, the newer one has rejoined, so another of these voters knows it.
func (r *Router) ConfirmTenants(ctx context.Context, tenants *clustermap.Tenants, apply func(*wire.WatchTenantsResponse) error) iter.Seq2[int, int] {
	return func(yield func(confirmedCount, groupCount int) bool) {
		current := r.Maps.Get()
		knownVersion, _ := tenants.Watch()
		accept := func(response *wire.WatchTenantsResponse) bool {
			return apply(response) == nil && len(response.Groups) > 0
		}
		isCounted := func(group *wire.Group, response *wire.WatchTenantsResponse) bool {
			version, _ := tenants.Watch()
			return version >= group.TenantVersion && slices.ContainsFunc(response.Groups, func(reported *wire.GroupVoters) bool {
				return reported.GroupId == group.Id && slices.Equal(reported.Voters, getStableVoters(group))
			})
		}
		groupCount := len(current.ListIndexGroups())
		for pendingGroupIDs := range r.surveyTenants(ctx, current, &wire.WatchTenantsRequest{KnownVersion: knownVersion}, accept, isCounted) {
			if !yield(groupCount-len(pendingGroupIDs), groupCount) {
				return
			}
		}
	}
}

// getStableVoters returns the voters that the group had when it was created or last settled.
func getStableVoters(group *wire.Group) []uint64 {
	if len(group.StableVoters) > 0 {
		return group.StableVoters
	}
	return group.Voters
}

// surveyTenants repeats request to every stable voter of an index group of current, until ctx ends. At the start and after
// each response for which accept returns true, it yields the groups in which isCounted holds for
// no majority. accept is called concurrently.
func (r *Router) surveyTenants(ctx context.Context, current *clustermap.Map, request *wire.WatchTenantsRequest,
	accept func(*wire.WatchTenantsResponse) bool, isCounted func(*wire.Group, *wire.WatchTenantsResponse) bool,
) iter.Seq[[]uint32] {
	type answer struct {
		nodeID   uint32
		response *wire.WatchTenantsResponse
	}
	return func(yield func(pendingGroupIDs []uint32) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		pendingGroupIDs, responses := current.ListIndexGroups(), map[uint32]*wire.WatchTenantsResponse{}
		for _, groupID := range pendingGroupIDs {
			for _, replicaID := range getStableVoters(current.Groups[groupID]) {
				responses[clustermap.GetReplicaNodeID(replicaID)] = nil
			}
		}
		answers := make(chan answer, len(responses))
		for nodeID := range responses {
			go func() {
				for isActive := true; isActive; isActive = pace.Sleep(ctx, pollRetryDelay) {
					if response, err := wire.WatchTenants.Call(ctx, r.Client, current.GetTarget(nodeID), request); err == nil && accept(response) {
						select {
						case answers <- answer{nodeID, response}:
						case <-ctx.Done():
						}
					}
				}
			}()
		}
		for yield(pendingGroupIDs) && len(pendingGroupIDs) > 0 {
			select {
			case received := <-answers:
				responses[received.nodeID] = received.response
			case <-ctx.Done():
				return
			}
			pendingGroupIDs = slices.DeleteFunc(pendingGroupIDs, func(groupID uint32) bool { return hasMajority(current.Groups[groupID], responses, isCounted) })
		}
	}
}

func hasMajority(group *wire.Group, responses map[uint32]*wire.WatchTenantsResponse, isCounted func(*wire.Group, *wire.WatchTenantsResponse) bool) bool {
	voters, count := getStableVoters(group), 0
	isSuperseded := func(response *wire.WatchTenantsResponse) bool {
		return slices.ContainsFunc(voters, func(replicaID uint64) bool {
			return incarnation.KnowsSuccessor(responses[clustermap.GetReplicaNodeID(replicaID)].GetIncarnations(), response.Incarnations.GetSender())
		})
	}
	for _, replicaID := range voters {
		if response := responses[clustermap.GetReplicaNodeID(replicaID)]; response != nil && isCounted(group, response) && !isSuperseded(response) {
			count++
		}
	}
	return count > len(voters)/2
}
