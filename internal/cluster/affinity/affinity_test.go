package affinity

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRanksCoverEveryEndpointOnce(t *testing.T) {
	for _, position := range []Position{0, 1, 30_000, PositionCount - 1} {
		for endpointCount := 1; endpointCount < 70; endpointCount++ {
			var expected, actual []int
			for rank := range endpointCount {
				expected, actual = append(expected, rank), append(actual, position.GetEndpointIndex(rank, endpointCount))
			}
			require.ElementsMatch(t, expected, actual)
		}
	}
}

func TestTenantsOfAFailedGatewaySpreadOverAllOthers(t *testing.T) {
	counts := make([]int, 4)
	for position := range Position(PositionCount / len(counts)) {
		counts[position.GetEndpointIndex(1, len(counts))]++
	}
	require.InDeltaSlice(t, []int{0, 5461, 5461, 5461}, counts, 1)
}

func TestMalformedRangeIsIgnored(t *testing.T) {
	var preference Preference
	for _, text := range []string{"", "1", "1/0", "-1/2", "65535/2", "4294967295/2", "1/2/3", "a/b"} {
		preference.RecordHeader(text)
		require.True(t, preference.NeedsRenewal(), text)
	}
	preference.RecordHeader("65535/1")
	position, ok := preference.DrawPosition()
	require.True(t, ok && !preference.NeedsRenewal())
	require.EqualValues(t, 65535, position)
}
