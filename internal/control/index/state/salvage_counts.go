package state

import (
	"fmt"
	"maps"
	"slices"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus/salvage"
	"github.com/corvane/certkv/internal/control/index/store"
)

// A compact reference has no key, so a salvage can only count the keys whose heads and log entries are all unreadable.

type tenantKeyCounts struct {
	// tenantID is 0 if only compact references name the tenant.
	tenantID                  uint64
	recordedCount, namedCount uint64
}

// keyCounts is indexed by the tenants' serial numbers.
type keyCounts map[uint64]*tenantKeyCounts

func (c keyCounts) getSerial(serial uint64) *tenantKeyCounts {
	if c[serial] == nil {
		c[serial] = &tenantKeyCounts{}
	}
	return c[serial]
}

func (c keyCounts) getTenant(tenantID uint64) *tenantKeyCounts {
	counts := c.getSerial(wire.GetTenantSerial(tenantID))
	counts.tenantID = tenantID
	return counts
}

// countRecordedKeys returns the keys that each tenant had: by its usage if that is known, and else by the readable references.
func (s *Salvager) countRecordedKeys() (keyCounts, error) {
	counts := keyCounts{}
	if s.hasUsage {
		for tenantID := range s.Tenants.Rows {
			counts.getTenant(tenantID).recordedCount = s.Tenants.GetUsage(tenantID).KeyCount
		}
		return counts, nil
	}
	return counts, s.scanPrefixes([]byte{store.ReferencePrefix, store.CompactReferencePrefix}, func(databaseKey, _ []byte) error {
		if databaseKey[0] == store.CompactReferencePrefix {
			if _, serial := store.ParseCompactReferenceKey(databaseKey); !store.IsHistorySerial(serial) {
				counts.getSerial(serial).recordedCount++
			}
		} else if key := store.GetSecondaryIndexKey(databaseKey); len(key) >= wire.TenantIDSize {
			counts.getTenant(store.GetTenantID(key)).recordedCount++
		}
		return nil
	})
}

// describeTenantLosses follows the rebuild. It has a line for each tenant that may have lost more keys than were named.
func (s *Salvager) describeTenantLosses(counts keyCounts) (losses []string) {
	var lostSpans keyspan.Set
	for _, span := range s.unknown.GetSpans().Clip(headSpan) {
		lostSpans = append(lostSpans, &wire.Span{Start: span.Start[1:], End: span.End[1:]})
	}
	for tenantID := range s.Tenants.Rows {
		counts.getTenant(tenantID)
	}
	for _, serial := range slices.Sorted(maps.Keys(counts)) {
		tenant := counts[serial]
		name, ranges := fmt.Sprintf("the tenant whose id ends in %010x", serial), lostSpans
		if tenant.tenantID != 0 {
			name, ranges = fmt.Sprintf("tenant id %016x", tenant.tenantID), lostSpans.Clip(keyspan.ForTenant(tenant.tenantID))
		}
		accountedCount := s.Tenants.GetUsage(tenant.tenantID).KeyCount + tenant.namedCount
		unnamedCount := tenant.recordedCount - min(accountedCount, tenant.recordedCount)
		switch {
		case len(ranges) == 0 || s.Tenants.IsDeleted(serial):
		case !s.canCountKeys():
			losses = append(losses, fmt.Sprintf("%s may have lost an unknown number of further keys in %d of these ranges; the readable references suggest at least %d",
				name, len(ranges), unnamedCount))
		case unnamedCount > 0:
			losses = append(losses, fmt.Sprintf("%s has lost about %d further keys in %d of these ranges, which no readable record names",
				name, unnamedCount, len(ranges)))
		}
	}
	return losses
}

// canCountKeys is false if unreadable references could offset the lost heads in countRecordedKeys.
func (s *Salvager) canCountKeys() bool {
	hasUnknownRecords := func(prefix byte) bool { return s.unknown.GetSpans().Overlaps(salvage.GetKindSpan(prefix, prefix)) }
	return s.hasUsage || !hasUnknownRecords(store.ReferencePrefix) && !hasUnknownRecords(store.CompactReferencePrefix)
}
