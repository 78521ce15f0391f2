package state

import (
	"bytes"
	"cmp"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clocks"
	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

// maxCandidateCount bounds the heads that one step reads for a hash whose keys have expired but are not swept yet.
const maxCandidateCount = 256

// FindLiveHead makes one step of a ListKeysRequest with a hash, up to nextStart. It reads no record of another tenant, so
// its work does not depend on their keys. Without a match, only isExhaustive proves that no owned key before nextStart
// is live.
func (s *Snapshot) FindLiveHead(request *wire.ListKeysRequest, clock clocks.Reading) (matchingHead, nextStart []byte, isExhaustive bool, err error) {
	hash, err := body.HashFromBytes(request.Hash)
	if err != nil {
		return nil, nil, false, rpc.Errorf(rpc.CodeInvalid, "%v", err)
	}
	started := hashSearch{hash: hash, clock: clock, span: &wire.Span{Start: request.Start, End: request.End}, end: request.End, isExhaustive: true}
	search := started
	if s.HasFeatureLevel(release.FeatureLevel3) {
		err = s.searchAllPlacements(&search)
	} else {
		err = s.searchFullReferences(&search, hash.GetDefaultStorageID())
	}
	if err == nil && search.matchingHead == nil && search.needsScan {
		search = started
		err = s.searchHeads(&search)
	}
	return search.matchingHead, search.end, search.isExhaustive, err
}

// hashSearch is one step of a search over all storage ids of a hash.
type hashSearch struct {
	hash  body.Hash
	clock clocks.Reading
	span  *wire.Span
	// end falls to the first key that the step had no work left for.
	end          []byte
	readCount    int // of ids and heads
	matchingHead []byte
	isExhaustive bool
	// needsScan is set if the references cannot decide, so that the step must read the heads of span.
	needsScan bool
}

func (s *Snapshot) searchAllPlacements(search *hashSearch) (err error) {
	start := search.span.Start
	if len(start) < wire.TenantIDSize || !bytes.HasPrefix(search.span.End, start[:wire.TenantIDSize]) {
		search.needsScan = true // Compact references are ordered by tenant, and the span has several.
		return nil
	}
	secret := s.GetFingerprintKey()
	for placement, hasNext := body.PlacedByHash, true; hasNext; {
		err = cmp.Or(s.searchFullReferences(search, search.hash.GetStorageID(placement)), s.searchCompactReferences(search, placement))
		search.needsScan = search.needsScan || search.readCount > 2*maxCandidateCount
		if err != nil || search.matchingHead != nil || search.needsScan {
			return err
		}
		hasNext = false
		err = s.scan(store.GetHintBounds(&secret, store.GetTenantID(start), search.hash, placement), func(databaseKey, _ []byte) bool {
			placement, hasNext = store.ParseHintKey(databaseKey), true
			return false
		})
	}
	return err
}

// isLive reports whether a head with expiry is certainly live, and notes if it only may be.
func (s *Snapshot) isLive(search *hashSearch, expiry store.Expiry) bool {
	switch {
	case store.IsExpired(expiry.ExpiresAtMs, s.TimeMs):
		return false
	case store.IsExpired(expiry.ExpiresAtMs, search.clock.NowMs) || search.clock.IsUndecided(expiry):
		search.isExhaustive = false // No commit has settled the expiry yet.
		return false
	}
	return true
}

// checkHead reports whether the search continues after head.
func (s *Snapshot) checkHead(search *hashSearch, head []byte) bool {
	if summary := store.ParseHeadSummary(head); bytes.Equal(summary.Hash, search.hash[:]) && s.isLive(search, summary.Expiry) {
		search.matchingHead = bytes.Clone(head)
	}
	return search.matchingHead == nil
}

// searchFullReferences checks each head, because a damaged store may have a stale reference.
func (s *Snapshot) searchFullReferences(search *hashSearch, id body.StorageID) error {
	references := store.Bounds{Lower: store.AppendReferenceKey(nil, id, search.span.Start), Upper: store.AppendReferenceKey(nil, id, search.end)}
	var candidates [][]byte
	scanCount := 0
	err := s.scan(references, func(databaseKey, _ []byte) bool {
		key := databaseKey[store.ReferenceKeyOffset:]
		if len(candidates) == maxCandidateCount || scanCount == MaxListScanCount {
			search.end = bytes.Clone(key)
			return false
		}
		if s.Owns(key) {
			candidates = append(candidates, bytes.Clone(key))
		}
		scanCount++
		return true
	})
	search.readCount += 1 + max(len(candidates), scanCount*maxCandidateCount/MaxListScanCount)
	for _, key := range candidates {
		bounds := store.GetHeadBounds(&wire.Span{Start: key, End: append(bytes.Clone(key), 0)})
		err = cmp.Or(err, s.scanHeads(bounds, func(_, head []byte) bool { return s.checkHead(search, head) }))
		if search.matchingHead != nil {
			break
		}
	}
	return err
}

// searchCompactReferences trusts a reference only if every head of the tenant in this group is one that the search covers.
func (s *Snapshot) searchCompactReferences(search *hashSearch, placement body.Placement) error {
	if search.matchingHead != nil {
		return nil
	}
	secret, tenantID, id := s.GetFingerprintKey(), store.GetTenantID(search.span.Start), search.hash.GetStorageID(placement)
	bounds := store.GetOwnerBounds(secret.ComputeFingerprint(id), wire.GetTenantSerial(tenantID))
	var live *wire.Head
	scanCount := 0
	err := s.scan(bounds, func(_, value []byte) bool {
		if ref, expiry := store.ParseCompactReferenceValue(id, value); ref.Hash == search.hash && s.isLive(search, expiry) {
			live = &wire.Head{Hash: search.hash[:], Size: ref.Size, Placement: uint32(placement)}
		}
		scanCount++
		search.needsScan = scanCount == MaxListScanCount
		return live == nil && !search.needsScan
	})
	search.readCount += scanCount * maxCandidateCount / MaxListScanCount
	if err != nil || live == nil && search.isExhaustive {
		return err
	}
	tenantSpan := keyspan.ForTenant(tenantID)
	uncovered := keyspan.Set{tenantSpan}.Remove(search.span).Union(s.listUnownedSpans().Clip(tenantSpan))
	hasUncoveredHead, err := s.hasHeads(uncovered)
	if search.needsScan = search.needsScan || hasUncoveredHead; err == nil && live != nil && !hasUncoveredHead {
		search.matchingHead, err = live.MarshalVT()
	}
	return err
}

func (s *Snapshot) hasHeads(spans keyspan.Set) (isFound bool, err error) {
	for _, span := range spans {
		err = cmp.Or(err, s.scan(store.GetHeadBounds(span), func(_, _ []byte) bool {
			isFound = true
			return false
		}))
	}
	return isFound, err
}

func (s *Snapshot) searchHeads(search *hashSearch) (err error) {
	scanCount := 0
	for _, span := range s.GetOwnedSpans().Clip(search.span) {
		err = s.scanHeads(store.GetHeadBounds(span), func(databaseKey, head []byte) bool {
			if scanCount++; scanCount > MaxListScanCount {
				search.end = bytes.Clone(databaseKey[1:])
				return false
			}
			return s.checkHead(search, head)
		})
		if err != nil || search.matchingHead != nil || scanCount > MaxListScanCount {
			break
		}
	}
	return err
}
