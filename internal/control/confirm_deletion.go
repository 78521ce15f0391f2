package control

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// listHoldings does not use n.Maps, which may have come from another node's replica.
func (n *controlNode) listHoldings(ctx context.Context, call *rpc.Incoming, _ *wire.Empty) (*wire.Holdings, error) {
	replica, err := n.waitForRootBarrier(ctx)
	if err != nil {
		return nil, err
	}
	return replica.machine.GetState().Map.ListHoldings(call.Peer.NodeID), replica.CheckIndependence()
}

func (n *controlNode) confirmPurge(ctx context.Context, _ *rpc.Incoming, request *wire.ConfirmPurgeRequest) (*wire.Empty, error) {
	replica, err := n.waitForRootBarrier(ctx)
	if err != nil {
		return nil, err
	}
	state := replica.machine.GetState()
	if err := checkPurge(state.Map, state.Tenants.FindByID(request.TenantId)); err != nil {
		return nil, fmt.Errorf("tenant %016x on node %s: %w", request.TenantId, n.Identity.Name, err)
	}
	return &wire.Empty{}, replica.CheckIndependence()
}

// checkPurge accepts a nil tenant.
func checkPurge(current *clustermap.Map, tenant *wire.Tenant) error {
	if tenant.GetState() != wire.TenantState_TENANT_STATE_PURGING {
		return rpc.Errorf(rpc.CodeInvalid, "the root replica is not purging the tenant")
	}
	// A restored root group may have lost the restore of the tenant on all replicas.
	if len(current.PlacementGroups) > 0 && !current.IsTrusted() {
		return rpc.Errorf(rpc.CodeUnavailable, "the storage nodes have not confirmed the history of epoch %d", current.Epoch)
	}
	return nil
}

// requestPurgeConfirmation asks a second replica, because a damaged leader may have lost the restore of the tenant.
func (n *controlNode) requestPurgeConfirmation(ctx context.Context, tenantID uint64) error {
	current, request := n.Maps.Get(), &wire.ConfirmPurgeRequest{TenantId: tenantID}
	nodeIDs := current.OrderReplicaNodes(clustermap.RootGroupID, rand.Uint32(), n.Identity.NodeID)
	if _, _, err := routing.CallAny(ctx, n.Client, current, nodeIDs, wire.ConfirmPurge, request, readBarrierTimeout); err != nil {
		if rpc.Classify(err).Code == rpc.CodeInvalid {
			n.host.RequestScrub() // It decides which replica is damaged.
		}
		return fmt.Errorf("confirm the purge with a second replica: %w", err)
	}
	return nil
}
