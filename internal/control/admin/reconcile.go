package admin

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/broadcast"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
	"github.com/corvane/certkv/internal/control/scheduler"
)

const (
	findKeysTimeout  = 6 * time.Second
	maxMissingBodies = 100_000
	maxKeysPerGroup  = 10_000
)

// keyScan has the key at which each index group continues its search. Groups that have finished are absent.
type keyScan map[uint32][]byte

// missingCursor is the position of both searches of listMissing.
type missingCursor struct {
	Missing, Unconfirmed keyScan
	// IsTruncated is set if an earlier page has omitted keys.
	IsTruncated bool
}

func (c *call) parseMissingCursor() (cursor missingCursor, err error) {
	text := c.URL.Query().Get("cursor")
	if text == "" {
		cursor = missingCursor{Missing: keyScan{}, Unconfirmed: keyScan{}}
		for _, groupID := range c.state.Map.ListIndexGroups() {
			cursor.Missing[groupID], cursor.Unconfirmed[groupID] = nil, nil
		}
		return cursor, nil
	}
	data, err := base64.RawURLEncoding.DecodeString(text)
	if cmp.Or(err, json.Unmarshal(data, &cursor)) != nil || !cursor.isValid(c.state.Map.ListIndexGroups()) {
		return cursor, root.Refuse(root.ReasonInvalid, "cursor is %.40q, expected the cursor of a previous response", text)
	}
	return cursor, nil
}

func (c *missingCursor) isValid(groupIDs []uint32) bool {
	for _, scan := range []keyScan{c.Missing, c.Unconfirmed} {
		for groupID, key := range scan {
			if len(key) == 0 || !slices.Contains(groupIDs, groupID) {
				return false
			}
		}
	}
	return len(c.Missing)+len(c.Unconfirmed) > 0
}

func listMissing(c *call) (int, any, error) {
	cursor, err := c.parseMissingCursor()
	if err != nil {
		return 0, nil, err
	}
	losses := c.leader.ListLosses(maxMissingBodies * body.StorageIDSize)
	list := api.MissingList{
		MissingBodyCount: losses.Missing.Count, UnconfirmedGroupCount: losses.UnconfirmedGroupCount,
		UnresponsiveNodes: c.listNodeNames(losses.UnresponsiveNodeIDs),
	}
	var areUnconfirmedKeysTruncated bool
	var searches sync.WaitGroup
	searches.Go(func() { list.Keys, cursor.Missing, list.IsTruncated = c.findKeys(losses.Missing, cursor.Missing) })
	searches.Go(func() {
		list.UnconfirmedKeys, cursor.Unconfirmed, areUnconfirmedKeysTruncated = c.findKeys(losses.Unconfirmed, cursor.Unconfirmed)
	})
	searches.Wait()
	list.IsTruncated = list.IsTruncated || areUnconfirmedKeysTruncated || cursor.IsTruncated
	if len(cursor.Missing)+len(cursor.Unconfirmed) > 0 {
		cursor.IsTruncated = list.IsTruncated
		var data []byte
		data, err = json.Marshal(cursor)
		list.Cursor, list.IsTruncated = base64.RawURLEncoding.EncodeToString(data), true
	}
	return http.StatusOK, list, err
}

// findKeys continues scan. It returns the sorted keys that reference bodies, and whether it has omitted any.
func (c *call) findKeys(bodies scheduler.Bodies, scan keyScan) (keys []api.MissingKey, next keyScan, isTruncated bool) {
	ids := slices.Collect(slices.Chunk(bodies.StorageIDs, body.StorageIDSize))
	keys, next, isTruncated = []api.MissingKey{}, keyScan{}, uint64(len(ids)) < bodies.Count
	if len(ids) == 0 {
		return keys, next, isTruncated
	}
	groupIDs := slices.DeleteFunc(c.state.Map.ListIndexGroups(), func(groupID uint32) bool {
		_, isUnfinished := scan[groupID]
		return !isUnfinished
	})
	responses, err := broadcast.Call(c.Context(), c.router, groupIDs, wire.FindKeys, findKeysTimeout, func(groupID uint32) *wire.FindKeysRequest {
		return &wire.FindKeysRequest{GroupId: groupID, StorageIds: ids, Limit: maxKeysPerGroup, StartKey: scan[groupID]}
	})
	for position, response := range responses {
		if len(response.GetNextKey()) > 0 {
			next[groupIDs[position]] = response.NextKey
		}
		isTruncated = isTruncated || len(response.GetKeys()) >= maxKeysPerGroup
		for index, indexKey := range response.GetKeys() {
			tenantID, key := wire.SplitIndexKey(indexKey)
			hash := body.Hash(response.StorageIds[index])
			if index < len(response.Hashes) {
				hash = body.Hash(response.Hashes[index])
			}
			_, isInHistory := slices.BinarySearch(response.HistoryIndexes, uint32(index))
			owner := formatKeyOwner(tenantID, c.state.Tenants.FindByID(tenantID))
			keys = append(keys, api.MissingKey{Tenant: owner, Key: string(key), Hash: hash.String(), IsInHistory: isInHistory})
		}
	}
	keys = api.SortMissingKeys(keys)
	return keys[:min(len(keys), api.MaxMissingKeys)], next, isTruncated || err != nil || len(keys) >= api.MaxMissingKeys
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
	collectedFloor, status := c.leader.GetCollectedFloor(), c.leader.BuildStatus()
	result := api.ReconcileResult{EpochFloor: floor, CollectedFloor: collectedFloor, MissingBodyCount: status.MissingBodyCount, SkippedNodes: []string{}}
	for _, node := range status.Nodes {
		if node.PlacementGroupCount > 0 && (node.State == api.NodeSuspect || node.State == api.NodeDead) {
			result.SkippedNodes = append(result.SkippedNodes, node.Name)
		}
	}
	return http.StatusOK, result, nil
}
