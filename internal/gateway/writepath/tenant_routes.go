package writepath

import (
	"crypto/sha256"
	"encoding/binary"
	"sync/atomic"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// tenantRoutes summarizes the routes of one tenant's keys.
type tenantRoutes struct {
	// digest is equal in two maps only if they route each of the tenant's keys to the same group.
	digest   uint64
	groupIDs []uint32
}

// tenantRouteCache has the tenantRoutes of the tenants that have several ranges, for one map at a time.
type tenantRouteCache struct {
	latest atomic.Pointer[dividedTenants]
}

type dividedTenants struct {
	source *clustermap.Map
	routes map[uint64]tenantRoutes
}

func (c *tenantRouteCache) findRoutes(clusterMap *clustermap.Map, tenantID uint64) tenantRoutes {
	divided := c.latest.Load()
	if divided == nil || divided.source != clusterMap {
		divided = findDividedTenants(clusterMap)
		c.latest.Store(divided)
	}
	if routes, ok := divided.routes[tenantID]; ok {
		return routes
	}
	groupID := findFirstGroup(clusterMap, tenantID)
	return tenantRoutes{uint64(groupID), []uint32{groupID}}
}

func findFirstGroup(clusterMap *clustermap.Map, tenantID uint64) uint32 {
	return clusterMap.FindIndexGroup(wire.AppendIndexKey(make([]byte, 0, wire.TenantIDSize), tenantID, nil))
}

func findDividedTenants(clusterMap *clustermap.Map) *dividedTenants {
	divided := &dividedTenants{clusterMap, map[uint64]tenantRoutes{}}
	var content []byte
	for _, route := range clusterMap.Routes {
		if len(route.Start) <= wire.TenantIDSize {
			continue
		}
		tenantID, _ := wire.SplitIndexKey(route.Start)
		routes, ok := divided.routes[tenantID]
		if !ok {
			routes = tenantRoutes{uint64(findFirstGroup(clusterMap, tenantID)), clusterMap.ListTenantGroups(tenantID)}
		}
		content = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(content[:0], routes.digest), route.GroupId)
		content = append(content, route.Start...)
		sum := sha256.Sum256(content)
		routes.digest = binary.BigEndian.Uint64(sum[:])
		divided.routes[tenantID] = routes
	}
	return divided
}
