package admin

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"time"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/broadcast"
	"github.com/corvane/certkv/internal/wire"
)

const (
	findKeysTimeout  = 6 * time.Second
	maxMissingHashes = 100_000
	maxMissingKeys   = 20_000
)

func listMissing(c *call) (int, any, error) {
	count, concatenated := c.leader.ListMissing(maxMissingHashes * body.HashSize)
	hashes := slices.Collect(slices.Chunk(concatenated, body.HashSize))
	list := api.MissingList{MissingBodyCount: count, Keys: []api.MissingKey{}, IsTruncated: uint64(len(hashes)) < count}
	if len(hashes) == 0 {
		return http.StatusOK, list, nil
	}
	groupIDs := c.state.Map.ListIndexGroups()
	responses, err := broadcast.Call(c.Context(), c.router, groupIDs, wire.FindKeys, findKeysTimeout, func(groupID uint32) *wire.FindKeysRequest {
		return &wire.FindKeysRequest{GroupId: groupID, Hashes: hashes, Limit: maxMissingKeys}
	})
	for _, response := range responses {
		for index, indexKey := range response.GetKeys() {
			tenantID, key := wire.SplitIndexKey(indexKey)
			tenant := cmp.Or(c.state.Tenants.FindByID(tenantID).GetName(), fmt.Sprintf("%016x", tenantID)) // A purged tenant has no name.
			list.Keys = append(list.Keys, api.MissingKey{Tenant: tenant, Key: string(key), Hash: hex.EncodeToString(response.Hashes[index])})
		}
	}
	slices.SortFunc(list.Keys, func(a, b api.MissingKey) int {
		return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.Key, b.Key))
	})
	list.IsTruncated = list.IsTruncated || err != nil || len(list.Keys) >= maxMissingKeys
	list.Keys = list.Keys[:min(len(list.Keys), maxMissingKeys)]
	return http.StatusOK, list, nil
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
