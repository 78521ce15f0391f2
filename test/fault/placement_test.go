package fault

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/corvane/certkv/test/history"
	"github.com/corvane/certkv/test/testcluster"
)

// putSmallValues puts count new keys at once, so that they share rounds, and expects each to succeed.
func (s *scenario) putSmallValues(keyPrefix string, count int) {
	endpoints, tenant := s.listEndpoints(nil), s.recorder.GetTenants()[0]
	var puts sync.WaitGroup
	for index := range count {
		value := s.makeValue(1 + s.random.IntN(8<<10))
		puts.Go(func() {
			result := s.sendRequest(endpoints[index%len(endpoints)], history.KindPut, tenant, fmt.Sprint(keyPrefix, index), value)
			assert.Equal(s.t, history.OutcomeOK, result.Outcome, "put %d: %s", index, result.Error)
		})
	}
	puts.Wait()
}

// No member can repair another, and no segment has its footer, so only the records themselves have the prefixes.
func TestPowerLossOfAllMembersKeepsChosenPlacements(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		storageNames := s.ListNodes(testcluster.Storage)
		s.MoveToLoopVolumes(storageNames...)
		s.startLoad()
		for round := range 3 {
			s.putSmallValues(fmt.Sprint("placed/", round, "/"), 200)
			s.CutPower(storageNames...)
			s.StartNodes(storageNames...)
			s.waitForService()
		}
		s.requireFullRepair()
		s.clearGatewayCaches(s.ListNodes(testcluster.Gateway)...)
	}, disableValueCaches)
}

// With a repair delay of an hour, a put that stayed with two paused members would reach its deadline.
func TestSmallPutsLeaveTwoPausedMembers(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.startLoad()
		paused := s.ListNodes(testcluster.Storage)[:2]
		s.PauseNodes(paused...)
		for round := range 40 {
			s.putSmallValues(fmt.Sprint("placed/", round, "/"), 5)
		}
		s.ResumeNodes(paused...)
		s.requireFullRepair()
	}, setRepairDelay(time.Hour))
}
