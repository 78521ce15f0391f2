package admin

import (
	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	refusedTenantCount = 10
	hotKeyCount        = 15
)

func (c *call) listRefusedTenants(gateways []*wire.GatewayStats) (refused []api.RefusedTenant) {
	sums := wire.RefusalSums{}
	for _, gateway := range gateways {
		for _, refusals := range gateway.Refusals {
			for status, count := range refusals.Counts {
				sums.AddCount(refusals.TenantId, status, count)
			}
		}
	}
	for _, refusals := range sums.SelectLargest(refusedTenantCount) {
		if tenant := c.state.Tenants.FindByID(refusals.TenantId); tenant != nil {
			refused = append(refused, api.RefusedTenant{Name: tenant.Name, RefusalCounts: refusals.Counts})
		}
	}
	return refused
}

func (c *call) listHotKeys(gateways []*wire.GatewayStats) (hottest []api.HotKey) {
	var reported []*wire.HotKey
	for _, gateway := range gateways {
		reported = append(reported, gateway.HotKeys...)
	}
	for _, key := range wire.SelectHottestKeys(reported, hotKeyCount) {
		if tenant := c.state.Tenants.FindByID(key.TenantId); tenant != nil {
			described := api.HotKey{Tenant: tenant.Name, RequestCount: key.RequestCount}
			if c.mayReadKeys {
				described.Key = string(key.Key)
			}
			hottest = append(hottest, described)
		}
	}
	return hottest
}
