package control

import (
	"context"
	"slices"

	"github.com/corvane/certkv/internal/cluster/broadcast"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
	"github.com/corvane/certkv/internal/platform/pace"
)

// repeatLostDeletions asks each index group once per generation for the purges that the root group has lost. Such a
// tenant cannot stay active: a range move spreads its tombstone, which then removes the keys that it has put since.
func (l *leader) repeatLostDeletions(ctx context.Context) {
	checkedGenerations, isPurged := map[uint32]uint64{}, map[uint64]bool{} // by group id and by tenant id
	for pace.Sleep(ctx, tenantCheckInterval) {
		state := l.GetState()
		generation := wire.GetRecoveryGeneration(state.Map.Epoch)
		groupIDs := slices.DeleteFunc(state.Map.ListIndexGroups(), func(groupID uint32) bool { return checkedGenerations[groupID] == generation })
		if len(groupIDs) > 0 && broadcast.CanFindLostPurges(state.Map) {
			var tenantIDs []uint64
			for _, tenant := range state.Tenants.BuildDelta(0).Tenants {
				tenantIDs = append(tenantIDs, tenant.Id)
			}
			for groupID, purgedIDs := range broadcast.FindPurgedTenants(ctx, l.node.Router, groupIDs, tenantIDs, broadcastTimeout) {
				checkedGenerations[groupID] = generation
				for _, tenantID := range purgedIDs {
					isPurged[tenantID] = true
				}
			}
		}
		for tenantID := range isPurged {
			l.deleteIfActive(ctx, tenantID)
		}
	}
}

func (l *leader) deleteIfActive(ctx context.Context, tenantID uint64) {
	if tenant := l.GetState().Tenants.FindByID(tenantID); tenant != nil && tenant.State == wire.TenantState_TENANT_STATE_ACTIVE {
		change := &root.SetTenantState{TenantId: tenantID, State: wire.TenantState_TENANT_STATE_DELETED}
		err := l.Propose(ctx, &root.Command{Kind: &root.Command_SetTenantState{SetTenantState: change}})
		l.node.Logger.Warn("deleting a tenant whose purge the root group has lost", "tenant", tenant.Name, "error", err)
	}
}
