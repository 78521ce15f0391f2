package fault

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/platform/pace"
	"github.com/corvane/certkv/test/history"
	"github.com/corvane/certkv/test/testcluster"
)

// sendBursts fills batches and streams with operations that race on their keys. The workload alone rarely sends two at once.
func (s *scenario) sendBursts() {
	endpoints, tenant := s.listEndpoints(nil), s.recorder.GetTenants()[0]
	kinds := []history.Kind{history.KindPut, history.KindGet, history.KindDelete, history.KindPut}
	for round := 0; pace.Sleep(s.backgroundContext, 50*time.Millisecond); round++ {
		var burst sync.WaitGroup
		for index := range 8 * len(kinds) {
			request := history.Request{Kind: kinds[index%len(kinds)], Tenant: tenant, Key: fmt.Sprintf("burst/%d/%d", round/2, index/len(kinds))}
			var value []byte
			if request.Kind == history.KindPut {
				value = fmt.Appendf(nil, "value %d of burst %d", index, round)
			}
			burst.Go(func() { s.recorder.Send(endpoints[round%len(endpoints)], request, value) })
		}
		burst.Wait()
	}
}

func TestBatchedOperationsKeepTheirGuarantees(t *testing.T) {
	runMultiplexedScenario(t, history.BatchDriver{}, func(*scenario) {})
}

func TestStreamedOperationsKeepTheirGuarantees(t *testing.T) {
	var streamedCount atomic.Int64
	runMultiplexedScenario(t, history.StreamDriver{StreamedCount: &streamedCount}, func(s *scenario) {
		operationCount := len(s.recorder.GetHistory().Operations)
		t.Logf("streams answered %d attempts of %d operations", streamedCount.Load(), operationCount)
		require.Greater(t, int(streamedCount.Load()), operationCount/2)
	})
}

func runMultiplexedScenario(t *testing.T, driver history.Driver, checkUse func(*scenario)) {
	testcluster.RequireFullSuite(t)
	runScenarioWithDriver(t, driver, func(s *scenario) {
		s.RequirePartitions()
		s.options.MaxReplyTime = 0 // Gateways are paused too.
		s.startLoad()
		s.background.Go(s.sendBursts)
		s.startRangeMoves()
		killNodes(s, s.ListNodes()...)()
		for range 3 {
			s.waitForService()
			s.injectTransientFaults()
		}
		s.waitForRecovery()
		checkUse(s)
	})
}
