package state

import (
	"bytes"
	"cmp"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clocks"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

// maxCandidateCount bounds the heads that one step reads for a hash whose keys have expired but are not swept yet.
const maxCandidateCount = 256

// FindLiveHead makes one step of a ListKeysRequest with a hash, up to nextStart. It reads no reference outside the request's
// span, so its work does not depend on other tenants' keys. Without a match, only isExhaustive proves that no owned key
// before nextStart is live.
func (s *Snapshot) FindLiveHead(request *wire.ListKeysRequest, clock clocks.Reading) (matchingHead, nextStart []byte, isExhaustive bool, err error) {
	hash, err := body.HashFromBytes(request.Hash)
	if err != nil {
		return nil, nil, false, rpc.Errorf(rpc.CodeInvalid, "%v", err)
	}
	search := hashSearch{hash: hash, clock: clock, start: request.Start, end: request.End, isExhaustive: true}
	for placement, hasNext := body.PlacedByHash, true; hasNext && search.matchingHead == nil && err == nil; {
		if search.readCount > 2*maxCandidateCount {
			return nil, search.end, false, nil // Sweeps will remove the hints of these expired or unowned keys.
		}
		if err = s.searchReferences(&search, hash.GetStorageID(placement)); err == nil && search.matchingHead == nil {
			placement, hasNext, err = s.findNextHint(request.Start, hash, placement)
		}
	}
	return search.matchingHead, search.end, search.isExhaustive, err
}

// hashSearch is one step of a search over all storage ids of a hash.
type hashSearch struct {
	hash  body.Hash
	clock clocks.Reading
	// end falls to the first key that one of the ids had no work left for.
	start, end   []byte
	readCount    int // of ids and heads
	matchingHead []byte
	isExhaustive bool
}

// findNextHint returns the first placement after previous under which the tenant of start may store hash.
func (s *Snapshot) findNextHint(start []byte, hash body.Hash, previous body.Placement) (next body.Placement, isFound bool, err error) {
	if len(start) < wire.TenantIDSize {
		return next, false, nil
	}
	err = s.scan(store.GetHintBounds(store.GetTenantID(start), hash, previous), func(databaseKey, _ []byte) bool {
		next, isFound = store.ParseHintKey(databaseKey), true
		return false
	})
	return next, isFound, err
}

func (s *Snapshot) searchReferences(search *hashSearch, id body.StorageID) error {
	references := store.Bounds{Lower: store.AppendReferenceKey(nil, id, search.start), Upper: store.AppendReferenceKey(nil, id, search.end)}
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
		err = cmp.Or(err, s.scanHeads(bounds, func(_, head []byte) bool {
			summary := store.ParseHeadSummary(head)
			switch {
			case !bytes.Equal(summary.Hash, search.hash[:]): // A damaged store may have a stale reference.
			case store.IsExpired(summary.ExpiresAtMs, s.TimeMs):
			case store.IsExpired(summary.ExpiresAtMs, search.clock.NowMs) || search.clock.IsUndecided(summary.Expiry):
				search.isExhaustive = false // No commit has settled the expiry yet.
			default:
				search.matchingHead = bytes.Clone(head)
			}
			return false
		}))
		if search.matchingHead != nil {
			break
		}
	}
	return err
}
