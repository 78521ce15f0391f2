package bench

import (
	"bytes"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newTestOptions returns a short run with many conflicting requests on few keys.
func newTestOptions(gateway *fakeGateway) Options {
	return Options{
		Workload: &Workload{
			Name: "test", Seed: 1, TenantCount: 3, TenantZipf: 1, KeyCount: 24, KeyZipf: 1.5, KeyPattern: patternPath,
			Mix:               map[string]float64{"get": 50, "get_missing": 2, "put": 25, "put_new": 2, "delete": 8, "list": 13},
			ValueSizes:        []SizeBucket{{Weight: 20, MaxBytes: 5000}, {Weight: 1, MinBytes: 60_000, MaxBytes: 200_000}},
			DuplicateFraction: 0.3, ListLimit: 4,
		},
		Endpoints: []string{gateway.url}, AdminToken: fakeAdminToken, Rates: []float64{600}, Duration: time.Second,
		ConnectionCount: 32, VerifyKeyCount: 1000, Shard: Shard{Count: 1},
		testDrainTimeout: requestTimeout, // A stalled machine would otherwise drop the rest of the schedule.
	}
}

func requireCleanRun(t *testing.T, options Options) *Report {
	t.Helper()
	report, err := Run(t.Context(), options)
	require.NoError(t, err)
	require.Empty(t, report.WrongAnswerExamples)
	require.NoError(t, report.Err())
	return report
}

// preloadIntoStateFile lets a test plant faults after the preload.
func preloadIntoStateFile(t *testing.T, options *Options) {
	t.Helper()
	options.StatePath = filepath.Join(t.TempDir(), "state")
	preload := *options
	preload.Rates = nil
	requireCleanRun(t, preload)
}

func TestCorrectStoreHasNoWrongAnswer(t *testing.T) {
	for _, pattern := range []string{patternFlat, patternPath, patternSequential} {
		t.Run(pattern, func(t *testing.T) {
			gateway := startFakeGateway(t)
			gateway.setFaults(fakeFaults{usesChunks: pattern == patternFlat})
			options := newTestOptions(gateway)
			options.Workload.KeyPattern, options.Workload.TTLFraction, options.Workload.TTLSeconds = pattern, 0.3, []int{1, 2}
			options.Duration = 2 * time.Second
			options.ListProcesses = func() []Process { return []Process{{Name: "self", Role: "gateway", PID: os.Getpid()}} }
			report := requireCleanRun(t, options)

			m := report.Measurements[0]
			for name, statistics := range m.Classes {
				require.Greater(t, statistics.Count, statistics.ErrorCount, name)
			}
			require.InDelta(t, 1200, m.CorrectCount+m.ErrorCount, 150)
			require.Equal(t, m.CorrectCount, m.Series[0].CorrectCount+m.Series[1].CorrectCount)
			require.InDelta(t, 0.75, *m.CacheHitFraction, 1e-9)
			require.Positive(t, m.OperationsPerCPUSecond)
			require.Positive(t, m.Roles["gateway"].ResidentBytes)
			require.Positive(t, report.VerifiedKeyCount)
			var text strings.Builder
			require.NoError(t, report.WriteText(&text))
			require.Contains(t, text.String(), "gateway cache hit rate: 75.0%")
		})
	}
}

func TestFailedWritesAreErrorsAndNotWrongAnswers(t *testing.T) {
	gateway := startFakeGateway(t)
	gateway.setFaults(fakeFaults{decideWrite: func(string, bool) (int, bool) {
		status := []int{0, 0, http.StatusServiceUnavailable, http.StatusGatewayTimeout}[rand.IntN(4)]
		return status, status == 0 || (status == http.StatusGatewayTimeout && rand.IntN(2) == 0)
	}})
	report := requireCleanRun(t, newTestOptions(gateway))
	m := report.Measurements[0]
	require.Positive(t, m.Errors["status_503"].Count)
	require.Positive(t, m.Errors["status_504"].Count)
	require.Positive(t, m.Errors["status_503"].Latency.GetMilliseconds(50))
	require.Less(t, m.Errors["status_503"].Latency.GetMilliseconds(50), float64(requestTimeout.Milliseconds()))
	require.GreaterOrEqual(t, m.Classes["put_small"].OverLimitCount, m.Classes["put_small"].ErrorCount)
	require.False(t, m.MeetsLimits)
	require.Nil(t, report.Score)
}

func changeFoundEntry(change func(*fakeEntry)) fakeFaults {
	return fakeFaults{changeGet: func(current, _ *fakeEntry) *fakeEntry {
		if current == nil {
			return nil
		}
		changed := *current
		changed.content = bytes.Clone(current.content)
		change(&changed)
		return &changed
	}}
}

func flipLastBit(minSize int) fakeFaults {
	return changeFoundEntry(func(entry *fakeEntry) {
		if entry.Size >= minSize {
			entry.content[entry.Size-1] ^= 1
		}
	})
}

func TestPlantedFaultVoidsRun(t *testing.T) {
	type page = []*fakeEntry
	cases := map[string]struct {
		faults   fakeFaults
		expected string
	}{
		"stale get": {fakeFaults{changeGet: func(current, previous *fakeEntry) *fakeEntry {
			if current != nil && previous != nil {
				return previous
			}
			return current
		}}, "stale value"},
		"lost value":          {fakeFaults{changeGet: func(_, _ *fakeEntry) *fakeEntry { return nil }}, "lost value"},
		"ignored delete":      {fakeFaults{decideWrite: func(method string, _ bool) (int, bool) { return 0, method != http.MethodDelete }}, "resurrected"},
		"applied refusal":     {fakeFaults{decideWrite: func(string, bool) (int, bool) { return http.StatusServiceUnavailable, true }}, "matches no put"},
		"corrupt small value": {flipLastBit(stampBytes + 1), "corrupt value"},
		"corrupt large value": {flipLastBit(readBufferBytes + 1), "corrupt value"},
		"truncated value":     {changeFoundEntry(func(entry *fakeEntry) { entry.content = entry.content[:entry.Size/2] }), "wrong value"},
		"wrong hash":          {changeFoundEntry(func(entry *fakeEntry) { entry.Hash = strings.Repeat("1", 64) }), "wrong hash"},
		"invented expiry":     {changeFoundEntry(func(entry *fakeEntry) { entry.ExpiresAt = new(time.Now().Unix() + 100) }), "wrong expiry"},
		"omitted list key":    {fakeFaults{changePage: func(keys page) page { return keys[1:] }}, "is omitted"},
		"repeated list key":   {fakeFaults{changePage: func(keys page) page { return slices.Concat(keys[:1], keys[:1]) }}, "repeated"},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			gateway := startFakeGateway(t)
			options := newTestOptions(gateway)
			preloadIntoStateFile(t, &options)
			// The check of the state file reads one key, which must still succeed.
			options.Progress = writerFunc(func() { gateway.setFaults(testCase.faults) })
			requireVoidRun(t, options, testCase.expected)
		})
	}
}

type writerFunc func()

func (f writerFunc) Write(content []byte) (int, error) {
	f()
	return len(content), nil
}

func requireVoidRun(t *testing.T, options Options, expected string) {
	t.Helper()
	report, err := Run(t.Context(), options)
	require.NoError(t, err)
	require.ErrorContains(t, report.Err(), "void")
	require.Contains(t, strings.Join(report.WrongAnswerExamples, "\n"), expected)
	require.Nil(t, report.Score)
}

func TestReadBackFindsLostKeyThatNoRequestRead(t *testing.T) {
	gateway := startFakeGateway(t)
	gateway.setFaults(fakeFaults{decideWrite: func(_ string, isNewKey bool) (int, bool) { return 0, !isNewKey }})
	options := newTestOptions(gateway)
	options.Workload.Mix = map[string]float64{"put_new": 1}
	requireVoidRun(t, options, "lost value")
}

func TestValueServedAfterExpiryVoidsRun(t *testing.T) {
	gateway := startFakeGateway(t)
	gateway.setFaults(fakeFaults{ignoresExpiry: true})
	options := newTestOptions(gateway)
	options.StatePath = filepath.Join(t.TempDir(), "state")
	options.Workload.Mix, options.Workload.TTLFraction, options.Workload.TTLSeconds = map[string]float64{"put": 1}, 1, []int{1, 1}
	options.VerifyKeyCount = 0
	requireCleanRun(t, options)
	time.Sleep(time.Second + expiryTolerance)
	options.Workload.Mix = map[string]float64{"get": 1}
	requireVoidRun(t, options, "expired value")
}

func TestLatencyCountsFromScheduledTime(t *testing.T) {
	options := newTestOptions(startFakeGateway(t))
	// One connection serves at most about 500 requests/s, so the 600 requests of 0.2 s finish long after their schedule.
	options.Workload.Mix, options.ConnectionCount, options.Rates, options.Duration = map[string]float64{"get": 1}, 1, []float64{3000}, 200*time.Millisecond
	m := requireCleanRun(t, options).Measurements[0]
	require.InDelta(t, 600, m.CorrectCount+m.ErrorCount, 100)
	require.Greater(t, m.Classes["get_small"].Latency.GetMilliseconds(50), 100.0)
	require.Less(t, m.CorrectRate, 1000.0)
	require.False(t, m.MeetsLimits)
}

func TestStateFileCarriesDatasetAcrossRuns(t *testing.T) {
	gateway := startFakeGateway(t)
	options := newTestOptions(gateway)
	options.Duration, options.Rates = 300*time.Millisecond, []float64{300, 600}
	preloadIntoStateFile(t, &options)
	for range 2 {
		require.Len(t, requireCleanRun(t, options).Measurements, 2)
	}
	gateway.mutex.Lock()
	require.Len(t, gateway.tenants, options.Workload.TenantCount)
	gateway.mutex.Unlock()

	otherCluster := options
	otherCluster.Endpoints = []string{startFakeGateway(t).url}
	_, err := Run(t.Context(), otherCluster)
	require.ErrorContains(t, err, "status 401")
	options.Workload.KeyCount++
	_, err = Run(t.Context(), options)
	require.ErrorContains(t, err, "key_count=25")
	require.FileExists(t, options.StatePath)

	options.StatePath = ""
	requireCleanRun(t, options)
}

func TestShardsMergeIntoOneReport(t *testing.T) {
	gateway := startFakeGateway(t)
	shards := []Options{newTestOptions(gateway), newTestOptions(gateway)}
	for index := range shards {
		shards[index].Shard = Shard{Index: index, Count: 2}
		preloadIntoStateFile(t, &shards[index])
	}
	reports, errs := make([]*Report, 2), make([]error, 2)
	startAt := time.Now().Add(4 * time.Second)
	var group sync.WaitGroup
	for index, options := range shards {
		options.StartAt = startAt
		group.Go(func() { reports[index], errs[index] = Run(t.Context(), options) })
	}
	group.Wait()
	for index, report := range reports {
		require.NoError(t, errs[index])
		var encoded bytes.Buffer
		require.NoError(t, report.WriteJSON(&encoded))
		path := filepath.Join(t.TempDir(), "report.json")
		require.NoError(t, os.WriteFile(path, encoded.Bytes(), 0o600))
		reports[index], errs[index] = LoadReport(path)
		require.NoError(t, errs[index])
	}

	merged, err := MergeReports(reports)
	require.NoError(t, err)
	require.NoError(t, merged.Err())
	m := merged.Measurements[0]
	require.InDelta(t, 600, m.CorrectCount+m.ErrorCount, 100)
	require.Equal(t, m.Classes["get_small"].Count, m.Classes["get_small"].Latency.counts.TotalCount())
	require.Equal(t, m.CorrectCount+m.ErrorCount, m.Series[0].Latency.counts.TotalCount())
	require.Len(t, m.Gateways, 1)

	_, err = MergeReports(reports[:1])
	require.ErrorContains(t, err, "report count is 1")
	_, err = MergeReports([]*Report{reports[0], reports[0]})
	require.ErrorContains(t, err, "more than one report")
	shards[0].StartAt = startAt
	late, err := Run(t.Context(), shards[0])
	require.NoError(t, err)
	require.ErrorContains(t, late.Err(), "start time")
}

func TestWrongAdminTokenFailsAtOnce(t *testing.T) {
	options := newTestOptions(startFakeGateway(t))
	options.AdminToken = "other"
	_, err := Run(t.Context(), options)
	require.ErrorContains(t, err, "create tenants: status 401")
}
