package broadcast

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/pace"
)

// Usage is what a tenant stores.
type Usage struct {
	KeyCount, ValueBytes uint64
	// ChargedBytes counts against the quota: the values, keys, content types and metadata.
	ChargedBytes uint64
	// HistoryBytes is charged likewise, but causes pruning in place of refusals.
	HistoryBytes       uint64
	IsHistoryBeingRead bool
	// IsComplete is false if no group reported some range of the tenant. The counts are then lower bounds.
	IsComplete bool
}

// spanUsage is one group's report on one tenant.
type spanUsage struct {
	spans                                keyspan.Set
	keyCount, valueBytes, attributeBytes uint64
	history                              *wire.HistoryUsage
}

// MeasureUsage asks the groups that own keys of tenantIDs, until each tenant's usage is complete or timeout has passed.
func MeasureUsage(ctx context.Context, router *routing.Router, tenantIDs []uint64, timeout time.Duration) map[uint64]Usage {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	usages := make(map[uint64]Usage, len(tenantIDs))
	for pending := slices.Clone(tenantIDs); ; {
		reports := collectReports(ctx, router, pending, timeout)
		pending = slices.DeleteFunc(pending, func(tenantID uint64) bool {
			sum := sumReports(keyspan.ForTenant(tenantID), reports[tenantID])
			// A round that the timeout cuts short must not replace a better lower bound.
			if sum.IsComplete || sum.ChargedBytes >= usages[tenantID].ChargedBytes {
				usages[tenantID] = sum
			}
			return sum.IsComplete
		})
		// A range that changed groups meanwhile is reported twice or not at all, until the new routes arrive.
		if len(pending) == 0 || !pace.Sleep(ctx, routing.RetryDelay) {
			return usages
		}
	}
}

func collectReports(ctx context.Context, router *routing.Router, tenantIDs []uint64, timeout time.Duration) map[uint64][]spanUsage {
	current, requested := router.Maps.Get(), map[uint32][]uint64{}
	for _, tenantID := range tenantIDs {
		for _, groupID := range current.ListTenantGroups(tenantID) {
			requested[groupID] = append(requested[groupID], tenantID)
		}
	}
	groupIDs := slices.Collect(maps.Keys(requested))
	responses, _ := Call(ctx, router, groupIDs, wire.GetUsage, timeout, func(groupID uint32) *wire.GetUsageRequest {
		return &wire.GetUsageRequest{GroupId: groupID, TenantIds: requested[groupID]}
	})
	reports := make(map[uint64][]spanUsage, len(tenantIDs))
	for index, response := range responses {
		asked := requested[groupIDs[index]]
		if len(response.GetKeyCounts()) != len(asked) || len(response.GetValueBytes()) != len(asked) ||
			len(response.GetAttributeBytes()) != len(asked) {
			continue
		}
		histories := map[uint64]*wire.HistoryUsage{}
		for _, history := range response.HistoryUsages {
			histories[history.TenantId] = history
		}
		for position, tenantID := range asked {
			spans := keyspan.Set(response.OwnedSpans).Clip(keyspan.ForTenant(tenantID))
			reports[tenantID] = append(reports[tenantID], spanUsage{
				spans, response.KeyCounts[position], response.ValueBytes[position], response.AttributeBytes[position], histories[tenantID],
			})
		}
	}
	return reports
}

// sumReports counts no key twice: if two reports overlap, the result is empty.
func sumReports(tenantSpan *wire.Span, reports []spanUsage) Usage {
	var sum Usage
	var spans []*wire.Span
	for _, report := range reports {
		sum.KeyCount, sum.ValueBytes = sum.KeyCount+report.keyCount, sum.ValueBytes+report.valueBytes
		sum.ChargedBytes += report.valueBytes + report.attributeBytes
		sum.HistoryBytes += report.history.GetChargedBytes()
		sum.IsHistoryBeingRead = sum.IsHistoryBeingRead || report.history.GetIsBeingRead()
		spans = append(spans, report.spans...)
	}
	slices.SortFunc(spans, func(a, b *wire.Span) int { return bytes.Compare(a.Start, b.Start) })
	hasGap, end := false, tenantSpan.Start
	for _, span := range spans {
		if keyspan.IsBeforeEnd(span.Start, end) {
			return Usage{}
		}
		hasGap, end = hasGap || !bytes.Equal(span.Start, end), span.End
	}
	sum.IsComplete = !hasGap && bytes.Equal(end, tenantSpan.End)
	return sum
}
