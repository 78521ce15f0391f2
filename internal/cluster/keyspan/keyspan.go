// Package keyspan computes with spans of index keys and with the routes that assign them to groups.
// An empty end of a span is the end of the key space.
package keyspan

import (
	"bytes"
	"math"
	"slices"
	"sort"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// IsBeforeEnd reports whether key sorts before the end of a span.
func IsBeforeEnd(key, end []byte) bool { return len(end) == 0 || bytes.Compare(key, end) < 0 }

// MinEnd returns the earlier of two ends.
func MinEnd(a, b []byte) []byte {
	if len(a) > 0 && IsBeforeEnd(a, b) {
		return a
	}
	return b
}

// Contains reports whether key is in span.
func Contains(span *wire.Span, key []byte) bool {
	return bytes.Compare(span.Start, key) <= 0 && IsBeforeEnd(key, span.End)
}

// Overlaps reports whether two spans share a key.
func Overlaps(a, b *wire.Span) bool {
	return IsBeforeEnd(a.Start, b.End) && IsBeforeEnd(b.Start, a.End)
}

// Intersect returns the keys that two overlapping spans share.
func Intersect(a, b *wire.Span) *wire.Span {
	return &wire.Span{Start: slices.MaxFunc([][]byte{a.Start, b.Start}, bytes.Compare), End: MinEnd(a.End, b.End)}
}

// ForTenant returns the span of a tenant's keys.
func ForTenant(tenantID uint64) *wire.Span {
	span := &wire.Span{Start: wire.AppendIndexKey(nil, tenantID, nil)}
	if tenantID < math.MaxUint64 {
		span.End = wire.AppendIndexKey(nil, tenantID+1, nil)
	}
	return span
}

// Set is an immutable sorted list of spans that neither overlap nor touch.
type Set []*wire.Span

// Find returns the span that contains key, or nil.
func (s Set) Find(key []byte) *wire.Span {
	after := s.searchAfter(key)
	if after == 0 || !IsBeforeEnd(key, s[after-1].End) {
		return nil
	}
	return s[after-1]
}

// FindBefore returns the span that contains the keys just before end, or nil.
func (s Set) FindBefore(end []byte) *wire.Span {
	after := sort.Search(len(s), func(index int) bool { return bytes.Compare(s[index].Start, end) >= 0 })
	if after == 0 || len(s[after-1].End) > 0 && bytes.Compare(s[after-1].End, end) < 0 {
		return nil
	}
	return s[after-1]
}

// FindAfter returns the first span that starts after key, or nil.
func (s Set) FindAfter(key []byte) *wire.Span {
	if after := s.searchAfter(key); after < len(s) {
		return s[after]
	}
	return nil
}

func (s Set) searchAfter(key []byte) int {
	return sort.Search(len(s), func(index int) bool { return bytes.Compare(s[index].Start, key) > 0 })
}

// Covers reports whether every key of span is in the set.
func (s Set) Covers(span *wire.Span) bool {
	found := s.Find(span.Start)
	return found != nil && bytes.Equal(MinEnd(span.End, found.End), span.End)
}

// Overlaps reports whether any key of span is in the set.
func (s Set) Overlaps(span *wire.Span) bool {
	return slices.ContainsFunc(s, func(member *wire.Span) bool { return Overlaps(member, span) })
}

// Clip returns the keys of the set that are in span.
func (s Set) Clip(span *wire.Span) (clipped Set) {
	for _, member := range s[max(s.searchAfter(span.Start)-1, 0):] {
		if !IsBeforeEnd(member.Start, span.End) {
			break
		}
		if Overlaps(member, span) {
			clipped = append(clipped, Intersect(member, span))
		}
	}
	return clipped
}

// Remove returns the set without the keys of span.
func (s Set) Remove(span *wire.Span) (rest Set) {
	for _, member := range s {
		if !Overlaps(member, span) {
			rest = append(rest, member)
			continue
		}
		if bytes.Compare(member.Start, span.Start) < 0 {
			rest = append(rest, &wire.Span{Start: member.Start, End: span.Start})
		}
		if len(span.End) > 0 && IsBeforeEnd(span.End, member.End) {
			rest = append(rest, &wire.Span{Start: span.End, End: member.End})
		}
	}
	return rest
}

// Add returns the set with the keys of span.
func (s Set) Add(span *wire.Span) (merged Set) {
	members := append(s.Remove(span), span)
	slices.SortFunc(members, func(a, b *wire.Span) int { return bytes.Compare(a.Start, b.Start) })
	for _, member := range members {
		if last := len(merged) - 1; last >= 0 && bytes.Equal(merged[last].End, member.Start) {
			merged[last] = &wire.Span{Start: merged[last].Start, End: member.End}
		} else {
			merged = append(merged, member)
		}
	}
	return merged
}

// GetRouteSpan returns the span of routes[index].
func GetRouteSpan(routes []*wire.Route, index int) *wire.Span {
	span := &wire.Span{Start: routes[index].Start}
	if index+1 < len(routes) {
		span.End = routes[index+1].Start
	}
	return span
}

// SelectRouted returns the keys that routes assigns to groupID.
func SelectRouted(routes []*wire.Route, groupID uint32) (routed Set) {
	for index, route := range routes {
		if route.GroupId == groupID {
			routed = routed.Add(GetRouteSpan(routes, index))
		}
	}
	return routed
}

// Reroute returns routes with span assigned to groupID, and adjacent routes of one group coalesced.
func Reroute(routes []*wire.Route, span *wire.Span, groupID uint32) []*wire.Route {
	rerouted := []*wire.Route{{Start: span.Start, GroupId: groupID}}
	for index, route := range routes {
		for _, rest := range (Set{GetRouteSpan(routes, index)}).Remove(span) {
			rerouted = append(rerouted, &wire.Route{Start: rest.Start, GroupId: route.GroupId})
		}
	}
	slices.SortFunc(rerouted, func(a, b *wire.Route) int { return bytes.Compare(a.Start, b.Start) })
	return slices.CompactFunc(rerouted, func(a, b *wire.Route) bool { return a.GroupId == b.GroupId })
}
