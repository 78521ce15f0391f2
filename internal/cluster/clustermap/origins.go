package clustermap

import "github.com/corvane/certkv/internal/cluster/wire"

// AnyOrigin stands for every origin among a tenant's allowed origins.
const AnyOrigin = "*"

// originTable has the ids of the active tenants that allow each origin.
type originTable map[string]map[uint64]bool

func (o originTable) addTenant(tenant *wire.Tenant) {
	for _, origin := range tenant.AllowedOrigins {
		if o[origin] == nil {
			o[origin] = map[uint64]bool{}
		}
		o[origin][tenant.Id] = true
	}
}

// removeTenant accepts nil.
func (o originTable) removeTenant(tenant *wire.Tenant) {
	for _, origin := range tenant.GetAllowedOrigins() {
		if delete(o[origin], tenant.Id); len(o[origin]) == 0 {
			delete(o, origin)
		}
	}
}

// IsOriginAllowed reports whether the tenant has origin among its allowed origins.
func (t *Tenants) IsOriginAllowed(tenantID uint64, origin []byte) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.table.origins[string(origin)][tenantID] || t.table.origins[AnyOrigin][tenantID]
}

// IsOriginKnown reports whether IsOriginAllowed holds for some tenant.
func (t *Tenants) IsOriginKnown(origin []byte) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.table.origins[string(origin)] != nil || t.table.origins[AnyOrigin] != nil
}
