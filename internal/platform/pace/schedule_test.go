package pace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPutsAndDeletesOfARoundCommitTogether(t *testing.T) {
	for writeCount, expectedInterval := range map[int]time.Duration{100: writeInterval, minShortRoundRate: shortWriteInterval} {
		var controller Controller
		now := time.Unix(1_000_000, 0)
		controller.Update(now.Add(-time.Second))
		controller.CountWrites(writeCount)
		controller.Update(now)
		for range 50 {
			now = now.Add(Tick)
			storeTime := controller.GetStoreTime(now)
			require.WithinRange(t, storeTime, now.Add(Tick), now.Add(expectedInterval))
			require.Equal(t, expectedInterval, controller.GetStoreTime(storeTime).Sub(storeTime))
			commitTime := controller.GetCommitTime(storeTime)
			require.Equal(t, commitTime, GetCertifiedCommitTime(storeTime.Add(Tick)))
			require.Equal(t, CommitInterval, GetCertifiedCommitTime(commitTime).Sub(commitTime))
			require.Equal(t, commitTime.Add(Tick), GetEntryTime(commitTime))
		}
	}
}

func TestRoundsAreShortWhileWritesAreLate(t *testing.T) {
	var controller Controller
	now := time.Unix(1_000_000, 0)
	measureInterval := func(serviceTime time.Duration) time.Duration {
		for range 5 * lateWindowCount {
			controller.CountWrites(20)
			controller.RecordWriteLatency(controller.getWriteInterval() + serviceTime)
			now = now.Add(windowLength)
			controller.Update(now)
		}
		storeTime := controller.GetStoreTime(now)
		return controller.GetStoreTime(storeTime).Sub(storeTime)
	}
	require.Equal(t, writeInterval, measureInterval(maxWriteServiceTime))
	require.Equal(t, shortWriteInterval, measureInterval(maxWriteServiceTime+Tick))
	require.Equal(t, writeInterval, measureInterval(maxWriteServiceTime))
}
