package segment

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAdmissionFollowsTheHitsOfThePageCache(t *testing.T) {
	t.Parallel()
	const extentBytes, readCount = 1<<20 - readOverheadBytes, 10 * missesPerAdmission
	var admission cacheAdmission
	stored := entry{hash: makeBody(1, 1).Hash}
	countAdmissions := func(hitCountPerMiss int) (count int) {
		for range readCount {
			for range hitCountPerMiss {
				require.True(t, admission.admitExtent(stored, 0, extentBytes, true))
			}
			if admission.admitExtent(stored, 0, extentBytes, false) {
				count++
			}
		}
		return count
	}
	require.InDelta(t, maxAdmissionDebt/(extentBytes+readOverheadBytes)+readCount/missesPerAdmission, countAdmissions(0), 1)
	require.InDelta(t, readCount/missesPerAdmission, countAdmissions(0), 1)
	require.Equal(t, readCount, countAdmissions(1))
}
