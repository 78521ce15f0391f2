package index

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

func encodeOffer(write *wire.Write, value string) [][]byte {
	return [][]byte{append(wire.AppendValueID(nil, write.Key, write.Hash), value...)}
}

func (h *harness) lookUpValues(offers [][]byte, keys [][]byte, cachedHashPrefixes ...uint32) (values []string) {
	request := &wire.LookupRequest{GroupId: firstGroup, Keys: keys, CachedHashPrefixes: cachedHashPrefixes, OfferedValues: offers}
	for _, value := range call(h, h.service.Lookup, request).Values {
		values = append(values, string(value))
	}
	return values
}

func TestLookupReturnsOnlyTheCurrentValueThatTheCallerLacks(t *testing.T) {
	h := newHarness(t)
	old, current, key := h.newPut("k", "old"), h.newPut("k", "current"), makeKey("k")
	call(h, h.service.Commit, &wire.CommitRequest{GroupId: firstGroup, Writes: []*wire.Write{old}, OfferedValues: encodeOffer(old, "old")})
	require.Equal(t, []string{"old"}, h.lookUpValues(nil, [][]byte{key}, 0))

	h.commitAll([]*wire.Write{current})
	require.Empty(t, h.lookUpValues(nil, [][]byte{key}, 0))
	require.Equal(t, []string{"", "current", "", "current", ""}, h.lookUpValues(encodeOffer(current, "current"),
		[][]byte{key, key, makeKey("absent"), key, key}, wire.GetHashPrefix(current.Hash), wire.GetHashPrefix(old.Hash), 0, 0))

	h.commitAll([]*wire.Write{h.newDelete("k")})
	require.Empty(t, h.lookUpValues(nil, [][]byte{key}, 0))
}

func TestValueOfAnotherTenantIsNotReturned(t *testing.T) {
	h := newHarness(t)
	own := h.newPut("k", "value")
	h.commitAll([]*wire.Write{own})
	foreign := &wire.Write{Key: wire.AppendIndexKey(nil, testTenant+1, []byte("k")), Hash: own.Hash}
	require.Empty(t, h.lookUpValues(encodeOffer(foreign, "value"), [][]byte{own.Key}, 0))
}

func TestOffersAndResponsesAreBounded(t *testing.T) {
	h := newHarness(t)
	value := strings.Repeat("v", wire.MaxCachedValueSize)
	write := h.newPut("k", value)
	h.commitAll([]*wire.Write{write})
	require.Empty(t, h.lookUpValues(append(encodeOffer(write, value+"v"), nil, []byte("short")), [][]byte{write.Key}, 0, 0))

	const keyCount = 2 * maxResponseValueBytes / wire.MaxCachedValueSize
	values := h.lookUpValues(encodeOffer(write, value), slices.Repeat([][]byte{write.Key}, keyCount), make([]uint32, keyCount)...)
	require.Equal(t, maxResponseValueBytes, len(strings.Join(values, "")))
}
