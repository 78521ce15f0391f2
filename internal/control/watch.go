package control

import (
	"context"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	maxWatchWait = 30 * time.Second
	// A watcher that will try another node next waits only long enough not to spin.
	noContactWait        = time.Second
	noContactControlWait = 100 * time.Millisecond
	rootContactTimeout   = 3 * routing.HeartbeatInterval
	readBarrierTimeout   = 2 * time.Second
	maxCachedDeltas      = 16
)

// deltaCache shares the encoded deltas of the newest map between watchers.
type deltaCache struct {
	mutex   sync.Mutex
	epoch   uint64
	encoded map[deltaKey][]byte
}

type deltaKey struct {
	baseEpoch uint64
	hasRoutes bool
}

func (c *deltaCache) getDelta(holder *clustermap.Holder, key deltaKey) ([]byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current := holder.Get()
	if current.Epoch <= key.baseEpoch {
		return nil, nil
	}
	if current.Epoch != c.epoch || len(c.encoded) >= maxCachedDeltas {
		c.epoch, c.encoded = current.Epoch, map[deltaKey][]byte{}
	}
	if c.encoded[key] == nil {
		encoded, err := buildDelta(current, key).MarshalVT()
		if err != nil {
			return nil, err
		}
		c.encoded[key] = encoded
	}
	return c.encoded[key], nil
}

func buildDelta(current *clustermap.Map, key deltaKey) *wire.MapDelta {
	delta := current.BuildDelta(key.baseEpoch)
	if !key.hasRoutes {
		delta.Routes, delta.RoutesEpoch = nil, 0
	}
	return delta
}

// encodeDelta omits what a storage node does not need. Every range move would send it the whole table of routes, and the
// loss of a domain half of all placement groups.
func (n *controlNode) encodeDelta(peer *credentials.Identity, request *wire.WatchMapRequest) ([]byte, error) {
	current, key := n.Maps.Get(), deltaKey{request.KnownEpoch, peer.Role != credentials.RoleStorage}
	if request.Filter == nil || current.Epoch <= key.baseEpoch {
		return n.deltas.getDelta(n.Maps, key)
	}
	delta := buildDelta(current, key)
	clustermap.FilterDelta(delta, request.Filter, peer.NodeID)
	return delta.MarshalVT()
}

// hasRootContact reports whether peer should keep watching this node. A replica that knows a leader
// may still be unable to answer it, and so to advance; only a delivered heartbeat shows a round trip.
// Control nodes stay only with replicas of the root group, so that they cannot form a cycle.
func (n *controlNode) hasRootContact(peer *credentials.Identity) bool {
	if lastAt := n.Incarnations.GetHeartbeatTime(); lastAt == nil || time.Since(*lastAt) >= rootContactTimeout {
		return false
	}
	if replica := n.root.Load(); replica != nil {
		status := replica.Status()
		return status.IsCaughtUp && status.LeaderNode != 0 && !status.IsRemoved
	}
	return peer.Role != credentials.RoleControl
}

// waitForChange returns once getVersion exceeds known, the watcher's wait has passed, or ctx has ended.
func (n *controlNode) waitForChange(ctx context.Context, peer *credentials.Identity, known uint64, waitMs uint32, getVersion func() (uint64, <-chan struct{})) {
	wait := min(time.Duration(waitMs)*time.Millisecond, maxWatchWait)
	if !n.hasRootContact(peer) {
		wait = min(wait, noContactWait)
		if peer.Role == credentials.RoleControl {
			wait = min(wait, noContactControlWait)
		}
	}
	timer := time.NewTimer(wait)
	defer timer.Stop()
	for version, replaced := getVersion(); version <= known; version, replaced = getVersion() {
		select {
		case <-replaced:
		case <-timer.C:
			return
		case <-ctx.Done():
			return
		}
	}
}

// waitForRootBarrier returns once the local root replica has applied every entry committed before the call.
func (n *controlNode) waitForRootBarrier(ctx context.Context) (*rootReplica, error) {
	replica := n.root.Load()
	if replica == nil || replica.Status().LeaderNode == 0 {
		return nil, n.newNotLeaderError()
	}
	ctx, cancel := context.WithTimeout(ctx, readBarrierTimeout)
	defer cancel()
	if err := replica.WaitForReadBarrier(ctx); err != nil {
		return nil, rpc.Errorf(rpc.CodeNotLeader, "read barrier of the root group: %v", err)
	}
	if replica.HasDiverged() {
		return nil, errRootDiverged
	}
	return replica, nil
}

func (n *controlNode) watchMap(ctx context.Context, call *rpc.Incoming, request *wire.WatchMapRequest) (*wire.WatchMapResponse, error) {
	if !request.IsLinearizable {
		n.waitForChange(ctx, call.Peer, request.KnownEpoch, request.WaitMs, func() (uint64, <-chan struct{}) {
			current, replaced := n.Maps.Watch()
			return current.Epoch, replaced
		})
	} else if _, err := n.waitForRootBarrier(ctx); err != nil {
		return nil, err
	}
	delta, err := n.encodeDelta(call.Peer, request)
	return &wire.WatchMapResponse{Delta: delta, HasRootContact: n.hasRootContact(call.Peer), IsHistoryVerified: n.Verifier.IsVerified()}, err
}

func (n *controlNode) watchTenants(ctx context.Context, call *rpc.Incoming, request *wire.WatchTenantsRequest) (*wire.WatchTenantsResponse, error) {
	tenants := n.tenants
	if request.IsLinearizable {
		replica, err := n.waitForRootBarrier(ctx)
		if err != nil {
			return nil, err
		}
		// The directory of a contradicted history may lack tenants and revocations.
		if err := replica.machine.GetState().Map.CheckHistory(); err != nil {
			return nil, rpc.Errorf(rpc.CodeInvalid, "%v", err)
		}
		tenants = replica.machine.GetState().Tenants.Tenants
	} else {
		n.waitForChange(ctx, call.Peer, request.KnownVersion, request.WaitMs, tenants.Watch)
	}
	response := n.describeVoter()
	response.HasRootContact = n.hasRootContact(call.Peer)
	switch version, _ := tenants.Watch(); {
	case version == 0:
		return nil, rpc.Errorf(rpc.CodeUnavailable, "node %s has no tenant directory yet", n.Identity.Name)
	case version > request.KnownVersion:
		response.Delta = tenants.BuildDelta(request.KnownVersion)
	}
	return response, nil
}
