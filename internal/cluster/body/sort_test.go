package body

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSortByHashMatchesAComparisonSort(t *testing.T) {
	for _, count := range []int{0, 1, 2, 3, 100, 5000} {
		for _, test := range []struct{ prefixLength, commonByteCount uint8 }{{0, 0}, {5, 1}, {16, 2}, {32, 4}, {8, 31}} {
			hashes := make([]Hash, count)
			for index := range hashes {
				hashes[index] = Sum(fmt.Append(nil, index%4000))
				copy(hashes[index][:], bytes.Repeat([]byte{0xa5}, int(test.commonByteCount)))
			}
			sorted := SortByHash(hashes, test.prefixLength, func(hash *Hash) *Hash { return hash }, func() {})
			slices.SortFunc(hashes, func(a, b Hash) int { return bytes.Compare(a[:], b[:]) })
			require.Equal(t, hashes, sorted, "count=%d %+v", count, test)
		}
	}
}
