package wire

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
)

// maxHotKeysPerTenant keeps one tenant from hiding the keys of all others.
const maxHotKeysPerTenant = 3

// RefusalSums sums refusals by tenant id and HTTP status.
type RefusalSums map[uint64]map[uint32]uint64

// AddCount adds count refusals.
func (s RefusalSums) AddCount(tenantID uint64, status uint32, count uint64) {
	if s[tenantID] == nil {
		s[tenantID] = map[uint32]uint64{}
	}
	s[tenantID][status] += count
}

// SelectLargest returns up to limit of the tenants, in descending order of their refusals.
func (s RefusalSums) SelectLargest(limit int) (selected []*TenantRefusals) {
	totals := make(map[uint64]uint64, len(s))
	for tenantID, counts := range s {
		for _, count := range counts {
			totals[tenantID] += count
		}
	}
	tenantIDs := slices.SortedFunc(maps.Keys(s), func(a, b uint64) int { return cmp.Or(cmp.Compare(totals[b], totals[a]), cmp.Compare(a, b)) })
	for _, tenantID := range tenantIDs[:min(limit, len(tenantIDs))] {
		selected = append(selected, &TenantRefusals{TenantId: tenantID, Counts: s[tenantID]})
	}
	return selected
}

// SelectHottestKeys sums the entries of equal keys, and returns up to limit of them in descending order of their requests.
// It reorders keys, and changes no entry.
func SelectHottestKeys(keys []*HotKey, limit int) (selected []*HotKey) {
	compareKeys := func(a, b *HotKey) int {
		return cmp.Or(cmp.Compare(a.TenantId, b.TenantId), bytes.Compare(a.Key, b.Key))
	}
	slices.SortFunc(keys, compareKeys)
	var sums []*HotKey
	for index, key := range keys {
		if index == 0 || compareKeys(keys[index-1], key) != 0 {
			sums = append(sums, &HotKey{TenantId: key.TenantId, Key: key.Key})
		}
		sums[len(sums)-1].RequestCount += key.RequestCount
	}
	slices.SortStableFunc(sums, func(a, b *HotKey) int { return cmp.Compare(b.RequestCount, a.RequestCount) })
	keyCounts := map[uint64]int{} // by tenant id
	for _, sum := range sums {
		if keyCounts[sum.TenantId]++; keyCounts[sum.TenantId] <= maxHotKeysPerTenant && len(selected) < limit {
			selected = append(selected, sum)
		}
	}
	return selected
}
