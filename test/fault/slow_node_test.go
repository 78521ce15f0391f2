package fault

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/corvane/certkv/test/history"
	"github.com/corvane/certkv/test/testcluster"
)

// Each limited node is sent about 9 times what its link carries, and a fifth of the placement groups have both.
func TestTwoSlowStorageDomains(t *testing.T) {
	const putsPerSecond, secondCount, valueSize = 100, 15, 64 << 10
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.startLoad()
		removeLimit := s.LimitBandwidth(3, s.ListNodes(testcluster.Storage)[:2]...)
		endpoints, tenant := s.listEndpoints(nil), s.recorder.GetTenants()[0]
		latencies := make([]time.Duration, putsPerSecond*secondCount)
		var puts sync.WaitGroup
		start := time.Now()
		for index := range latencies {
			time.Sleep(time.Until(start.Add(time.Duration(index) * time.Second / putsPerSecond)))
			value := s.makeValue(valueSize)
			puts.Go(func() {
				result := s.sendRequest(endpoints[index%len(endpoints)], history.KindPut, tenant, fmt.Sprint("slow/", index), value)
				assert.Equal(t, history.OutcomeOK, result.Outcome, "put %d: %s", index, result.Error)
				latencies[index] = result.Return - result.Call
			})
		}
		puts.Wait()
		for second := range secondCount {
			sorted := slices.Sorted(slices.Values(latencies[second*putsPerSecond:][:putsPerSecond]))
			t.Logf("second %d: put p50 %s, p99 %s", second, sorted[len(sorted)/2], sorted[len(sorted)*99/100-1])
		}
		removeLimit()
		s.requireFullRepair()
	})
}
