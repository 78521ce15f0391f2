package body

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSortByIDMatchesAComparisonSort(t *testing.T) {
	for _, count := range []int{0, 1, 2, 3, 100, 5000} {
		for _, test := range []struct{ prefixLength, commonByteCount uint8 }{{0, 0}, {5, 1}, {16, 2}, {32, 4}, {8, 31}} {
			ids := make([]StorageID, count)
			for index := range ids {
				ids[index] = ComputeStorageID(fmt.Append(nil, index%4000))
				copy(ids[index][:], bytes.Repeat([]byte{0xa5}, int(test.commonByteCount)))
			}
			sorted := SortByID(ids, test.prefixLength, func(id *StorageID) *StorageID { return id }, func() {})
			slices.SortFunc(ids, func(a, b StorageID) int { return bytes.Compare(a[:], b[:]) })
			require.Equal(t, ids, sorted, "count=%d %+v", count, test)
		}
	}
}
