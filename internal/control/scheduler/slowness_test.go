package scheduler

import (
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
		require.LessOrEqual(t, s.countUpNodes(slow), 1)
		upDuration += time.Duration(s.countUpNodes(slow)) * TickInterval
	}
	require.Less(t, upDuration, 30*time.Second)
	require.Empty(t, s.listGroups(slow[0]))

	gateway.storeCounts = nil
	s.runUntil(maxExclusionDuration, func() bool { return s.countUpNodes(slow) == 2 })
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
