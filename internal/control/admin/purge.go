package admin

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/broadcast"
	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

// parseTenantID accepts no name, because a purge is irreversible and several deleted tenants can share one.
func (c *call) parseTenantID() (uint64, error) {
	text := c.PathValue("id")
	tenantID, err := strconv.ParseUint(text, 16, 64)
	if err != nil || len(text) != 2*wire.TenantIDSize {
		return 0, root.Refuse(root.ReasonInvalid, "id is %.140q; expected a deleted tenant's 16 hexadecimal digits, as `certkv tenant show NAME` prints them", text)
	}
	return tenantID, nil
}

// startPurge only ends the tenant's retention. The root leader then purges it like any other.
func startPurge(c *call) (int, any, error) {
	tenantID, err := c.parseTenantID()
	if err != nil {
		return 0, nil, err
	}
	if !c.state.Map.HasFeatureLevel(release.FeatureLevel3) {
		return 0, nil, root.Refuse(root.ReasonConflict, "feature level is %d, and a purge on request needs level %d; finish the upgrade first",
			c.state.Map.Settings.GetFeatureLevel(), release.FeatureLevel3)
	}
	if c.state.Map.Settings.GetIsCollectionPaused() {
		return 0, nil, root.Refuse(root.ReasonConflict, "collection is paused, so no tenant is purged; see `certkv settings`")
	}
	tenant := c.state.Tenants.FindByID(tenantID)
	if tenant.GetState() == wire.TenantState_TENANT_STATE_DELETED {
		for _, other := range c.state.Tenants.ListMonitored() {
			if other.Name == tenant.Name && other.State == tenant.State && other.Id != tenantID && other.DeletedAtMs < tenant.DeletedAtMs {
				return 0, nil, root.Refuse(root.ReasonConflict, "the name %q would then select the tenant %016x, which was deleted earlier; purge that one first, or restore it, for which no active tenant may have the name", tenant.Name, other.Id)
			}
		}
		c.waitForConfirmation() // The state machine refuses the purge until a new leader's history is confirmed.
		change := &root.SetTenantState{TenantId: tenantID, State: wire.TenantState_TENANT_STATE_PURGING, EndsRetention: true}
		if err := c.propose(&root.Command{Kind: &root.Command_SetTenantState{SetTenantState: change}}); err != nil {
			return 0, nil, err
		}
	}
	purge, err := c.describePurge(tenantID)
	if err == nil && tenant != nil {
		purge.TenantName = tenant.Name
	}
	return http.StatusAccepted, purge, err
}

func getPurge(c *call) (int, any, error) {
	tenantID, err := c.parseTenantID()
	if err != nil {
		return 0, nil, err
	}
	purge, err := c.describePurge(tenantID)
	return http.StatusOK, purge, err
}

func (c *call) describePurge(tenantID uint64) (*api.Purge, error) {
	purge := &api.Purge{TenantID: fmt.Sprintf("%016x", tenantID), IsCollectionPaused: c.state.Map.Settings.GetIsCollectionPaused()}
	switch tenant := c.state.Tenants.FindByID(tenantID); {
	case tenant == nil: // The directory drops a tenant once every index group has its tombstone, and the sweeps follow.
	case tenant.State == wire.TenantState_TENANT_STATE_PURGING:
		return purge, nil
	case tenant.State == wire.TenantState_TENANT_STATE_DELETED:
		return nil, root.Refuse(root.ReasonConflict, "the purge of tenant %q has not started", tenant.Name)
	default:
		return nil, root.Refuse(root.ReasonConflict, "tenant %q is active; only a deleted tenant is purged", tenant.Name)
	}
	groupIDs := c.state.Map.ListIndexGroups()
	purgedIDs := broadcast.FindPurgedTenants(c.Context(), c.router, groupIDs, []uint64{tenantID}, usageTimeout)
	if len(slices.Concat(slices.Collect(maps.Values(purgedIDs))...)) == 0 {
		if len(purgedIDs) < len(groupIDs) {
			return nil, &httpError{http.StatusServiceUnavailable, "unavailable", fmt.Sprintf("only %d of %d index groups answer", len(purgedIDs), len(groupIDs))}
		}
		return nil, &httpError{http.StatusNotFound, "tenant_not_found", fmt.Sprintf("no tenant has or had id %s", purge.TenantID)}
	}
	usage := c.measureUsage(tenantID)
	purge.AreKeysRemoved = usage != nil && usage.KeyCount == 0 && usage.HistoryBytes == 0 && !c.mayBeMoving(tenantID)
	return purge, nil
}

// mayBeMoving reports whether a group may store heads of the tenant that it does not own, which no usage counts.
func (c *call) mayBeMoving(tenantID uint64) bool {
	record := &wire.MoveRecord{}
	return record.UnmarshalVT(c.state.Moves.State) != nil || slices.ContainsFunc(append(record.ConcurrentMoves, record), func(move *wire.MoveRecord) bool {
		return move.Span != nil && !move.IsFinished && keyspan.Overlaps(move.Span, keyspan.ForTenant(tenantID))
	})
}
