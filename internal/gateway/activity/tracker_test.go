package activity

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHotKeysAreFoundAmongManyTenants(t *testing.T) {
	const requestCount, tenantCount = 200_000, 40_000
	now := time.Now()
	tracker := NewTracker(now)
	for index := range uint64(requestCount) {
		if index%2 == 0 {
			tracker.RecordKey(7, []byte("hot"))
		} else {
			tracker.RecordKey(index%tenantCount, fmt.Append(nil, index))
		}
	}
	_, keys := tracker.Summarize(now.Add(intervalLength))
	require.Len(t, keys, 1)
	require.Equal(t, "hot", string(keys[0].Key))
	require.InEpsilon(t, requestCount/2, keys[0].RequestCount, 0.5) // 7 standard deviations

	_, keys = tracker.Summarize(now.Add(windowLength + intervalLength))
	require.Empty(t, keys)
}

func TestFewRequestsAreCountedExactlyAndOneTenantHidesNoOther(t *testing.T) {
	now := time.Now()
	tracker := NewTracker(now)
	for keyIndex := range 5 {
		for range 10 + keyIndex {
			tracker.RecordKey(1, fmt.Append(nil, keyIndex))
		}
	}
	for range minSampleCount {
		tracker.RecordKey(2, []byte("0"))
	}
	_, keys := tracker.Summarize(now.Add(intervalLength))
	var actual []string
	for _, key := range keys {
		actual = append(actual, fmt.Sprintf("%d/%s=%d", key.TenantId, key.Key, key.RequestCount))
	}
	require.Equal(t, []string{"1/4=14", "1/3=13", "1/2=12", "2/0=5"}, actual)
}

func TestRefusalsOfManyTenantsTakeBoundedMemory(t *testing.T) {
	now := time.Now()
	tracker := NewTracker(now)
	for tenantID := range uint64(40_000) {
		tracker.RecordRefusal(7, 429)
		tracker.RecordRefusal(tenantID, 503)
	}
	require.Len(t, tracker.refusals, maxRefusalEntryCount)
	refusals, _ := tracker.Summarize(now.Add(intervalLength))
	require.Len(t, refusals, reportedCount)
	require.Equal(t, map[uint32]uint64{429: 40_000, 503: 1}, refusals[0].Counts)
}

func TestRecordKeyDoesNotAllocate(t *testing.T) {
	tracker, key := NewTracker(time.Now()), make([]byte, 1024)
	require.Zero(t, testing.AllocsPerRun(1, func() {
		for range 10 * maxSampleCount {
			tracker.RecordKey(1, key)
		}
	}))
}

// BenchmarkRecordKey includes the summaries of a gateway with 100,000 requests/s.
func BenchmarkRecordKey(b *testing.B) {
	now, key := time.Now(), make([]byte, 40)
	tracker, tenantID := NewTracker(now), rand.Uint64()
	for b.Loop() {
		tenantID++
		if tracker.RecordKey(tenantID, key); tenantID%500_000 == 0 {
			now = now.Add(intervalLength)
			tracker.Summarize(now)
		}
	}
}
