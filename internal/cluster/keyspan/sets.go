package keyspan

import (
	"bytes"
	"slices"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// Complement returns the keys that are not in the set.
func (s Set) Complement() (gaps Set) {
	var start []byte
	for _, member := range s {
		if len(member.Start) > 0 {
			gaps = append(gaps, &wire.Span{Start: start, End: member.Start})
		}
		if start = member.End; len(start) == 0 {
			return gaps
		}
	}
	return append(gaps, &wire.Span{Start: start})
}

// Subtract returns the set without the keys of other.
func (s Set) Subtract(other Set) (rest Set) {
	for _, gap := range other.Complement() {
		rest = append(rest, s.Clip(gap)...)
	}
	return rest
}

// Union returns the set with the keys of other.
func (s Set) Union(other Set) Set { return s.Complement().Subtract(other).Complement() }

// BuildRoutes returns the routes for sets that cover each key exactly once.
func BuildRoutes(spansByGroup map[uint32]Set) (routes []*wire.Route) {
	for groupID, spans := range spansByGroup {
		for _, span := range spans {
			routes = append(routes, &wire.Route{Start: span.Start, GroupId: groupID})
		}
	}
	slices.SortFunc(routes, func(a, b *wire.Route) int { return bytes.Compare(a.Start, b.Start) })
	return routes
}
