package salvage

import (
	"maps"
	"slices"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// UnknownKeys is the set of database keys whose current value, or absence, no store or log entry has established.
type UnknownKeys struct {
	spans keyspan.Set
	// exceptions has true for the unknown keys outside spans, and false for the known keys inside.
	exceptions map[string]bool
	// clearedSpans have no exceptions, so adding one of them again costs no pass over the map.
	clearedSpans keyspan.Set
}

// GetKindSpan returns the database keys whose first byte is first to last.
func GetKindSpan(first, last byte) *wire.Span {
	return &wire.Span{Start: []byte{first}, End: []byte{last + 1}}
}

// Contains reports whether key is unknown.
func (u *UnknownKeys) Contains(key []byte) bool {
	if isUnknown, isException := u.exceptions[string(key)]; isException {
		return isUnknown
	}
	return u.spans.Find(key) != nil
}

// GetSpans returns the spans whose keys are unknown, apart from single ones.
func (u *UnknownKeys) GetSpans() keyspan.Set { return u.spans }

// ListSingleKeys returns the unknown keys outside the spans, in order.
func (u *UnknownKeys) ListSingleKeys() (keys []string) {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(u.exceptions)), func(key string) bool { return !u.exceptions[key] })
}

// AddSpan makes every key of span unknown.
func (u *UnknownKeys) AddSpan(span *wire.Span) {
	if !u.clearedSpans.Covers(span) {
		maps.DeleteFunc(u.exceptions, func(key string, _ bool) bool { return keyspan.Contains(span, []byte(key)) })
		u.spans, u.clearedSpans = u.spans.Add(span), u.clearedSpans.Add(span)
	}
}

// AddKey makes key unknown.
func (u *UnknownKeys) AddKey(key []byte) { u.setKey(key, true) }

func (u *UnknownKeys) setKey(key []byte, isUnknown bool) {
	if isUnknown == (u.spans.Find(key) != nil) {
		delete(u.exceptions, string(key))
		return
	}
	if u.exceptions == nil {
		u.exceptions = map[string]bool{}
	}
	u.exceptions[string(key)] = isUnknown
	if !isUnknown {
		u.clearedSpans = nil
	}
}

// intersect returns the keys that are unknown in both sets.
func (u *UnknownKeys) intersect(other *UnknownKeys) *UnknownKeys {
	shared := &UnknownKeys{}
	for _, span := range other.spans {
		shared.spans = append(shared.spans, u.spans.Clip(span)...)
	}
	for _, exceptions := range []map[string]bool{u.exceptions, other.exceptions} {
		for key := range exceptions {
			shared.setKey([]byte(key), u.Contains([]byte(key)) && other.Contains([]byte(key)))
		}
	}
	return shared
}
