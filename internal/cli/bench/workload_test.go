package bench

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExampleWorkloadsLoad(t *testing.T) {
	paths, err := filepath.Glob("../../../workloads/*.json")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		workload, err := LoadWorkload(path)
		require.NoError(t, err)
		require.Equal(t, filepath.Base(path), workload.Name+".json")
	}
}

func TestInvalidWorkloadNamesTheField(t *testing.T) {
	for field, expected := range map[string]string{
		`"key_count": 1`:        "key_count is 1",
		`"key_pattern": "tree"`: `key_pattern is "tree"`,
		`"mix": {"scan": 1}`:    `mix operation is "scan"`,
		`"ttl_fraction": 0.5`:   "ttl_seconds is []",
		`"key_cuont": 1`:        "key_cuont",
		`"value_sizes": [{"weight": 1, "max_bytes": 99999999}]`: "value_sizes[0].max_bytes is 99999999",
	} {
		path := filepath.Join(t.TempDir(), "workload.json")
		content := `{"tenant_count": 2, "key_count": 2, "mix": {"get": 1}, "value_sizes": [{"weight": 1}], ` + field + "}"
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err := LoadWorkload(path)
		require.ErrorContains(t, err, expected)
	}
}

func TestDatasetFollowsBothZipfDistributions(t *testing.T) {
	const sampleCount = 400_000
	data := newDataset(&Workload{TenantCount: 10, TenantZipf: 1, KeyCount: 1000, KeyZipf: 1.2}, Shard{Count: 1})
	require.Len(t, data.keys, 1000)
	random, counts := rand.New(rand.NewPCG(1, 2)), make([]float64, len(data.keys))
	for range sampleCount {
		counts[data.popularity.sample(random.Uint64())] += 1.0 / sampleCount
	}
	for number, share := range computeZipfShares(10, 1) {
		owner := &data.tenants[number]
		keyShares := counts[owner.firstKeyIndex:][:len(owner.keys)]
		require.InEpsilon(t, share, sumWeights(keyShares), 0.05)
		require.InDelta(t, 1+990*share, len(owner.keys), 1)
		require.InEpsilon(t, share*computeZipfShares(len(owner.keys), 1.2)[0], slices.Max(keyShares), 0.05)
	}
}

func TestShardsPartitionTenantsEvenly(t *testing.T) {
	workload, keyCount := &Workload{TenantCount: 1000, TenantZipf: 1, KeyCount: 5000}, 0
	for index := range 4 {
		data := newDataset(workload, Shard{Index: index, Count: 4})
		require.InDelta(t, 0.25, data.trafficShare, 0.001)
		keyCount += len(data.keys)
	}
	require.Equal(t, workload.KeyCount, keyCount)
}

func TestValuesFollowSizesAndDuplicateFraction(t *testing.T) {
	const sampleCount = 20_000
	source := newValueSource(&Workload{ValueSizes: []SizeBucket{{Weight: 1, MinBytes: 100, MaxBytes: 10_000}}, DuplicateFraction: 0.2})
	random, distinct := rand.New(rand.NewPCG(1, 2)), map[value]bool{}
	var sizes []int32
	for range sampleCount {
		drawn := source.drawValue(random)
		distinct[drawn] = true
		sizes = append(sizes, drawn.Size)
	}
	slices.Sort(sizes)
	require.InEpsilon(t, 0.8*sampleCount, len(distinct), 0.02)
	require.InEpsilon(t, 1000, sizes[sampleCount/2], 0.1)
	require.GreaterOrEqual(t, sizes[0], int32(100))
	require.LessOrEqual(t, sizes[sampleCount-1], int32(10_000))
}

func TestBurstMultipliesOneOperation(t *testing.T) {
	workload := &Workload{Mix: map[string]float64{"get": 3, "put": 1}, Bursts: []Burst{{AtFraction: 0.5, LengthFraction: 0.25, RateMultiplier: 3, Operation: "put"}}}
	var gets, puts [5]float64
	phases := planPhases(workload, 40_000, time.Second, interval{int64(time.Second), int64(5 * time.Second)})
	generateRequests(phases, rand.New(rand.NewPCG(1, 2)), func(next scheduledRequest) bool {
		if second := next.scheduledAt / int64(time.Second); next.kind == operationGet {
			gets[second]++
		} else {
			puts[second]++
		}
		return true
	})
	require.InEpsilonSlice(t, []float64{30_000, 30_000, 30_000, 30_000, 30_000}, gets[:], 0.04)
	require.InEpsilonSlice(t, []float64{10_000, 10_000, 10_000, 30_000, 10_000}, puts[:], 0.04)
}

func TestLargeValueLimitGrowsWithSize(t *testing.T) {
	require.Equal(t, classGetSmall, classifyBySize(classGetSmall, classGetLarge, 64<<10))
	require.Equal(t, 550*time.Millisecond, getLatencyLimit(classPutLarge, 25<<20))
}

func TestSearchEndsWithFullMeasurementNearCapacity(t *testing.T) {
	for _, capacity := range []float64{300, 4000, 123_456} {
		confirmedRate := 0.0
		require.NoError(t, searchMaxRate(4000, func(rate float64, isProbe bool) (Summary, error) {
			// Short probes overestimate the capacity.
			passes := rate <= capacity || (isProbe && rate <= 1.2*capacity)
			if passes && !isProbe {
				confirmedRate = rate
			}
			return Summary{MeetsLimits: passes}, nil
		}))
		require.InDelta(t, 0.95*capacity, confirmedRate, 0.05*capacity)
	}
	measurementCount := 0
	require.NoError(t, searchMaxRate(4000, func(float64, bool) (Summary, error) {
		measurementCount++
		return Summary{}, nil
	}))
	require.Less(t, measurementCount, 20)
}
