package index

import (
	"bytes"
	"errors"
	"slices"

	"github.com/corvane/certkv/internal/keyspan"
	"github.com/corvane/certkv/internal/rpc"
	"github.com/corvane/certkv/internal/wire"
)

const (
	maxListBytes = 1 << 20
	// maxListScanCount bounds the work for a page that consists mostly of expired heads.
	maxListScanCount = 20_000
)

var errKeyIsDue = errors.New("a key has expired by the median clock, but not by group time")

// ListKeys serves wire.ListKeys.
func (s *Service) ListKeys(request *wire.ListKeysRequest, reply func(*wire.ListKeysResponse, error)) {
	if request.Limit == 0 {
		reply(nil, rpc.Errorf(rpc.CodeInvalid, "limit is 0, expected at least 1"))
		return
	}
	g, _, err := s.getVerifiedGroup(request.GroupId)
	var clock clockReading
	if err == nil {
		clock, err = g.readClock()
	}
	if err != nil {
		reply(nil, err)
		return
	}
	read := func(s *snapshot) (*wire.ListKeysResponse, error) {
		if _, err := g.checkLeadership(); err != nil { // The snapshot is already open.
			return nil, err
		}
		return s.listKeys(request, clock)
	}
	tenantID := getTenantID(slices.Concat(request.Start, make([]byte, wire.TenantIDSize))) // Start may be shorter.
	finish := func(response *wire.ListKeysResponse, err error) {
		if !errors.Is(err, errKeyIsDue) {
			g.load.recordReads(response.GetKeys())
			reply(response, err)
			return
		}
		g.committer.advanceTime(&clock, func(err error) {
			if err != nil {
				reply(nil, err)
				return
			}
			g.scheduleList(tenantID, read, reply)
		})
	}
	g.replica.ReadBarrier(func(err error) {
		if err != nil {
			reply(nil, classifyError(err))
			return
		}
		g.scheduleList(tenantID, read, finish)
	})
}

// listKeys fails with errKeyIsDue only while group time is before clock.nowMs.
func (s *snapshot) listKeys(request *wire.ListKeysRequest, clock clockReading) (*wire.ListKeysResponse, error) {
	owned := s.getOwnedSpans().Find(request.Start)
	if owned == nil {
		return &wire.ListKeysResponse{NextStart: request.Start}, nil
	}
	response := &wire.ListKeysResponse{NextStart: keyspan.MinEnd(request.End, owned.End)}
	var copies arena
	var dueErr error
	byteCount, scanCount := 0, 0
	err := s.scan(getHeadBounds(&wire.Span{Start: request.Start, End: response.NextStart}), func(databaseKey, head []byte) bool {
		scanCount++
		switch key, end := databaseKey[1:], parseExpiry(head); {
		case scanCount <= maxListScanCount && isExpired(end.expiresAtMs, s.timeMs):
		case scanCount > maxListScanCount || len(response.Keys) >= int(request.Limit) || byteCount >= maxListBytes:
			response.NextStart = bytes.Clone(key)
			return false
		case clock.isUndecided(end):
			dueErr = rpc.Errorf(rpc.CodeUnavailable, "the group cannot tell yet whether expires_at_ms=%d has passed", end.expiresAtMs)
			return false
		case isExpired(end.expiresAtMs, clock.nowMs):
			dueErr = errKeyIsDue
			return false
		default:
			response.Keys, response.Heads = append(response.Keys, copies.clone(key)), append(response.Heads, copies.clone(head))
			byteCount += len(key) + len(head)
		}
		return true
	})
	if err = errors.Join(err, dueErr); err != nil {
		return nil, err // The page would claim to cover keys that it has not read.
	}
	return response, nil
}
