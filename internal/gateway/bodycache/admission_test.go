package bodycache

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
)

func TestFullCacheAdmitsOnlyRepeatedMisses(t *testing.T) {
	const bodySize, bodyCount = 64 << 10, 200
	cache := newLargeBodies()
	cache.setLimit(bodyCount * (bodySize + bodySize/100))
	isAdmitted := func(number int) bool {
		data := make([]byte, bodySize)
		binary.BigEndian.PutUint64(data, uint64(number))
		hash := body.Sum(data)
		cache.offer(hash, data)
		clear(data)
		cached, ok := cache.get(hash)
		if ok {
			require.NoError(t, body.Verify(cached, hash))
		}
		return ok
	}
	for number := range 3 * bodyCount {
		if number < bodyCount {
			require.True(t, isAdmitted(number), "body %d fits", number)
		} else if isAdmitted(number) {
			require.Less(t, number, bodyCount+bodyCount/50, "the cache is full")
		}
	}
	require.False(t, isAdmitted(bodyCount+bodyCount/2), "more than the cache's size was missed since")
	require.True(t, isAdmitted(bodyCount+bodyCount/2))
}
