package fault

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/test/testcluster"
)

// partitionMinority cuts off a leader, one of its followers, a storage node and a gateway. The
// workload keeps using that gateway, and the majority must keep serving.
func (s *scenario) partitionMinority(inject injector, kind string) {
	group, gateways := s.FindBusiestGroup(kind), s.ListNodes(testcluster.Gateway)
	follower := s.chooseName(testcluster.Subtract(group.Voters, group.Leader))
	undo := inject(s, group.Leader, follower, s.chooseName(s.ListNodes(testcluster.Storage)), gateways[len(gateways)-1])
	time.Sleep(faultDuration)
	s.waitForService(gateways[:len(gateways)-1]...)
	undo()
	s.waitForRecovery()
}

func TestSymmetricPartition(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.RequirePartitions()
		if !testcluster.IsFullSuite {
			// The minority's gateway answers after 9 s, and a client that shares its cores with every other package adds seconds.
			s.options.MaxReplyTime = 0
		}
		s.startLoad()
		s.partitionMinority(cutOffNodes(testcluster.Symmetric), admin.GroupIndex)
	})
}

func TestOneWayPartitions(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.RequirePartitions()
		s.startLoad()
		s.startCollection()
		for _, inject := range partitionInjectors {
			s.partitionMinority(inject, admin.GroupIndex)
			s.partitionMinority(inject, admin.GroupRoot)
		}
	})
}

// Every gateway still reaches the old leader, which must not answer from its own state (BUG-14). One
// gateway reaches no other control node, and so cannot learn of the new leader.
func TestLeaderCutOffFromVoters(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.RequirePartitions()
		s.startLoad()
		for _, kind := range slices.Repeat([]testcluster.PartitionKind{testcluster.Symmetric, testcluster.OneWayCalls}, 2) {
			leader := s.FindBusiestGroup(admin.GroupIndex).Leader
			gateways := s.ListNodes(testcluster.Gateway)
			s.Partition(kind, []string{leader, gateways[2]}, testcluster.Subtract(s.ListNodes(testcluster.Control), leader))
			time.Sleep(faultDuration)
			s.waitForService(gateways[:2]...)
			s.HealNetwork()
			s.waitForRecovery()
		}
	})
}

// Two root voters hear their leader and cannot answer it, so their maps stop advancing. The nodes that
// follow those maps must turn to other control nodes, or fences leave them behind. One of the two is
// the old leader: only a new leader waits for an answer before it sends more entries.
func TestRootVotersThatCannotDial(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.RequirePartitions()
		s.startLoad()
		for range 3 {
			root := s.FindBusiestGroup(admin.GroupRoot)
			s.CutOff(testcluster.OneWayCalls, root.Leader, s.chooseName(testcluster.Subtract(root.Voters, root.Leader)))
			time.Sleep(faultDuration)
			s.Reconcile()
			s.Reconcile()
			s.waitForService()
			s.HealNetwork()
			s.waitForRecovery()
		}
	})
}

// The leader applies writes whose replies never reach the gateway, so retries meet stored results (BUG-17).
func TestLostCommitReplies(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.RequirePartitions()
		s.startLoad()
		for range 4 {
			leader := s.FindBusiestGroup(admin.GroupIndex).Leader
			s.Partition(testcluster.OneWayPackets, []string{leader}, s.ListNodes(testcluster.Gateway)[1:])
			time.Sleep(500 * time.Millisecond)
			s.KillNodes(leader)
			s.HealNetwork()
			s.waitForService()
			s.StartNodes(leader)
			s.waitForRecovery()
		}
	})
}

// chooseMajority returns a majority of group's voters whose loss leaves the other groups as accept expects.
func (s *scenario) chooseMajority(status *admin.Status, group admin.Group, accept func(available []admin.Group) bool) []string {
	majoritySize := len(group.Voters)/2 + 1
	for mask := range 1 << len(group.Voters) {
		var names []string
		for i, name := range group.Voters {
			if mask&(1<<i) != 0 {
				names = append(names, name)
			}
		}
		available := slices.DeleteFunc(slices.Clone(status.Groups), func(other admin.Group) bool {
			return len(testcluster.Subtract(other.Voters, names...)) <= len(other.Voters)/2
		})
		if len(names) == majoritySize && accept(available) {
			return names
		}
	}
	require.FailNow(s.t, "no majority fits", "group %d among %+v", group.ID, status.Groups)
	return nil
}

// separateGroups gives the groups few common voters.
func separateGroups(options *testcluster.Options) {
	options.ControlNodeCount, options.IndexGroupCount = 12, 2
}

func TestRootGroupWithoutQuorum(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.startLoad()
		status := s.GetStatus()
		names := s.chooseMajority(status, s.FindBusiestGroup(admin.GroupRoot), func(available []admin.Group) bool {
			return len(available) == len(status.Groups)-1
		})
		s.KillNodes(names...)
		s.waitForService()
		// A gateway that starts now must get the map and the tokens without the root group.
		s.clearGatewayCaches(s.ListNodes(testcluster.Gateway)[0])
		s.waitForService()
		start := s.recorder.GetTime()
		time.Sleep(15 * time.Second)
		s.requireNoFailedAttempt(start)
		s.StartNodes(names...)
		s.waitForRecovery()
	}, separateGroups, disableValueCaches)
}
