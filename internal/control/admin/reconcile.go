package admin

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/broadcast"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/scheduler"
)

const (
	findKeysTimeout  = 6 * time.Second
	maxMissingBodies = 100_000
	maxMissingKeys   = 20_000
)

func listMissing(c *call) (int, any, error) {
	losses := c.leader.ListLosses(maxMissingBodies * body.StorageIDSize)
	list := api.MissingList{
		MissingBodyCount: losses.Missing.Count, UnconfirmedGroupCount: losses.UnconfirmedGroupCount,
		UnresponsiveNodes: c.listNodeNames(losses.UnresponsiveNodeIDs),
	}
	var areUnconfirmedKeysTruncated bool
	var searches sync.WaitGroup
	searches.Go(func() { list.Keys, list.IsTruncated = c.findKeys(losses.Missing) })
	searches.Go(func() { list.UnconfirmedKeys, areUnconfirmedKeysTruncated = c.findKeys(losses.Unconfirmed) })
	searches.Wait()
	list.IsTruncated = list.IsTruncated || areUnconfirmedKeysTruncated
	return http.StatusOK, list, nil
}

// findKeys returns the sorted keys that reference bodies, and whether there may be more.
func (c *call) findKeys(bodies scheduler.Bodies) (keys []api.MissingKey, isTruncated bool) {
	ids := slices.Collect(slices.Chunk(bodies.StorageIDs, body.StorageIDSize))
	keys, isTruncated = []api.MissingKey{}, uint64(len(ids)) < bodies.Count
	if len(ids) == 0 {
		return keys, isTruncated
	}
	groupIDs := c.state.Map.ListIndexGroups()
	responses, err := broadcast.Call(c.Context(), c.router, groupIDs, wire.FindKeys, findKeysTimeout, func(groupID uint32) *wire.FindKeysRequest {
		return &wire.FindKeysRequest{GroupId: groupID, StorageIds: ids, Limit: maxMissingKeys}
	})
	for _, response := range responses {
		for index, indexKey := range response.GetKeys() {
			tenantID, key := wire.SplitIndexKey(indexKey)
			hash := body.Hash(response.StorageIds[index])
			if index < len(response.Hashes) {
				hash = body.Hash(response.Hashes[index])
			}
			keys = append(keys, api.MissingKey{Tenant: formatKeyOwner(tenantID, c.state.Tenants.FindByID(tenantID)), Key: string(key), Hash: hash.String()})
		}
	}
	slices.SortFunc(keys, func(a, b api.MissingKey) int {
		return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.Key, b.Key))
	})
	return keys[:min(len(keys), maxMissingKeys)], isTruncated || err != nil || len(keys) >= maxMissingKeys
}

// formatKeyOwner returns the id of a deleted or purged tenant, because another tenant may have its name.
func formatKeyOwner(tenantID uint64, tenant *wire.Tenant) string {
	if tenant == nil || tenant.State != wire.TenantState_TENANT_STATE_ACTIVE {
		return fmt.Sprintf("%016x", tenantID)
	}
	return tenant.Name
}

func reconcileAll(c *call) (int, any, error) {
	floor, err := c.leader.Reconcile(c.Context())
	if err != nil {
		return 0, nil, err
	}
	status := c.leader.BuildStatus()
	result := api.ReconcileResult{EpochFloor: floor, MissingBodyCount: status.MissingBodyCount, SkippedNodes: []string{}}
	for _, node := range status.Nodes {
		if node.PlacementGroupCount > 0 && (node.State == api.NodeSuspect || node.State == api.NodeDead) {
			result.SkippedNodes = append(result.SkippedNodes, node.Name)
		}
	}
	return http.StatusOK, result, nil
}
