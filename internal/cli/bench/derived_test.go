package bench

import (
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
)

// fillFakeGateway stores the derived keys without puts, and returns the options of a run on them.
func fillFakeGateway(t *testing.T, gateway *fakeGateway) Options {
	t.Helper()
	options := newTestOptions(gateway)
	options.Workload.HasDerivedValues, options.Workload.KeyCount = true, 60
	keys, err := NewDerivedKeys(options.Workload)
	require.NoError(t, err)
	var tokens []string
	for number := range options.Workload.TenantCount {
		entries := map[string]*fakeEntry{}
		for index := range keys.CountKeys(number) {
			gateway.lastVersion++
			key, content := string(keys.AppendName(nil, number, index)), keys.AppendValue(nil, number, index)
			entries[key] = &fakeEntry{Key: key, Version: strconv.Itoa(gateway.lastVersion), Hash: body.Sum(content).String(), Size: len(content), content: content}
		}
		tokens = append(tokens, "token-"+strconv.Itoa(number))
		gateway.tenants[tokens[number]] = entries
	}
	options.TokensPath = filepath.Join(t.TempDir(), "tokens")
	require.NoError(t, os.WriteFile(options.TokensPath, []byte("\ufeff"+strings.Join(tokens, "\r\n")), 0o600))
	return options
}

func TestShardsCheckDerivedKeysAcrossRuns(t *testing.T) {
	options := fillFakeGateway(t, startFakeGateway(t))
	for index := range 2 {
		options.Shard, options.StatePath = Shard{Index: index, Count: 2}, filepath.Join(t.TempDir(), "state")
		for range 2 {
			require.Positive(t, requireCleanRun(t, options).VerifiedKeyCount)
		}
	}
}

func TestDerivedPreloadRemembersOnlyUnknownOutcomes(t *testing.T) {
	gateway := startFakeGateway(t)
	writeCount := 0
	gateway.setFaults(fakeFaults{decideWrite: func(string, bool) (int, bool) {
		if writeCount++; writeCount == 1 {
			return http.StatusGatewayTimeout, true
		}
		return 0, true
	}})
	options := newTestOptions(gateway)
	options.Workload.HasDerivedValues, options.StatePath = true, filepath.Join(t.TempDir(), "state")
	s, err := newSession(&options)
	require.NoError(t, err)
	defer s.closeConnections()
	require.NoError(t, s.preloadDataset(t.Context()))
	rememberedCount := 0
	for i := range s.data.tenants {
		rememberedCount += len(s.data.tenants[i].derived.remembered)
	}
	require.Equal(t, 1, rememberedCount)
	require.NoError(t, s.saveState())
	requireCleanRun(t, options)
}

func TestPlantedFaultOnDerivedKeyVoidsRun(t *testing.T) {
	reads := map[string]float64{"get": 1, "list": 1}
	cases := map[string]struct {
		mix      map[string]float64
		faults   fakeFaults
		expected string
	}{
		"lost value":       {reads, fakeFaults{changeGet: func(_, _ *fakeEntry) *fakeEntry { return nil }}, "lost value"},
		"other value":      {reads, flipLastBit(1), "foreign value"},
		"wrong hash":       {reads, changeFoundEntry(func(entry *fakeEntry) { entry.Hash = strings.Repeat("1", 64) }), "wrong hash"},
		"omitted list key": {reads, fakeFaults{changePage: func(keys []*fakeEntry) []*fakeEntry { return keys[1:] }}, "is omitted"},
		"ignored put":      {map[string]float64{"put": 1}, fakeFaults{decideWrite: func(string, bool) (int, bool) { return 0, false }}, "stale value"},
		"ignored delete":   {map[string]float64{"delete": 1}, fakeFaults{decideWrite: func(string, bool) (int, bool) { return 0, false }}, "resurrected"},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			gateway := startFakeGateway(t)
			options := fillFakeGateway(t, gateway)
			preloadIntoStateFile(t, &options)
			options.Workload.Mix, options.Progress = testCase.mix, writerFunc(func() { gateway.setFaults(testCase.faults) })
			requireVoidRun(t, options, testCase.expected)
		})
	}
}

func TestBadTokensAreRefused(t *testing.T) {
	options := fillFakeGateway(t, startFakeGateway(t))
	requireRefusal := func(content, expected string) {
		require.NoError(t, os.WriteFile(options.TokensPath, []byte(content), 0o600))
		_, err := Run(t.Context(), options)
		require.ErrorContains(t, err, expected)
	}
	requireRefusal("a b", "has 2 tokens; expected tenant_count=3")
	requireRefusal("a b c", "does not serve its first tenant")
	options.Workload.HasDerivedValues = false
	requireRefusal("a b c", "requires a workload with derived_values")
}

func TestTenBillionDerivedKeysHaveOrderedNamesAndDistinctValues(t *testing.T) {
	workload := newTestOptions(&fakeGateway{}).Workload
	workload.HasDerivedValues, workload.TenantCount, workload.KeyCount = true, 100, 10_000_000_000
	require.NoError(t, workload.validate())
	keys, err := NewDerivedKeys(workload)
	require.NoError(t, err)
	keyCount, values := 0, map[string]bool{}
	for number := range workload.TenantCount {
		last := keys.CountKeys(number) - 1
		keyCount += last + 1
		require.Less(t, string(keys.AppendName(nil, number, last-1)), string(keys.AppendName(nil, number, last)))
		for _, index := range []int{0, 1, last - 1, last} {
			values[string(keys.AppendValue(nil, number, index))] = true
		}
	}
	require.Equal(t, workload.KeyCount, keyCount)
	require.Len(t, values, 4*workload.TenantCount)
}

func TestDerivedKeysFollowBothZipfDistributions(t *testing.T) {
	const sampleCount = 400_000
	for _, exponent := range []float64{0, 0.5, 0.99, 1, 3} {
		workload := &Workload{HasDerivedValues: true, TenantCount: 3, TenantZipf: 1, KeyCount: 60, KeyZipf: exponent}
		data, random := newDataset(workload, Shard{Count: 1}), rand.New(rand.NewPCG(1, 2))
		shares := map[keyReference]float64{}
		for range sampleCount {
			shares[data.drawPopularKey(random)] += 1.0 / sampleCount
		}
		for number, tenantShare := range computeZipfShares(3, 1) {
			owner := &data.tenants[number]
			for rank, keyShare := range computeZipfShares(owner.keyCount, exponent) {
				actual := shares[keyReference{tenant: owner, index: permuteIndex(rank, owner.keyCount)}]
				require.InDelta(t, tenantShare*keyShare, actual, 0.002, "exponent=%g tenant=%d rank=%d", exponent, number, rank)
			}
		}
	}
}
