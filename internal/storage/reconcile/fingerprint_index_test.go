package reconcile

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
)

func TestFingerprintIndexAgreesWithABinarySearch(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, sharedByteCount := range []int{0, 1, 2, 7, 8} {
		for _, count := range []int{0, 1, 2, 1000} {
			candidates := make([]body.Fingerprint, 2*count)
			for index := range candidates {
				copy(candidates[index][:], "prefixes")
				_, _ = random.Read(candidates[index][sharedByteCount:])
			}
			values := slices.Compact(slices.SortedFunc(slices.Values(candidates[:count]), body.CompareFingerprints))
			index := newFingerprintIndex(fingerprintSet{values: values})
			for _, candidate := range slices.Concat(candidates, []body.Fingerprint{{}, {0xff, 0xff}}) {
				expectedPosition, isExpected := slices.BinarySearchFunc(values, candidate, body.CompareFingerprints)
				position, isFound := index.findValue(candidate)
				require.Equal(t, isExpected, isFound, "%x among %d", candidate, count)
				require.True(t, !isFound || position == expectedPosition, "%x among %d", candidate, count)
			}
		}
	}
}
