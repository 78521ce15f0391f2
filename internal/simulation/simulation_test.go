package simulation_test

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/simulation"
)

var (
	firstSeed     = flag.Uint64("first-seed", 1, "first seed of TestSeeds")
	seedCount     = flag.Uint64("seed-count", 2, "number of seeds of TestSeeds")
	faultDuration = flag.Duration("fault-duration", 20*time.Second, "virtual time under load and faults")
	scenario      = flag.String("scenario", "", "scenario that ends each run; by default the seed selects one")
	isLogged      = flag.Bool("log", false, "print every fault, operation and log line, in virtual time")
)

func runSeed(t *testing.T, seed uint64) simulation.Result {
	cryptotest.SetGlobalRandom(t, seed)
	options := simulation.Options{Seed: seed, FaultDuration: *faultDuration, Scenario: simulation.Scenario(*scenario)}
	if *isLogged {
		options.LogOutput = os.Stdout
	}
	var result simulation.Result
	synctest.Test(t, func(t *testing.T) {
		result = simulation.Run(options)
		for _, violation := range result.Violations {
			t.Errorf("violated %q: %s", violation.Invariant, violation.Detail)
		}
	})
	// Two collections empty every sync.Pool. Pebble pools channels, which must not enter another bubble.
	runtime.GC()
	runtime.GC()
	if t.Failed() {
		t.Logf("replay with: go test ./internal/simulation -run TestSeeds -v -log -seed-count 1 -first-seed %d -fault-duration %s -scenario=%s", seed, *faultDuration, *scenario)
	}
	return result
}

func TestSeeds(t *testing.T) {
	totals := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			result := runSeed(t, seed)
			t.Logf("trace_hash=%016x", result.TraceHash)
			for kind, count := range result.EventCounts {
				totals[kind] += count
			}
		})
	}
	for _, kind := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%9d %s", totals[kind], kind)
	}
	require.Positive(t, totals["put succeeded"], "a cluster that refuses every put satisfies every invariant")
}

func TestSeedReplays(t *testing.T) {
	var results []simulation.Result
	for range 2 {
		t.Run("run", func(t *testing.T) { results = append(results, runSeed(t, *firstSeed+*seedCount)) })
	}
	require.Equal(t, results[0], results[1])
}
