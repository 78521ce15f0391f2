package index

import (
	"maps"
	"slices"
	"sync"
)

// priorityTenants has the tenants whose usage a request has waited for, as a put at the quota does. Their expired keys
// are swept ahead of a backlog. It is safe for concurrent use.
type priorityTenants struct {
	mutex sync.Mutex
	ids   map[uint64]struct{}
}

func (p *priorityTenants) addTenant(tenantID uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.ids == nil {
		p.ids = map[uint64]struct{}{}
	}
	p.ids[tenantID] = struct{}{}
}

func (p *priorityTenants) takeTenants() []uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	defer clear(p.ids)
	return slices.Sorted(maps.Keys(p.ids))
}
