package fault

import (
	"testing"
	"time"

	"github.com/corvane/certkv/test/testcluster"
)

// The root leader continues a move until it notices the loss of its quorum, so most outages follow a release.
func TestMovingRangeIsServedWithoutTheRootGroup(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		o := newOverlapScenario(s)
		s.startLoad()
		o.beginRepeatedMoves()
		for range 6 {
			root := s.WaitUntilHealthy().Groups[0]
			time.Sleep(time.Second) // The moves resume.
			followers := testcluster.Subtract(root.Voters, root.Leader)
			s.KillNodes(followers...)
			time.Sleep(time.Second)
			s.waitForService()
			s.StartNodes(followers...)
		}
		s.requireFullRepair()
	}, useDisjointGroups)
}
