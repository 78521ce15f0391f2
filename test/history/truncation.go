package history

import (
	"slices"
	"time"
)

// maxUnstreamedSize is the size up to which a gateway has the whole value before it responds.
const maxUnstreamedSize = 128 << 10

// IsTruncatedByRemoval reports whether the server ended attempt early for a streamed value that may have been overwritten,
// deleted or expired during the attempt. A download holds no reference, so collection may then delete its body.
func (h *History) IsTruncatedByRemoval(get *Operation, attempt Attempt) bool {
	if get.Kind != KindGet || attempt.TruncatedHash == (Hash{}) || attempt.IsMalformed {
		return false
	}
	writes := slices.DeleteFunc(slices.Clone(h.Operations), func(write *Operation) bool {
		return !write.isWrite() || write.Kind == KindRenew || write.Tenant != get.Tenant || write.Key != get.Key || len(write.Attempts) == 0
	})
	sourceIndex := slices.IndexFunc(writes, func(write *Operation) bool { return write.Hash == attempt.TruncatedHash })
	if sourceIndex < 0 || writes[sourceIndex].Size <= maxUnstreamedSize {
		return false
	}
	source := writes[sourceIndex].GetResult()
	return slices.ContainsFunc(writes, func(write *Operation) bool {
		result, delay := write.GetResult(), time.Duration(0)
		isRemoval := result.Return >= source.Call && (write.Kind == KindDelete || result.Version > source.Version)
		if write == writes[sourceIndex] {
			isRemoval, delay = write.TTLSeconds > 0, time.Duration(write.TTLSeconds)*time.Second
		}
		return isRemoval && result.Outcome == OutcomeOK && result.Call <= attempt.Return-delay && result.Return >= attempt.Call-delay
	})
}
