package bodycache

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane/certkv/internal/cluster/body"
)

func TestCacheClassesKeepTheirSharesAndLendTheRest(t *testing.T) {
	const capacity = 1 << 30
	rapid.Check(t, func(t *rapid.T) {
		var used [len(sizeClasses)]uint64
		for index := range used {
			used[index] = rapid.Uint64Range(0, capacity).Draw(t, "used")
		}
		total := uint64(0)
		for index, limit := range divideCache(capacity, used) {
			require.GreaterOrEqual(t, limit, min(used[index]+1, capacity*sizeClasses[index].percent/100))
			total += limit
		}
		require.EqualValues(t, capacity, total)
	})
	require.Greater(t, divideCache(capacity, [...]uint64{0, 0, capacity})[2], uint64(capacity*9/10))
}

func TestSmallBodiesKeepWhatIsReadAndStayWithinTheirLimit(t *testing.T) {
	const capacity = 8 * smallShardCount * smallChunkCost
	cache := newSmallBodies(capacity)
	addBody := func(number int) (body.Hash, []byte) {
		data := binary.BigEndian.AppendUint64(make([]byte, 4000), uint64(number))
		cache.add(body.Sum(data), data)
		return body.Sum(data), data
	}
	hotHash, hotData := addBody(-1)
	coldHash, _ := addBody(-2)
	for number := range 3 * capacity / 4000 {
		addBody(number)
		data, ok := cache.get(hotHash)
		require.True(t, ok && bytes.Equal(hotData, data), "after %d bodies", number)
	}
	_, ok := cache.get(coldHash)
	require.False(t, ok)
	require.EqualValues(t, capacity, cache.getUsedBytes())
	cache.setLimit(capacity / 2)
	require.EqualValues(t, capacity/2, cache.getUsedBytes())
}

func TestOverwriteAndDeleteEvictOnlyTheKeysOwnBody(t *testing.T) {
	cache, err := New(1 << 30)
	require.NoError(t, err)
	const size = 100 << 10
	store := func(key string, hash body.Hash) {
		cache.RecordCurrentBody([]byte(key), hash, size)
		cache.Add(hash, make([]byte, size))
	}
	isCached := func(hash body.Hash) bool {
		_, ok := cache.Get(NewKey(hash, size))
		return ok
	}
	first, second, other := body.Hash{1}, body.Hash{2}, body.Hash{3}
	store("other", other)
	store("key", first)
	store("key", first)
	require.True(t, isCached(first))

	store("key", second)
	require.False(t, isCached(first))
	require.True(t, isCached(second))

	cache.RecordCurrentBody([]byte("key"), body.Hash{}, 0)
	require.False(t, isCached(second))
	require.True(t, isCached(other))
}
