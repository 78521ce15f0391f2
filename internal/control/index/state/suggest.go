package state

import (
	"bytes"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

// SelectLargestSpan cuts each candidate after maxKeyCount keys, and returns the one with the most keys.
// Successive cuts are adjacent, so their routes coalesce; and a tenant that appends gives up its oldest keys.
func (s *Snapshot) SelectLargestSpan(candidates keyspan.Set, maxKeyCount uint64) (*wire.SuggestSpanResponse, error) {
	largest := &wire.SuggestSpanResponse{}
	for _, candidate := range candidates {
		span, keyCount := candidate.CloneVT(), uint64(0)
		err := s.scan(store.GetHeadBounds(candidate), func(key, _ []byte) bool {
			if keyCount == maxKeyCount {
				span.End = bytes.Clone(key[1:])
				return false
			}
			keyCount++
			s.Work.CountStep()
			return true
		})
		if largest.Span == nil || keyCount > largest.KeyCount {
			largest.Span, largest.KeyCount = span, keyCount
		}
		if err != nil || keyCount == maxKeyCount {
			return largest, err
		}
	}
	return largest, nil
}
