package control

import (
	"context"
	"time"

	"github.com/corvane/certkv/internal/cluster/broadcast"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	tenantCheckInterval = time.Second
	// Each tenant with a quota lengthens the interval, which bounds the cost: 40,000 are measured every 5 s.
	quotaIntervalPerTenant = 100 * time.Microsecond
	// While no tenant has a history, the groups are asked this often whether they still keep one.
	idleHistoryInterval = time.Minute
)

// enforceQuotas keeps Tenant.IsOverQuota in line with the usage that the index groups report.
func (l *leader) enforceQuotas(ctx context.Context) {
	var tenantIDs []uint64
	for pace.Sleep(ctx, tenantCheckInterval+time.Duration(len(tenantIDs))*quotaIntervalPerTenant) {
		tenants := l.GetState().Tenants
		tenantIDs = tenantIDs[:0]
		for _, tenant := range tenants.ListMonitored() {
			if tenant.State == wire.TenantState_TENANT_STATE_ACTIVE && tenant.QuotaBytes > 0 {
				tenantIDs = append(tenantIDs, tenant.Id)
			}
		}
		var commands []*root.Command
		for tenantID, usage := range broadcast.MeasureUsage(ctx, l.node.Router, tenantIDs, broadcastTimeout) {
			if tenant := tenants.FindByID(tenantID); tenant != nil && usage.IsComplete && tenant.IsOverQuota != root.IsOverQuota(tenant, usage.ChargedBytes) {
				update := &root.UpdateTenant{TenantId: tenantID, ValueBytes: &usage.ChargedBytes}
				commands = append(commands, &root.Command{Kind: &root.Command_UpdateTenant{UpdateTenant: update}})
			}
		}
		if len(commands) == 0 || l.MayBeRestored() {
			continue
		}
		if err := l.proposer.propose(ctx, 0, commands...); err != nil {
			l.node.Logger.Debug("cannot update quota flags", "error", err)
		}
	}
}

// maintainHistories repeats the tenants' settings to the index groups. That starts a history again after a reset, prunes it
// to the quota, and ends the one of a purged tenant.
func (l *leader) maintainHistories(ctx context.Context) {
	var tenantIDs []uint64
	var idleUntil time.Time
	for pace.Sleep(ctx, tenantCheckInterval+time.Duration(len(tenantIDs))*quotaIntervalPerTenant) {
		state := l.GetState()
		tenantIDs = tenantIDs[:0]
		for _, tenant := range state.Tenants.ListMonitored() {
			if tenant.HistorySeconds > 0 {
				tenantIDs, idleUntil = append(tenantIDs, tenant.Id), time.Time{}
			}
		}
		if time.Now().Before(idleUntil) || !state.Map.HasFeatureLevel(release.FeatureLevel3) || l.MayBeRestored() {
			continue
		}
		hasUnlisted, err := broadcast.SetAllHistories(ctx, l.node.Router, state.Tenants.Tenants, tenantIDs, broadcastTimeout)
		if err != nil {
			l.node.Logger.Debug("cannot send the history settings", "error", err)
		} else if len(tenantIDs) == 0 && !hasUnlisted {
			idleUntil = time.Now().Add(idleHistoryInterval)
		}
	}
}

// purgeTenants purges each deleted tenant whose retention period has ended.
func (l *leader) purgeTenants(ctx context.Context) {
	for pace.Sleep(ctx, tenantCheckInterval) {
		state := l.GetState()
		if state.Map.Settings.GetIsCollectionPaused() {
			continue // The state machine would refuse each attempt.
		}
		for _, tenant := range state.ListDueForPurge(l.GetClockMs()) {
			if err := l.purgeTenant(ctx, tenant.Id); err != nil {
				l.node.Logger.Warn("cannot purge a tenant yet", "tenant", tenant.Name, "error", err)
				break
			}
			l.node.Logger.Info("purged a tenant", "tenant", tenant.Name)
		}
	}
}

func (l *leader) purgeTenant(ctx context.Context, tenantID uint64) error {
	groupIDs := l.GetState().Map.ListIndexGroups()
	setState := func(state wire.TenantState) error {
		change := &root.SetTenantState{TenantId: tenantID, State: state, GroupIds: groupIDs}
		return l.Propose(ctx, &root.Command{Kind: &root.Command_SetTenantState{SetTenantState: change}})
	}
	if err := setState(wire.TenantState_TENANT_STATE_PURGING); err != nil {
		return err
	}
	if err := l.node.requestPurgeConfirmation(ctx, tenantID); err != nil {
		return err
	}
	_, err := broadcast.Call(ctx, l.node.Router, groupIDs, wire.PurgeTenant, broadcastTimeout, func(groupID uint32) *wire.PurgeTenantRequest {
		return &wire.PurgeTenantRequest{GroupId: groupID, TenantId: tenantID}
	})
	if err != nil {
		return err
	}
	return setState(wire.TenantState_TENANT_STATE_PURGED)
}
