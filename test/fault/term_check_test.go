package fault

import (
	"sync"
	"testing"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/test/history"
	"github.com/corvane/certkv/test/testcluster"
)

// Only control nodes are partitioned. The pause keeps the leader from noticing before its successor has committed
// a put, so it answers the next lookups, and only the gateway's term check refuses them.
func TestGatewayRefusesDeposedLeader(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.RequirePartitions()
		endpoints := s.listEndpoints(nil)
		sendForAllTenants := func(endpoint string, kind history.Kind, value []byte) {
			var requests sync.WaitGroup
			for _, tenant := range s.recorder.GetTenants() {
				requests.Go(func() { s.sendRequest(endpoint, kind, tenant, "key", value) })
			}
			requests.Wait()
		}
		for range 5 {
			s.waitForRecovery()
			sendForAllTenants(endpoints[1], history.KindPut, s.makeValue(100))
			leader := s.FindBusiestGroup(admin.GroupIndex).Leader
			s.PauseNodes(leader)
			s.Partition(testcluster.Symmetric, []string{leader}, testcluster.Subtract(s.ListNodes(testcluster.Control), leader))
			sendForAllTenants(endpoints[0], history.KindPut, s.makeValue(100))
			s.ResumeNodes(leader)
			sendForAllTenants(endpoints[1], history.KindGet, nil)
			s.HealNetwork()
		}
		s.waitForRecovery()
		s.startLoad() // Any earlier, its requests would have told every gateway of the new leader.
	})
}
