package listcache

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/RaduBerinde/btreemap"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

func makeKey(number int) []byte { return wire.AppendIndexKey(nil, 1, fmt.Appendf(nil, "%06d", number)) }

func makeHead(t require.TestingT, version uint64, metadataSize int) []byte {
	logged, err := (&wire.Head{Hash: make([]byte, body.HashSize), Metadata: make([]byte, metadataSize)}).MarshalVT()
	require.NoError(t, err)
	return store.AppendHead(nil, version, store.Expiry{}, logged)
}

func scanHeads(t require.TestingT, heads map[string][]byte, start, end []byte) (entries []byte) {
	for _, name := range slices.Sorted(maps.Keys(heads)) {
		if len(heads[name]) > 0 && name >= string(start) && name < string(end) {
			var err error
			entries, err = store.AppendListEntry(entries, []byte(name), heads[name])
			require.NoError(t, err)
		}
	}
	return entries
}

func readEntries(c *Cache, start, end []byte) (entries, cachedEnd []byte) {
	gapStart, _, hasGap := c.Read(start, end, func(part []byte) bool {
		entries = append(entries, part...)
		return true
	})
	if hasGap {
		return entries, gapStart
	}
	return entries, end
}

func readEntriesInReverse(c *Cache, start, end []byte) (entries, cachedStart []byte) {
	_, gapEnd, hasGap := c.ReadReverse(start, end, func(part []byte) bool {
		entries = slices.Concat(part, entries)
		return true
	})
	if hasGap {
		return entries, gapEnd
	}
	return entries, start
}

func TestCachedSpansFollowWritesAndConcurrentFills(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		type scan struct {
			fill                *Fill
			start, end, entries []byte
		}
		c, heads, version := New(rapid.SampledFrom([]int{0, 20_000, 1 << 20}).Draw(t, "capacity")), map[string][]byte{}, uint64(0)
		var scans []*scan
		drawSpan := func(t *rapid.T) (start, end []byte) {
			first := rapid.IntRange(0, 60).Draw(t, "start")
			return makeKey(first), makeKey(rapid.IntRange(first+1, 61).Draw(t, "end"))
		}
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				changed, metadataSize := map[string][]byte{}, rapid.SampledFrom([]int{-1, 0, 300, 1024}).Draw(t, "metadata")
				for _, number := range rapid.SliceOfN(rapid.IntRange(0, 60), 1, 30).Draw(t, "keys") {
					name := string(makeKey(number))
					if changed[name], version = nil, version+1; metadataSize >= 0 {
						changed[name] = makeHead(t, version, metadataSize)
					}
				}
				maps.Copy(heads, changed)
				c.ReplaceAll(changed)
			},
			"start fill": func(t *rapid.T) {
				start, end := drawSpan(t)
				scans = append(scans, &scan{c.StartFill(start, end), start, end, scanHeads(t, heads, start, end)})
			},
			"finish fill": func(t *rapid.T) {
				if len(scans) == 0 {
					t.Skip()
				}
				index := rapid.IntRange(0, len(scans)-1).Draw(t, "scan")
				c.FinishFill(scans[index].fill, scans[index].start, scans[index].end, scans[index].entries)
				scans = slices.Delete(scans, index, index+1)
			},
			"": func(t *rapid.T) {
				start, end := drawSpan(t)
				entries, cachedEnd := readEntries(c, start, end)
				require.True(t, bytes.Equal(scanHeads(t, heads, start, cachedEnd), entries))
				entries, cachedStart := readEntriesInReverse(c, start, end)
				require.True(t, bytes.Equal(scanHeads(t, heads, cachedStart, end), entries))
				require.Equal(t, bytes.Equal(cachedEnd, end), bytes.Equal(cachedStart, start))
				byteCount := 0
				for _, cached := range c.runs.Ascend(btreemap.Min[[]byte](), btreemap.Max[[]byte]()) {
					require.True(t, bytes.Equal(scanHeads(t, heads, cached.start, cached.end), cached.entries))
					byteCount += cached.countBytes()
				}
				require.Equal(t, byteCount, c.byteCount)
				require.LessOrEqual(t, byteCount, c.maxBytes)
			},
		})
	})
}

func TestDeletedKeysLeaveNoRuns(t *testing.T) {
	const keyCount = 5000
	for _, isAscending := range []bool{true, false} {
		c, heads, start, end := New(1<<30), map[string][]byte{}, makeKey(0), makeKey(keyCount)
		for number := range keyCount {
			heads[string(makeKey(number))] = makeHead(t, 1, 0)
		}
		c.FinishFill(c.StartFill(start, end), start, end, scanHeads(t, heads, start, end))
		require.Greater(t, c.runs.Len(), 50)
		for number := range keyCount {
			if !isAscending {
				number = keyCount - 1 - number
			}
			c.ReplaceAll(map[string][]byte{string(makeKey(number)): nil})
		}
		entries, cachedEnd := readEntries(c, start, end)
		require.Empty(t, entries)
		require.Equal(t, end, cachedEnd)
		require.Equal(t, 1, c.runs.Len())
	}
}

func TestClearVoidsFillsInProgress(t *testing.T) {
	c, start, end := New(1<<20), makeKey(0), makeKey(1)
	fill := c.StartFill(start, end)
	c.Clear()
	c.FinishFill(fill, start, end, nil)
	_, cachedEnd := readEntries(c, start, end)
	require.Equal(t, start, cachedEnd)
}
