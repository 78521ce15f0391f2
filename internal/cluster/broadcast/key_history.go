package broadcast

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/pace"
)

// readingQuotaFactor replaces the quota while a tenant reads its history. A revert needs room for the current values,
// those that it restores and those that it replaces, or it would prune what it has yet to read.
const readingQuotaFactor = 3

// getHistorySetting takes any id. A deleted tenant keeps its history until it is purged.
func getHistorySetting(tenants *clustermap.Tenants, tenantID uint64) *wire.HistorySetting {
	return &wire.HistorySetting{TenantId: tenantID, PeriodSeconds: tenants.FindByID(tenantID).GetHistorySeconds()}
}

// ComputeExcessShare returns the share of a tenant's history that does not fit into quotaBytes beside its keys.
func (u Usage) ComputeExcessShare(quotaBytes uint64) float64 {
	limit := float64(quotaBytes)
	if u.IsHistoryBeingRead {
		limit *= readingQuotaFactor
	}
	if quotaBytes == 0 || !u.IsComplete || u.HistoryBytes == 0 {
		return 0
	}
	return min(max((float64(u.ChargedBytes+u.HistoryBytes)-limit)/float64(u.HistoryBytes), 0), 1)
}

// SetTenantHistory sends a tenant's current setting to its groups. It reports whether all of its keys have that within timeout.
func SetTenantHistory(ctx context.Context, router *routing.Router, tenants *clustermap.Tenants, tenantID uint64, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		version, _ := tenants.Watch()
		settings := []*wire.HistorySetting{getHistorySetting(tenants, tenantID)}
		responses, _ := Call(ctx, router, router.Maps.Get().ListTenantGroups(tenantID), wire.SetHistory, timeout, func(groupID uint32) *wire.SetHistoryRequest {
			return &wire.SetHistoryRequest{GroupId: groupID, DirectoryVersion: version, Settings: settings}
		})
		var applied keyspan.Set
		for _, response := range responses {
			applied = applied.Union(response.GetAppliedSpans())
		}
		if isComplete := applied.Covers(keyspan.ForTenant(tenantID)); isComplete || !pace.Sleep(ctx, routing.RetryDelay) {
			return isComplete
		}
	}
}

// SetAllHistories sends each group the settings of those of tenantIDs that are routed to it, and then those of the other
// tenants whose history it keeps. It reports whether any group has named such a tenant.
func SetAllHistories(ctx context.Context, router *routing.Router, tenants *clustermap.Tenants, tenantIDs []uint64, timeout time.Duration) (hasUnlisted bool, _ error) {
	version, _ := tenants.Watch()
	current, settings, quotas := router.Maps.Get(), map[uint32][]*wire.HistorySetting{}, map[uint64]uint64{}
	for _, tenantID := range tenantIDs {
		if quotaBytes := tenants.FindByID(tenantID).GetQuotaBytes(); quotaBytes > 0 {
			quotas[tenantID] = quotaBytes
		}
	}
	usages := MeasureUsage(ctx, router, slices.Collect(maps.Keys(quotas)), timeout)
	for _, tenantID := range tenantIDs {
		setting := getHistorySetting(tenants, tenantID)
		setting.ExcessShare = usages[tenantID].ComputeExcessShare(quotas[tenantID])
		for _, groupID := range current.ListTenantGroups(tenantID) {
			settings[groupID] = append(settings[groupID], setting)
		}
	}
	sendSettings := func(groupIDs []uint32) ([]*wire.SetHistoryResponse, error) {
		return Call(ctx, router, groupIDs, wire.SetHistory, timeout, func(groupID uint32) *wire.SetHistoryRequest {
			return &wire.SetHistoryRequest{GroupId: groupID, DirectoryVersion: version, Settings: settings[groupID]}
		})
	}
	groupIDs := current.ListIndexGroups()
	responses, err := sendSettings(groupIDs)
	clear(settings)
	for index, response := range responses {
		for _, tenantID := range response.GetUnlistedTenantIds() {
			settings[groupIDs[index]] = append(settings[groupIDs[index]], getHistorySetting(tenants, tenantID))
		}
	}
	_, unlistedErr := sendSettings(slices.Collect(maps.Keys(settings)))
	return len(settings) > 0, errors.Join(err, unlistedErr)
}
