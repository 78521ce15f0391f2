package history

import (
	"slices"
	"time"
)

// IsTruncatedByRemoval reports whether attempt is a get whose response body ended early, and whose key may have been
// overwritten, deleted or expired during the attempt. A download holds no reference, so collection may then delete its body.
func (h *History) IsTruncatedByRemoval(get *Operation, attempt Attempt) bool {
	if get.Kind != KindGet || attempt.Outcome != OutcomeUnknown || attempt.Status/100 != 2 || attempt.IsMalformed {
		return false
	}
	return slices.ContainsFunc(h.Operations, func(write *Operation) bool {
		if !write.isWrite() || write.Tenant != get.Tenant || write.Key != get.Key || len(write.Attempts) == 0 {
			return false
		}
		result := write.GetResult()
		overlapsAfter := func(delay time.Duration) bool {
			return result.Call <= attempt.Return-delay && result.Return >= attempt.Call-delay
		}
		return result.Outcome == OutcomeOK && (overlapsAfter(0) || overlapsAfter(time.Duration(write.TTLSeconds)*time.Second))
	})
}
