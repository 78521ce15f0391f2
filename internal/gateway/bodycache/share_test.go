package bodycache

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
)

func TestSmallBodiesGainTheirShareOfAFullCache(t *testing.T) {
	for _, capacityBytes := range []int{32 << 20, 64 << 20, 128 << 20} {
		cache, err := New(int64(capacityBytes))
		require.NoError(t, err)
		for _, size := range []int{256 << 10, 4 << 10} {
			data := make([]byte, size)
			for index := range capacityBytes / size {
				cache.Add(body.Sum(binary.AppendUvarint(nil, uint64(index))), data)
				cache.rebalance()
			}
		}
		shareBytes := uint64(capacityBytes) * sizeClasses[0].percent / 100
		// The share is a minimum: small bodies also borrow that of the empty middle class.
		usedBytes := cache.classes[0].getUsedBytes()
		require.GreaterOrEqual(t, usedBytes, shareBytes, "capacityBytes=%d", capacityBytes)
		require.LessOrEqual(t, usedBytes, uint64(capacityBytes)*(100-sizeClasses[2].percent)/100)
	}
}
