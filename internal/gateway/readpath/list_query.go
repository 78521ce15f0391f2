package readpath

import (
	"bytes"
	"cmp"
	"encoding/base64"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/limits"
)

// The first byte of a cursor.
const (
	ascendingCursor  = 1
	descendingCursor = 2
)

// afterAllSuffixes follows a prefix in a bound. UTF-8 has no such byte.
const afterAllSuffixes = 0xff

// ListQuery selects one page of keys. An empty field selects all.
type ListQuery struct {
	Prefix     []byte
	StartAfter []byte
	// Start is the lowest key, and End the first key that is too high, in either order.
	Start, End []byte
	Cursor     []byte // from the previous page
	Limit      int
	IsReverse  bool
	// AsOfMs, unless 0, selects the keys that were live at that group time.
	AsOfMs int64
}

func (q *ListQuery) getCursorKind() byte {
	if q.IsReverse {
		return descendingCursor
	}
	return ascendingCursor
}

// encodeCursor returns "" for a nil lastKey.
func (q *ListQuery) encodeCursor(lastKey []byte) string {
	if lastKey == nil {
		return ""
	}
	return base64.RawURLEncoding.EncodeToString(append([]byte{q.getCursorKind()}, lastKey...))
}

// decodeCursor returns nil for a query without one.
func (q *ListQuery) decodeCursor() (lastKey []byte, err error) {
	if len(q.Cursor) == 0 {
		return nil, nil
	}
	decoded, err := base64.RawURLEncoding.Strict().AppendDecode(nil, q.Cursor)
	if err != nil || len(decoded) == 0 || decoded[0] != q.getCursorKind() || limits.ValidateKey(decoded[1:]) != nil {
		return nil, apierror.Invalidf("cursor_invalid", "cursor %.100q is not one that a list with reverse=%t returned", q.Cursor, q.IsReverse)
	}
	return decoded[1:], nil
}

// findCommonPrefix returns a prefix of every key that the query selects.
func (q *ListQuery) findCommonPrefix() []byte {
	length := 0
	for length < min(len(q.Start), len(q.End)) && q.Start[length] == q.End[length] {
		length++
	}
	if bytes.HasPrefix(q.Start[:length], q.Prefix) {
		return q.Start[:length]
	}
	return q.Prefix
}

// listSpan has the index keys [start, end) that a scan has yet to cover.
type listSpan struct {
	tenantID   uint64
	start, end []byte
	isReverse  bool
}

// findSpan returns the keys that the query selects after its cursor.
func (q *ListQuery) findSpan(tenantID uint64) (listSpan, error) {
	lastKey, err := q.decodeCursor()
	if err := cmp.Or(
		limits.ValidateListLimit(q.Limit), limits.ValidateKeyText("prefix", q.Prefix), limits.ValidateKeyText("start_after", q.StartAfter),
		limits.ValidateKeyText("start", q.Start), limits.ValidateKeyText("end", q.End), err,
	); err != nil {
		return listSpan{}, err
	}
	if q.IsReverse && len(q.StartAfter) > 0 {
		return listSpan{}, apierror.Invalidf("query_invalid", "start_after is ambiguous with reverse=true; use end to begin below a key, or start to stop at one")
	}
	span := listSpan{tenantID: tenantID, isReverse: q.IsReverse}
	span.start, span.end = span.buildBound(q.Prefix), span.buildBound(q.Prefix, afterAllSuffixes)
	if len(q.Start) > 0 {
		span.raiseStart(q.Start)
	}
	if len(q.End) > 0 {
		span.lowerEnd(q.End)
	}
	span.skipKey(q.StartAfter)
	span.skipKey(lastKey)
	return span, nil
}

func (s *listSpan) buildBound(key []byte, suffix ...byte) []byte {
	return append(wire.AppendIndexKey(make([]byte, 0, wire.TenantIDSize+len(key)+len(suffix)), s.tenantID, key), suffix...)
}

func (s *listSpan) raiseStart(key []byte, suffix ...byte) {
	if bound := s.buildBound(key, suffix...); bytes.Compare(bound, s.start) > 0 {
		s.start = bound
	}
}

func (s *listSpan) lowerEnd(key []byte) {
	if bound := s.buildBound(key); bytes.Compare(bound, s.end) < 0 {
		s.end = bound
	}
}

// skipKey removes key, unless that is empty, and all keys that the scan meets before it.
func (s *listSpan) skipKey(key []byte) {
	switch {
	case len(key) == 0:
	case s.isReverse:
		s.lowerEnd(key)
	default:
		s.raiseStart(key, 0)
	}
}

// skipPrefix is skipKey for all keys with prefix.
func (s *listSpan) skipPrefix(prefix []byte) {
	if s.isReverse {
		s.lowerEnd(prefix)
	} else {
		s.raiseStart(prefix, afterAllSuffixes)
	}
}

// advanceTo takes the next_start of a response. It reports false, and changes nothing, if that is no progress.
func (s *listSpan) advanceTo(position []byte) bool {
	switch {
	case s.isReverse && len(position) > 0 && bytes.Compare(position, s.end) < 0:
		s.end = position
	case !s.isReverse && bytes.Compare(position, s.start) > 0:
		s.start = position
	default:
		return false
	}
	return true
}

func (s *listSpan) isEmpty() bool { return bytes.Compare(s.start, s.end) >= 0 }
