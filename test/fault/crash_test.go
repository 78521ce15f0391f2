package fault

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/test/history"
	"github.com/corvane/certkv/test/testcluster"
)

func TestKillAndPauseLeadersAndStorage(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.startLoad()
		for _, kind := range []string{admin.GroupIndex, admin.GroupRoot} {
			names := []string{s.FindBusiestGroup(kind).Leader, s.chooseName(s.ListNodes(testcluster.Storage))}
			s.KillNodes(names...)
			s.waitForService()
			time.Sleep(time.Second)
			s.StartNodes(names...)
			s.waitForRecovery()

			names = []string{s.FindBusiestGroup(kind).Leader, s.chooseName(s.ListNodes(testcluster.Storage))}
			s.PauseNodes(names...)
			time.Sleep(faultDuration)
			s.waitForService()
			s.ResumeNodes(names...)
			s.waitForRecovery()
		}
	})
}

// The summary of this scenario has the failover gaps, each after a single fault.
func TestFailover(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.RequirePartitions()
		s.startLoad()
		for range 3 {
			for _, inject := range []injector{killNodes, pauseNodes, cutOffNodes(testcluster.Symmetric)} {
				for _, name := range []string{s.FindBusiestGroup(admin.GroupIndex).Leader, s.chooseName(s.ListNodes(testcluster.Storage))} {
					undo := inject(s, name)
					time.Sleep(faultDuration)
					s.waitForService()
					undo()
					s.waitForRecovery()
				}
			}
		}
	})
}

func TestKillEverything(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.startLoad()
		for range 2 {
			s.KillNodes(s.ListNodes()...)
			s.StartNodes(s.ListNodes()...)
			s.waitForService()
			time.Sleep(time.Second)
		}
	})
}

func TestPowerLoss(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.MoveToLoopVolumes(s.ListNodes(testcluster.Control, testcluster.Storage)...)
		s.startLoad()
		s.startCollection()
		for round := range 5 {
			names := s.ListNodes()
			if round%2 == 1 {
				names = s.ListDomain(s.FindBusiestGroup(admin.GroupIndex).Leader)
			}
			s.CutPower(names...)
			s.StartNodes(names...)
			s.waitForService()
			time.Sleep(faultDuration)
		}
	})
}

// Only one role's syncs block at a time, because a put that waits for the other would hide an early acknowledgement.
func TestPowerLossWhileSyncsAreBlocked(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		nodeSets := [][]string{s.ListNodes(testcluster.Control), s.ListNodes(testcluster.Storage)}
		volumes := []*testcluster.OuterVolume{s.MoveToNestedVolumes(nodeSets[0]...), s.MoveToNestedVolumes(nodeSets[1]...)}
		s.startLoad()
		for index, volume := range volumes {
			volume.CutPowerAfter(func() { time.Sleep(time.Second) })
			s.StartNodes(nodeSets[index]...)
			s.waitForService()
			time.Sleep(faultDuration)
		}
	})
}

// The final reads run while the domain is still down, on gateways with empty caches. They expect one
// copy only: the third write of a put is not awaited, and the other witness may be in the lost domain.
func TestDomainLoss(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.startLoad()
		domain := s.ListDomain(s.FindBusiestGroup(admin.GroupIndex).Leader)
		gateways := testcluster.Subtract(s.ListNodes(testcluster.Gateway), domain...)
		s.KillNodes(domain...)
		s.waitForService(gateways...)
		time.Sleep(faultDuration)
		s.clearGatewayCaches(gateways...)
		s.recorder.SetEndpoints(s.listEndpoints(gateways))
		s.options.DomainCount = 1
	}, disableValueCaches)
}

func TestLossOfEachDomain(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.startLoad()
		for _, name := range s.ListNodes(testcluster.Storage) {
			domain := s.ListDomain(name)
			s.KillNodes(domain...)
			s.waitForService(testcluster.Subtract(s.ListNodes(testcluster.Gateway), domain...)...)
			time.Sleep(faultDuration)
			s.StartNodes(domain...)
			s.waitForRecovery()
		}
	})
}

// With 5 voters, a restart of everything completes although one domain stays down.
func TestKillEverythingAndLoseDomain(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.startLoad()
		domain := s.ListDomain(s.FindBusiestGroup(admin.GroupIndex).Leader)
		gateways := testcluster.Subtract(s.ListNodes(testcluster.Gateway), domain...)
		s.KillNodes(s.ListNodes()...)
		s.StartNodes(testcluster.Subtract(s.ListNodes(), domain...)...)
		s.recorder.SetEndpoints(s.listEndpoints(gateways))
		s.waitForService(gateways...)
		s.WaitUntilHealthy()
		s.options.DomainCount = 3
		s.stopBackground()
		s.Reconcile()
	}, setRepairDelay(2*time.Second))
}

func TestRollingRestartFailsNoRequest(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.startLoad()
		for _, name := range s.ListNodes() {
			// As a load balancer would, send no new request to a gateway that is about to stop.
			s.recorder.SetEndpoints(s.listEndpoints(testcluster.Subtract(s.ListNodes(testcluster.Gateway), name)))
			time.Sleep(200 * time.Millisecond)
			s.StopNodes(name)
			s.StartNodes(name)
			s.waitForRecovery()
		}
		s.stopBackground()
		s.requireNoFailedAttempt(0)
	})
}

// requireNoFailedAttempt checks the attempts that began at start or later.
func (s *scenario) requireNoFailedAttempt(start time.Duration) {
	s.t.Helper()
	var failures []string
	for _, operation := range s.recorder.GetHistory().Operations {
		for _, attempt := range operation.Attempts {
			isFailed := attempt.Outcome == history.OutcomeRejected || attempt.Outcome == history.OutcomeUnknown
			if attempt.Call >= start && isFailed {
				failures = append(failures, operation.String())
			}
		}
	}
	require.Empty(s.t, failures[:min(len(failures), 5)], "%d attempts failed", len(failures))
}
