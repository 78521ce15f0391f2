package state

import (
	"bytes"
	"cmp"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

// Sizes and limits of reference scans.
const (
	ReferenceSize = body.StorageIDSize + 4
	// A reply ends with the prefix that reaches this size.
	MaxReferenceBytes = 4 << 20
	MaxFoundKeyCount  = 10_000
	// A seek costs about as much as this many steps.
	maxSkippedSteps = 16
)

// EstimateReplyBytes sizes one buffer for all lists, whose growth would otherwise be a quarter of a scan's garbage.
func EstimateReplyBytes(keyCount uint64, prefix body.Prefix, prefixCount int) uint64 {
	listBytes := min((keyCount+keyCount/16)>>prefix.Length*ReferenceSize, 2*MaxReferenceBytes)
	return min(listBytes*uint64(prefixCount), MaxReferenceBytes+listBytes)
}

// AppendReferences appends each storage id with prefix that an owned key refers to, once. Its work is bounded by
// the number of ids, however many keys share one.
func (s *Snapshot) AppendReferences(references []byte, prefix body.Prefix) ([]byte, error) {
	keys, iterator := store.GetReferenceBounds(prefix), s.Iterator
	iterator.SetBounds(keys.Lower, keys.Upper)
	skippedCount := 0
	for ok := iterator.First(); ok; s.Work.CountStep() {
		id, key := body.StorageID(iterator.Key()[1:]), iterator.Key()[store.ReferenceKeyOffset:]
		isListed := len(references) > 0 && bytes.HasPrefix(references[len(references)-ReferenceSize:], id[:])
		skippedCount++
		if !isListed && s.Owns(key) {
			size, err := iterator.ValueAndErr()
			if err != nil {
				return nil, err
			}
			references, skippedCount = append(append(references, id[:]...), size...), 0
		}
		if skippedCount < maxSkippedSteps {
			ok = iterator.Next()
		} else {
			ok, skippedCount = iterator.SeekGE(s.findNextReference(id, key, isListed)), 0
		}
	}
	return references, iterator.Error()
}

// findNextReference returns a database key below which no reference after that of id and key adds to the list.
func (s *Snapshot) findNextReference(id body.StorageID, key []byte, isListed bool) []byte {
	if span := s.GetOwnedSpans().FindAfter(key); span != nil && !isListed {
		return store.AppendReferenceKey(nil, id, span.Start)
	}
	return store.AppendReferenceKey(nil, id, store.KeyAfterAll)
}

// FindKeys adds the owned keys that refer to id, also during a suspension, until response has limit keys.
func (s *Snapshot) FindKeys(id body.StorageID, limit int, response *wire.FindKeysResponse) error {
	keys := store.Bounds{Lower: store.AppendReferenceKey(nil, id, nil), Upper: []byte{store.ReferencePrefix + 1}}
	firstIndex := len(response.Keys)
	err := s.scan(keys, func(databaseKey, _ []byte) bool {
		key, hasID := bytes.CutPrefix(databaseKey, keys.Lower)
		if !hasID || len(response.Keys) >= limit {
			return false
		}
		if keyspan.Set(s.Ownership.Spans).Find(key) != nil {
			response.Keys, response.StorageIds = append(response.Keys, bytes.Clone(key)), append(response.StorageIds, id[:])
		}
		return true
	})
	for _, key := range response.Keys[firstIndex:] {
		hash := id[:]
		err = cmp.Or(err, s.scanHeads(store.GetHeadBounds(&wire.Span{Start: key, End: append(bytes.Clone(key), 0)}), func(_, head []byte) bool {
			if summary := store.ParseHeadSummary(head); summary.Exists() && summary.GetBodyRef().StorageID == id {
				hash = bytes.Clone(summary.Hash)
			}
			return false
		}))
		response.Hashes = append(response.Hashes, hash)
	}
	return err
}
