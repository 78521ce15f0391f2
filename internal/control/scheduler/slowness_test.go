package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

func (s *simulation) addGateway(nodeID uint32, counts ...*wire.StoreCounts) *simulatedNode {
	gateway := s.addNode(&wire.Node{Id: nodeID, Role: wire.Role_ROLE_GATEWAY, Domain: getDomainName(0)})
	gateway.storeCounts = counts
	return gateway
}

func buildLateCounts(nodes []*simulatedNode) (counts []*wire.StoreCounts) {
	for _, node := range nodes {
		counts = append(counts, &wire.StoreCounts{NodeId: node.record.Id, LateCount: 10})
	}
	return counts
}

func (s *simulation) countUpNodes(nodes []*simulatedNode) (count int) {
	for _, node := range nodes {
		if s.state.Map.IsUp(node.record.Id) {
			count++
		}
	}
	return count
}

func TestSlowDomainsAreExcludedAndReadmittedOneAtATime(t *testing.T) {
	s := newSimulation(t, smallShape)
	slow := s.listStorage()[:2]
	gateway := s.addGateway(200, buildLateCounts(slow)...)
	s.runUntil(2*time.Second, func() bool { return s.countUpNodes(slow) == 0 })
	upDuration := time.Duration(0)
	for range 10 * time.Minute / TickInterval {
		s.tick()
		// A node without placement groups gets no writes, and so delays none.
		members := slices.DeleteFunc(slices.Clone(slow), func(node *simulatedNode) bool { return len(s.listGroups(node)) == 0 })
		gateway.storeCounts = buildLateCounts(members)
		require.LessOrEqual(t, s.countUpNodes(members), 1)
		upDuration += time.Duration(s.countUpNodes(members)) * TickInterval
	}
	require.Less(t, upDuration, 30*time.Second)
	require.Empty(t, s.listGroups(slow[0]))

	gateway.storeCounts = nil
	s.runUntil(2*maxExclusionDuration, func() bool { return s.countUpNodes(slow) == 2 })
}

func TestOneGatewayDoesNotOutvoteTheOthers(t *testing.T) {
	s := newSimulation(t, smallShape)
	s.addGateway(200, &wire.StoreCounts{NodeId: firstStorageID, TimelyCount: 20})
	s.runFor(time.Second)
	s.addGateway(201, buildLateCounts(s.listStorage()[:1])...)
	s.runFor(3 * time.Second)
	require.True(t, s.state.Map.IsUp(firstStorageID))
}

func TestExclusionsLeaveTwoDomains(t *testing.T) {
	s := newSimulation(t, smallShape)
	nodes := s.listStorage()
	s.addGateway(200, buildLateCounts(nodes)...)
	s.runFor(time.Second)
	require.Equal(t, 2, s.countUpNodes(nodes))
	nodes[5].isSilent = true
	s.runFor(3 * time.Second)
	require.Equal(t, 2, s.countUpNodes(nodes[:5]))
}

func TestRecoveredNodeIsReadmittedSoonAfterAnyNumberOfExclusions(t *testing.T) {
	for _, slowDuration := range []time.Duration{40 * time.Second, 3 * time.Minute, 10 * time.Minute} {
		s := newSimulation(t, smallShape)
		slow := s.listStorage()[:1]
		gateway := s.addGateway(200, buildLateCounts(slow)...)
		s.runFor(slowDuration)
		s.runUntil(time.Minute, func() bool { return s.countUpNodes(slow) == 0 })
		gateway.storeCounts = nil
		s.runUntil(25*time.Second, func() bool { return s.countUpNodes(slow) == 1 })
	}
}

func TestExclusionsAddUpToALongRepairDelay(t *testing.T) {
	s := newSimulation(t, smallShape)
	s.state.Map.Settings.RepairDelayMs = uint64((5 * time.Minute).Milliseconds())
	slow := s.listStorage()[:1]
	s.addGateway(200, buildLateCounts(slow)...)
	s.runFor(5 * time.Minute)
	require.NotEmpty(t, s.listGroups(slow[0]))
	s.runUntil(2*time.Minute, func() bool { return len(s.listGroups(slow[0])) == 0 })
}

// The late counts never end, as for nodes that cannot be replaced.
func TestNodesThatStaySlowAreUpForATenthOfTheTimeAndOneAtATime(t *testing.T) {
	s := newSimulation(t, smallShape)
	slow := s.listStorage()[:2]
	s.addGateway(200, buildLateCounts(slow)...)
	s.runUntil(2*time.Second, func() bool { return s.countUpNodes(slow) == 0 })
	upDuration := time.Duration(0)
	for range 10 * time.Minute / TickInterval {
		s.tick()
		require.LessOrEqual(t, s.countUpNodes(slow), 1)
		upDuration += time.Duration(s.countUpNodes(slow)) * TickInterval
	}
	require.Less(t, upDuration, 2*time.Minute)
	require.Empty(t, s.listGroups(slow[0]))
}

// excludeOnceMore makes every node of slow late in one heartbeat, at intervals of spacing, after an earlier exclusion.
func (s *simulation) excludeOnceMore(gateway *simulatedNode, slow []*simulatedNode, spacing time.Duration) {
	for _, node := range slow {
		s.scheduler.nodesByID[node.record.Id].exclusion.penalty = minExclusionDuration
		gateway.storeCounts = buildLateCounts([]*simulatedNode{node})
		s.sendHeartbeat(gateway)
		s.runFor(spacing)
		require.False(s.t, s.state.Map.IsUp(node.record.Id))
	}
}

func TestWaitForReadmissionIsBoundedAndRebuildsNoCopy(t *testing.T) {
	s := newSimulation(t, defaultShape)
	nodes, gateway := s.listStorage(), s.addGateway(200)
	s.runFor(returnGracePeriod)
	// The exclusions of the first domain end one by one, which must not prolong its turn.
	slow := []*simulatedNode{nodes[0], nodes[1], nodes[2], nodes[3], nodes[4], nodes[5]}
	s.excludeOnceMore(gateway, slow, TickInterval)
	s.excludeOnceMore(gateway, []*simulatedNode{nodes[6], nodes[12], nodes[18], nodes[24], nodes[30], nodes[36]}, 3*time.Second)
	gateway.storeCounts = nil
	s.runUntil(time.Duration(defaultShape.domainCount)*readmissionInterval, func() bool {
		for _, node := range slow {
			require.NotEqual(t, wire.NodeState_NODE_STATE_DEAD, s.getState(node), "node %d", node.record.Id)
		}
		return s.countUpNodes(slow) == len(slow)
	})
}
