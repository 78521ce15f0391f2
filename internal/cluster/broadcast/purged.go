package broadcast

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/pace"
)

// CanFindLostPurges reports whether the root group may have lost the purge of a tenant, and index groups can tell.
func CanFindLostPurges(current *clustermap.Map) bool {
	return wire.GetRecoveryGeneration(current.Epoch) > 0 && current.CheckHistory() == nil
}

// FindPurgedTenants returns, for each of groupIDs that answers within timeout, those of tenantIDs that it has purged.
// A second replica confirms them, because one may be damaged.
func FindPurgedTenants(ctx context.Context, router *routing.Router, groupIDs []uint32, tenantIDs []uint64, timeout time.Duration) map[uint32][]uint64 {
	var mutex sync.Mutex
	current, purgedIDs := router.Maps.Get(), map[uint32][]uint64{}
	// The result shows which groups have failed.
	_ = pace.CallAll(ctx, pace.SystemRuntime{}, timeout, groupIDs, func(ctx context.Context, groupID uint32) error {
		askReplica := func(tenantIDs []uint64, excludedNodeIDs ...uint32) (*wire.FindPurgedTenantsResponse, uint32, error) {
			request := &wire.FindPurgedTenantsRequest{GroupId: groupID, TenantIds: tenantIDs}
			nodeIDs := current.OrderReplicaNodes(groupID, rand.Uint32(), excludedNodeIDs...)
			return routing.CallAny(ctx, router.Client, current, nodeIDs, wire.FindPurgedTenants, request, timeout)
		}
		response, nodeID, err := askReplica(tenantIDs)
		if err == nil && len(response.TenantIds) > 0 {
			response, _, err = askReplica(response.TenantIds, nodeID)
		}
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			purgedIDs[groupID] = response.TenantIds
		}
		return err
	})
	return purgedIDs
}
