package state

import (
	"bytes"
	"cmp"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

// maxCandidateCount bounds the heads read for a hash whose keys have expired but are not swept yet.
const maxCandidateCount = 16

// FindLiveHead serves a ListKeysRequest with a hash. It reads no reference outside the request's span, so its work
// does not depend on other tenants' keys. Without a match, only isExhaustive proves that no owned key is live.
func (s *Snapshot) FindLiveHead(request *wire.ListKeysRequest, clock ClockReading) (matchingHead []byte, isExhaustive bool, err error) {
	if _, err := body.HashFromBytes(request.Hash); err != nil {
		return nil, false, rpc.Errorf(rpc.CodeInvalid, "%v", err)
	}
	references := store.Bounds{
		Lower: store.AppendReferenceKey(nil, request.Hash, request.Start),
		Upper: store.AppendReferenceKey(nil, request.Hash, request.End),
	}
	var candidates [][]byte
	scanCount := 0
	isExhaustive = true
	err = s.scan(references, func(databaseKey, _ []byte) bool {
		if key := databaseKey[store.ReferenceKeyOffset:]; s.Owns(key) {
			candidates = append(candidates, bytes.Clone(key))
		}
		scanCount++
		isExhaustive = len(candidates) < maxCandidateCount && scanCount < MaxListScanCount
		return isExhaustive
	})
	for _, key := range candidates {
		bounds := store.GetHeadBounds(&wire.Span{Start: key, End: append(bytes.Clone(key), 0)})
		err = cmp.Or(err, s.scan(bounds, func(_, head []byte) bool {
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
	return matchingHead, isExhaustive, err
}
