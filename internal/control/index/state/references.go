package state

import (
	"bytes"
	"cmp"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/control/index/store"
)

// Sizes and limits of reference scans.
const (
	ReferenceSize = body.StorageIDSize + 4
	// A reply ends with the prefix that reaches this size.
	MaxReferenceBytes = 4 << 20
	// maxUnownedScanCount keeps a list within its timeout during the move of a large range.
	maxUnownedScanCount = 1 << 18
	// A seek costs about as much as this many steps.
	maxSkippedSteps = 16
)

// EstimateReplyBytes sizes one buffer for all lists, whose growth would otherwise be a quarter of a scan's garbage.
func EstimateReplyBytes(keyCount uint64, prefix body.Prefix, prefixCount int, itemSize uint64) uint64 {
	listBytes := min((keyCount+keyCount/16)>>prefix.Length*itemSize, 2*MaxReferenceBytes)
	return min(listBytes*uint64(prefixCount), MaxReferenceBytes+listBytes)
}

// AppendReferences appends each storage id with prefix that a full reference of an owned key names, once. Its work is bounded by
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

// OmittedReferences is a set of the database keys of compact references.
type OmittedReferences map[string]bool

// ListUnownedReferences returns the compact references of the first maxUnownedScanCount heads and history records
// that the group does not own.
func (s *Snapshot) ListUnownedReferences() (unowned OmittedReferences, err error) {
	unowned = OmittedReferences{}
	encoder, scanCount := store.SecondaryEncoder{Secret: s.GetFingerprintKey()}, 0
	for _, span := range s.listUnownedSpans() {
		err = cmp.Or(err, s.scanHeads(store.GetHeadBounds(span), func(databaseKey, head []byte) bool {
			if summary := store.ParseHeadSummary(head); summary.HasCompactReference() {
				reference, _ := encoder.EncodeReference(databaseKey[1:], summary, true)
				unowned[string(reference)] = true
			}
			s.Work.CountStep()
			scanCount++
			return scanCount < maxUnownedScanCount
		}), s.scanRecords(store.GetHistoryBounds(span), func(id store.ChangeID, replaced store.HeadSummary) bool {
			for databaseKey := range encoder.ListHistoryRecords(id, replaced) {
				if databaseKey[0] == store.CompactReferencePrefix {
					unowned[string(databaseKey)] = true
				}
			}
			scanCount++
			return scanCount < maxUnownedScanCount
		}))
	}
	return unowned, err
}

// AppendFingerprints is AppendReferences for the compact references that are not omitted, whoever owns their keys.
func (s *Snapshot) AppendFingerprints(fingerprints []byte, prefix body.Prefix, omitted OmittedReferences) ([]byte, error) {
	keys, iterator := store.GetCompactReferenceBounds(prefix), s.Iterator
	iterator.SetBounds(keys.Lower, keys.Upper)
	skippedCount := 0
	for ok := iterator.First(); ok; s.Work.CountStep() {
		fingerprint, _ := store.ParseCompactReferenceKey(iterator.Key())
		if bytes.HasSuffix(fingerprints, fingerprint[:]) {
			skippedCount++
		} else if !omitted[string(iterator.Key())] {
			fingerprints, skippedCount = append(fingerprints, fingerprint[:]...), 0
		}
		if skippedCount < maxSkippedSteps {
			ok = iterator.Next()
		} else {
			ok, skippedCount = iterator.SeekGE(store.GetFingerprintBounds(fingerprint).Upper), 0
		}
	}
	return fingerprints, iterator.Error()
}
