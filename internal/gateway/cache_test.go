package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestCacheClassesKeepTheirSharesAndLendTheRest(t *testing.T) {
	const capacity = 1 << 30
	rapid.Check(t, func(t *rapid.T) {
		var used [len(cacheClasses)]uint64
		for index := range used {
			used[index] = rapid.Uint64Range(0, capacity).Draw(t, "used")
		}
		total := uint64(0)
		for index, limit := range divideCache(capacity, used) {
			require.GreaterOrEqual(t, limit, min(used[index]+1, capacity*cacheClasses[index].percent/100))
			total += limit
		}
		require.EqualValues(t, capacity, total)
	})
	require.Greater(t, divideCache(capacity, [...]uint64{0, 0, capacity})[2], uint64(capacity*9/10))
}
