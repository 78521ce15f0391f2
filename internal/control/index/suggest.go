package index

import (
	"bytes"
	"slices"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
	"github.com/corvane/certkv/internal/control/index/store"
)

const (
	// A tenant appends if at least this share of at least this many sampled writes are in ascending order.
	minAppendSampleCount = 16
	minAscendingShare    = 0.75
)

// SuggestSpan serves wire.SuggestSpan.
func (s *Service) SuggestSpan(request *wire.SuggestSpanRequest, reply func(*wire.SuggestSpanResponse, error)) {
	g, _, err := s.getLedGroup(request.GroupId)
	if err == nil && request.MaxKeyCount == 0 {
		err = rpc.Errorf(rpc.CodeInvalid, "max_key_count is 0, expected at least 1")
	}
	if err != nil {
		reply(nil, err)
		return
	}
	serveSnapshot(g, s.scanWorkers, func(read *state.Snapshot) (*wire.SuggestSpanResponse, error) {
		loadKeys := predictLoadKeys(g.load.listSamples(), read.GetOwnedSpans())
		candidates := read.GetOwnedSpans()
		if request.Bounds != nil {
			candidates = candidates.Clip(request.Bounds)
		} else if request.LoadShare > 0 {
			candidates = selectLoadSpan(loadKeys, candidates, int(request.LoadShare*float64(len(loadKeys))))
		}
		response, err := read.SelectLargestSpan(candidates, request.MaxKeyCount)
		if err == nil && response.Span != nil && len(loadKeys) > 0 {
			totalCount := len(loadKeys)
			loadKeys = slices.DeleteFunc(loadKeys, func(key []byte) bool { return !keyspan.Contains(response.Span, key) })
			response.LoadShare = float64(len(loadKeys)) / float64(totalCount)
		}
		return response, err
	}, reply)
}

// predictLoadKeys returns the owned keys of samples, sorted. The writes of a tenant that appends all
// count for its highest key, since its earlier keys get no more of them.
func predictLoadKeys(samples []loadSample, owned keyspan.Set) (keys [][]byte) {
	type writeOrder struct {
		last, highest         []byte
		count, ascendingCount int
	}
	samples = slices.DeleteFunc(samples, func(sample loadSample) bool { return owned.Find(sample.key) == nil })
	orders := map[uint64]writeOrder{}
	for _, sample := range samples {
		if !sample.isWrite {
			continue
		}
		order := orders[store.GetTenantID(sample.key)]
		if bytes.Compare(sample.key, order.last) > 0 {
			order.ascendingCount++
		}
		if bytes.Compare(sample.key, order.highest) > 0 {
			order.highest = sample.key
		}
		order.last, order.count = sample.key, order.count+1
		orders[store.GetTenantID(sample.key)] = order
	}
	for _, sample := range samples {
		order := orders[store.GetTenantID(sample.key)]
		if sample.isWrite && order.count >= minAppendSampleCount && float64(order.ascendingCount) >= minAscendingShare*float64(order.count) {
			sample.key = order.highest
		}
		keys = append(keys, sample.key)
	}
	slices.SortFunc(keys, bytes.Compare)
	return keys
}

// selectLoadSpan returns the owned span with the most of the sorted loadKeys, up to maxCount, or nothing.
// It ends at the next sampled key, so that it includes the future keys of a tenant that appends.
func selectLoadSpan(loadKeys [][]byte, owned keyspan.Set, maxCount int) (selected keyspan.Set) {
	isBoundary := func(index int) bool {
		return index == 0 || index == len(loadKeys) || !bytes.Equal(loadKeys[index-1], loadKeys[index])
	}
	bestCount := 0
	for first, key := range loadKeys {
		if !isBoundary(first) {
			continue
		}
		spanEnd := owned.Find(key).End
		end := min(first+maxCount, len(loadKeys))
		for end > first && (!isBoundary(end) || !keyspan.IsBeforeEnd(loadKeys[end-1], spanEnd)) {
			end--
		}
		if end-first <= bestCount {
			continue
		}
		if end < len(loadKeys) {
			spanEnd = keyspan.MinEnd(spanEnd, loadKeys[end])
		}
		selected, bestCount = keyspan.Set{{Start: key, End: spanEnd}}, end-first
	}
	return selected
}
