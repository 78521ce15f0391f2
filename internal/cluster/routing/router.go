// Package routing connects a node to the control layer: it finds group leaders, follows the map and
// the tenant directory, and keeps the node registered.
package routing

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/cluster/clocks"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/problem"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/pace"
)

// RetryDelay separates attempts that found no leader.
const RetryDelay = 20 * time.Millisecond

// Router remembers which node last led each group. It is safe for concurrent use.
type Router struct {
	Client *rpc.Client
	Maps   *clustermap.Holder
	// Problems is sent with every heartbeat, and shown in the cluster's status.
	Problems *problem.Set
	seeds    []string
	// OnConflict is called when the root leader refuses a registration because another process holds the identity.
	OnConflict func(refusal error)
	// DrawIndex returns a random index below count.
	DrawIndex func(count int) int
	// StorageNodeID is set on a storage node, whose map is current only in the placement groups that concern it.
	StorageNodeID uint32
	// NodeID selects the witnesses of a gateway's pauses.
	NodeID uint32
	// Pauses is consulted on a gateway, which passes it the times in the replies of other nodes.
	Pauses clocks.PauseDetector
	// Time decides the expiry of scoped tokens on a gateway.
	Time clocks.ClusterTime

	failingWitnessIDs    sync.Map // the witnesses whose last wire.GetUptime failed
	heartbeats           heartbeatSession
	lacksRootContact     atomic.Bool
	isFetchingOverdueMap atomic.Bool
	wasMapOverdue        atomic.Bool // since the last poll of FollowMap

	mutex   sync.RWMutex
	leaders map[uint32]rpc.Target
}

// NewRouter returns a Router that uses seeds, the addresses of some control nodes, until it has a map.
func NewRouter(client *rpc.Client, maps *clustermap.Holder, seeds []string) *Router {
	return &Router{Client: client, Maps: maps, Problems: &problem.Set{}, seeds: seeds, DrawIndex: rand.IntN, leaders: map[uint32]rpc.Target{}}
}

// GetLeader returns the best guess at the leader of groupID.
func (r *Router) GetLeader(groupID uint32) rpc.Target {
	r.mutex.RLock()
	target, ok := r.leaders[groupID]
	r.mutex.RUnlock()
	if !ok {
		r.ReportFailure(groupID, rpc.Target{}, &rpc.Error{})
		return r.GetLeader(groupID)
	}
	return target
}

// ReportFailure replaces the guess, if it is still failed, by the leader that err names or by the next
// replica. It returns that node, and whether err named another leader, in which case a retry need not wait.
func (r *Router) ReportFailure(groupID uint32, failed rpc.Target, err error) (next rpc.Target, hasHint bool) {
	next, hasHint = r.selectAfterFailure(groupID, failed, err)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.leaders[groupID] == failed {
		r.leaders[groupID] = next
	}
	return next, hasHint
}

// selectAfterFailure returns the leader that err names, or else the replica after failed.
func (r *Router) selectAfterFailure(groupID uint32, failed rpc.Target, err error) (next rpc.Target, hasHint bool) {
	current := r.Maps.Get()
	if hint := current.GetTarget(rpc.Classify(err).LeaderNodeID); hint.Address != "" && hint != failed {
		return hint, true
	}
	return r.selectNext(r.listReplicas(current, groupID), failed), false
}

func (r *Router) listReplicas(current *clustermap.Map, groupID uint32) (targets []rpc.Target) {
	for _, replicaID := range current.Groups[groupID].GetReplicaIds() {
		targets = append(targets, current.GetTarget(clustermap.GetReplicaNodeID(replicaID)))
	}
	if len(targets) == 0 {
		return r.listControlNodes(current)
	}
	return targets
}

// listControlNodes includes the seeds, because the addresses in an old map may all have changed.
func (r *Router) listControlNodes(current *clustermap.Map) (targets []rpc.Target) {
	for _, node := range current.Nodes {
		if node.Role == wire.Role_ROLE_CONTROL && node.State != wire.NodeState_NODE_STATE_REMOVED {
			targets = append(targets, current.GetTarget(node.Id))
		}
	}
	slices.SortFunc(targets, func(a, b rpc.Target) int { return cmp.Compare(a.NodeID, b.NodeID) })
	for _, address := range r.seeds {
		if !slices.ContainsFunc(targets, func(target rpc.Target) bool { return target.Address == address }) {
			targets = append(targets, rpc.Target{Address: address})
		}
	}
	return targets
}

// selectNext returns the candidate after previous, or a random one if previous is no candidate.
func (r *Router) selectNext(candidates []rpc.Target, previous rpc.Target) rpc.Target {
	if len(candidates) == 0 {
		return rpc.Target{}
	}
	index := slices.Index(candidates, previous)
	if index < 0 {
		index = r.DrawIndex(len(candidates))
	}
	return candidates[(index+1)%len(candidates)]
}

// CallLeader repeats an idempotent call until the group's leader answers it, a node refuses it with
// rpc.CodeInvalid or rpc.CodeConflict, or ctx ends. It returns the last failure. It passes over skippedNodeIDs.
func CallLeader[Q, R any, PQ rpc.Message[Q], PR rpc.Message[R]](ctx context.Context, router *Router, groupID uint32,
	method rpc.Method[Q, R, PQ, PR], request PQ, attemptTimeout time.Duration, skippedNodeIDs ...uint32,
) (PR, error) {
	return retryOnLeader(ctx, router, groupID, skippedNodeIDs, func(target rpc.Target) (*R, error) {
		attemptCtx, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		return method.Call(attemptCtx, router.Client, target, request)
	})
}

// TransferFromLeader is CallLeader for a response that may be large. An attempt does not time out while that is arriving.
func TransferFromLeader[Q, R any, PQ rpc.Message[Q], PR rpc.Message[R]](ctx context.Context, router *Router, groupID uint32,
	method rpc.Method[Q, R, PQ, PR], request PQ, attemptTimeout time.Duration,
) (PR, error) {
	return retryOnLeader(ctx, router, groupID, nil, func(target rpc.Target) (*R, error) {
		response, _, err := method.Transfer(ctx, router.Client, target, request, attemptTimeout)
		return response, err
	})
}

func retryOnLeader[R any](ctx context.Context, router *Router, groupID uint32, skippedNodeIDs []uint32, call func(rpc.Target) (*R, error)) (*R, error) {
	for attempt, target := 0, router.GetLeader(groupID); ; attempt++ {
		for range skippedNodeIDs {
			if slices.Contains(skippedNodeIDs, target.NodeID) {
				target, _ = router.selectAfterFailure(groupID, target, &rpc.Error{})
			}
		}
		response, err := call(target)
		if err == nil || rpc.Classify(err).Code == rpc.CodeInvalid || rpc.Classify(err).Code == rpc.CodeConflict {
			return response, err
		}
		hint, hasHint := router.ReportFailure(groupID, target, err)
		if !hasHint || attempt >= 2 {
			// The delay grows, so that 1,000 nodes that wait for an election do not slow it.
			pace.Sleep(ctx, RetryDelay*time.Duration(min(1+attempt/2, 10)))
		}
		if ctx.Err() != nil {
			return nil, err
		}
		// Another caller that the leader keeps refusing moves the shared guess away from it, possibly before each attempt.
		if target = hint; !hasHint {
			target = router.GetLeader(groupID)
		}
	}
}

// CallReplicas sends an idempotent request, which only a leader answers, once to every replica of the group at the same
// time. It returns the first answer and records its sender as the leader, or nil.
func CallReplicas[Q, R any, PQ rpc.Message[Q], PR rpc.Message[R]](ctx context.Context, router *Router, groupID uint32,
	method rpc.Method[Q, R, PQ, PR], request PQ,
) (answer PR) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var calls sync.WaitGroup
	for _, target := range router.listReplicas(router.Maps.Get(), groupID) {
		calls.Go(func() {
			response, err := method.Call(ctx, router.Client, target, request)
			router.mutex.Lock()
			defer router.mutex.Unlock()
			if err == nil && answer == nil {
				answer, router.leaders[groupID] = response, target
				cancel()
			}
		})
	}
	calls.Wait()
	return answer
}
