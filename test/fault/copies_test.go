package fault

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/test/history"
	"github.com/corvane/certkv/test/testcluster"
)

// makeNeighborValue returns a new value in the placement group of hash, in any cluster of at most 4,096 groups.
func (s *scenario) makeNeighborValue(hash history.Hash) []byte {
	for {
		value := s.makeValue(200)
		if other := history.SumValue(value); other[0] == hash[0] && other[1]>>4 == hash[1]>>4 {
			return value
		}
	}
}

// putOnTwoDomains fails the test if the put is acknowledged while fewer than 2 running domains hold the value.
func (s *scenario) putOnTwoDomains(key string, value []byte) history.Attempt {
	s.t.Helper()
	tenant := s.recorder.GetTenants()[0]
	put := s.sendRequest("", history.KindPut, tenant, key, value)
	if put.Outcome == history.OutcomeOK {
		location := s.sendRequest("", history.KindLocate, tenant, key, nil)
		require.Equal(s.t, history.OutcomeOK, location.Outcome, location.Error)
		require.GreaterOrEqual(s.t, history.CountDomains(location.Copies), 2,
			"violated promises: [%s]: key %s was acknowledged with copies %v", history.PromiseCopies, key, location.Copies)
	}
	return put
}

// takeTwoMembersDown injects one fault into each of two members of a placement group, and then puts a new body there.
func takeTwoMembersDown(injectFirst, injectSecond injector) func(*scenario) {
	return func(s *scenario) {
		s.startLoad()
		value := s.makeValue(200)
		require.Equal(s.t, history.OutcomeOK, s.putOnTwoDomains("members/0", value).Outcome)
		copies := s.sendRequest("", history.KindLocate, s.recorder.GetTenants()[0], "members/0", nil).Copies
		neighbor := s.makeNeighborValue(history.SumValue(value))

		start := s.recorder.GetTime()
		undoFirst, undoSecond := injectFirst(s, copies[0].Node), injectSecond(s, copies[1].Node)
		put := s.putOnTwoDomains("members/1", neighbor)
		for i := 2; put.Outcome != history.OutcomeOK && put.Return-start < testcluster.RecoveryTimeout; i++ {
			put = s.putOnTwoDomains(fmt.Sprintf("members/%d", i), neighbor)
		}
		s.t.Logf("a put succeeded %s after two of its members went down", put.Return-start)
		require.Equal(s.t, history.OutcomeOK, put.Outcome, put.Error)
		if testcluster.IsFullSuite { // `go test ./...` shares its cores with every other package.
			require.Less(s.t, put.Return-start, 5*time.Second)
		}
		undoFirst()
		undoSecond()
		s.waitForRecovery()
	}
}

func TestTwoMembersKilled(t *testing.T) { runScenario(t, takeTwoMembersDown(killNodes, killNodes)) }

// Neither member refuses the connection, so the gateway learns nothing from them.
func TestTwoMembersSilent(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, takeTwoMembersDown(cutOffNodes(testcluster.Symmetric), pauseNodes))
}

func TestOneStorageDomainAcknowledgesNoPut(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.startLoad()
		// Two nodes of one domain remain, and must not count as two domains.
		storage := s.ListNodes(testcluster.Storage)
		killed := testcluster.Subtract(storage, s.ListDomain(storage[0])...)
		s.KillNodes(killed...)
		start := s.recorder.GetTime()
		time.Sleep(4 * faultDuration)
		end := s.recorder.GetTime()
		s.StartNodes(killed...)
		for _, operation := range s.recorder.GetHistory().Operations {
			result := operation.GetResult()
			isAcknowledged := operation.Kind == history.KindPut && result.Outcome == history.OutcomeOK && result.Call > start && result.Return < end
			require.False(t, isAcknowledged, "violated promises: [%s]: acknowledged with one domain running: %s", history.PromiseCopies, operation)
		}
		s.requireFullRepair()
	}, func(options *testcluster.Options) { options.StorageNodeCount = 12 })
}
