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
	references := store.Bounds{
		Lower: store.AppendReferenceKey(nil, hash.GetDefaultStorageID(), request.Start),
		Upper: store.AppendReferenceKey(nil, hash.GetDefaultStorageID(), request.End),
	}
	var candidates [][]byte
	scanCount := 0
	nextStart, isExhaustive = request.End, true
	err = s.scan(references, func(databaseKey, _ []byte) bool {
		key := databaseKey[store.ReferenceKeyOffset:]
		if len(candidates) == maxCandidateCount || scanCount == MaxListScanCount {
			nextStart = bytes.Clone(key)
			return false
		}
		if s.Owns(key) {
			candidates = append(candidates, bytes.Clone(key))
		}
		scanCount++
		return true
	})
	for _, key := range candidates {
		bounds := store.GetHeadBounds(&wire.Span{Start: key, End: append(bytes.Clone(key), 0)})
		err = cmp.Or(err, s.scanHeads(bounds, func(_, head []byte) bool {
			summary := store.ParseHeadSummary(head)
			switch {
			case !bytes.Equal(summary.Hash, request.Hash): // A damaged store may have a stale reference.
			case store.IsExpired(summary.ExpiresAtMs, s.TimeMs):
			case store.IsExpired(summary.ExpiresAtMs, clock.NowMs) || clock.IsUndecided(summary.Expiry):
				isExhaustive = false // No commit has settled the expiry yet.
			default:
				matchingHead = bytes.Clone(head)
			}
			return false
		}))
		if matchingHead != nil {
			break
		}
	}
	return matchingHead, nextStart, isExhaustive, err
}
