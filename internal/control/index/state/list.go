package state

import (
	"bytes"
	"errors"

	"github.com/corvane/certkv/internal/control/index/store"
	"github.com/corvane/certkv/internal/keyspan"
	"github.com/corvane/certkv/internal/rpc"
	"github.com/corvane/certkv/internal/wire"
)

const (
	maxListBytes = 1 << 20
	// MaxListScanCount bounds the work for a page that consists mostly of expired heads.
	MaxListScanCount = 20_000
)

// ErrKeyIsDue asks the caller to commit the time and to read again.
var ErrKeyIsDue = errors.New("a key has expired by the median clock, but not by group time")

// ListKeys fails with ErrKeyIsDue only while group time is before clock.NowMs.
func (s *Snapshot) ListKeys(request *wire.ListKeysRequest, clock ClockReading) (*wire.ListKeysResponse, error) {
	if len(request.Hash) > 0 {
		return s.findLiveKey(request, clock)
	}
	owned := s.GetOwnedSpans().Find(request.Start)
	if owned == nil {
		return &wire.ListKeysResponse{NextStart: request.Start}, nil
	}
	response := &wire.ListKeysResponse{NextStart: keyspan.MinEnd(request.End, owned.End)}
	var copies store.Arena
	var dueErr error
	byteCount, scanCount := 0, 0
	err := s.scan(store.GetHeadBounds(&wire.Span{Start: request.Start, End: response.NextStart}), func(databaseKey, head []byte) bool {
		scanCount++
		switch key, end := databaseKey[1:], store.ParseExpiry(head); {
		case scanCount <= MaxListScanCount && store.IsExpired(end.ExpiresAtMs, s.TimeMs):
		case scanCount > MaxListScanCount || len(response.Keys) >= int(request.Limit) || byteCount >= maxListBytes:
			response.NextStart = bytes.Clone(key)
			return false
		case clock.IsUndecided(end):
			dueErr = rpc.Errorf(rpc.CodeUnavailable, "the group cannot tell yet whether expires_at_ms=%d has passed", end.ExpiresAtMs)
			return false
		case store.IsExpired(end.ExpiresAtMs, clock.NowMs):
			dueErr = ErrKeyIsDue
			return false
		default:
			response.Keys, response.Heads = append(response.Keys, copies.Clone(key)), append(response.Heads, copies.Clone(head))
			byteCount += len(key) + len(head)
		}
		return true
	})
	if err = errors.Join(err, dueErr); err != nil {
		return nil, err // The page would claim to cover keys that it has not read.
	}
	return response, nil
}
