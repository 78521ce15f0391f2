package state

import "sync"

// resultCounts has the number of stored results of each tenant. It is safe for concurrent use.
type resultCounts struct {
	mutex      sync.Mutex
	byTenantID map[uint64]int
}

func (c *resultCounts) addCount(tenantID uint64, count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byTenantID[tenantID] += count; count < 0 && c.byTenantID[tenantID] == 0 {
		delete(c.byTenantID, tenantID)
	}
}

// CountTenantResults returns the tenant's part of ResultCount, possibly at a later log index.
func (s *Summary) CountTenantResults(tenantID uint64) int {
	s.resultCounts.mutex.Lock()
	defer s.resultCounts.mutex.Unlock()
	return s.resultCounts.byTenantID[tenantID]
}
