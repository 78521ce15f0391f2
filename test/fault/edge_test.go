package fault

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/test/history"
	"github.com/corvane/certkv/test/testcluster"
)

func TestWorkersKeepTheirGuaranteesThroughEdgeProcesses(t *testing.T) {
	runEdgeScenario(t, history.WorkerdDriver{}, func(*scenario) {})
}

func TestNativeClientsKeepTheirGuaranteesThroughEdgeProcesses(t *testing.T) {
	runEdgeScenario(t, history.NativeDriver{}, func(*scenario) {})
}

func TestExtensionsKeepTheirGuaranteesThroughEdgeProcesses(t *testing.T) {
	runEdgeScenario(t, history.NativeDriver{}, (*scenario).enableExtensions)
}

// runEdgeScenario has two hosts, and half of their gets permit staleness. Each fault outlasts a token's confirmation.
func runEdgeScenario(t *testing.T, driver history.Driver, prepare func(*scenario)) {
	testcluster.RequireFullSuite(t)
	const edgeFaultDuration = 2 * faultDuration
	runScenarioWithDriver(t, driver, func(s *scenario) {
		s.RequirePartitions()
		prepare(s)
		s.options.MaxReplyTime = 0 // An edge process repeats a request for up to 30 s.
		edges, gateways, isNative := s.ListNodes(testcluster.Edge), s.ListNodes(testcluster.Gateway), driver.HasVersions()
		nativeEndpoints := s.listNativeEdgeEndpoints()
		endpoints := s.listEndpoints(edges)
		if isNative {
			endpoints = nativeEndpoints
		}
		s.recorder.UseEdges(endpoints)
		workload := history.NewWorkload(s.recorder, *seed)
		workload.CachedGetPercent, workload.HasPartialGets, workload.HasNativeTasks = 50, isNative, isNative
		s.background.Go(func() { workload.Run(s.backgroundContext, tasksPerSecond) })
		s.startFeeds(nativeEndpoints)
		s.startFeeds(s.listEndpoints(gateways))
		time.Sleep(2 * time.Second)
		// A move expires the cursors of its keys, so only those of the other tenants last through several faults.
		s.startRangeMovesOf(s.recorder.GetTenants()[tenantCount/2:])

		// The edge processes give up on the gateway, and repeat the writes that it will still receive.
		pauseBeyondTimeout := func(s *scenario, names ...string) func() {
			defer time.Sleep(11 * time.Second)
			return pauseNodes(s, names...)
		}
		cutOff := cutOffNodes(testcluster.Symmetric)
		chooseEdge, chooseGateway := func() string { return s.chooseName(edges) }, func() string { return s.chooseName(gateways) }
		findLeader := func() string { return s.FindBusiestGroup("index").Leader }
		for _, fault := range []struct {
			inject       injector
			chooseVictim func() string
		}{
			{killNodes, chooseEdge}, {pauseBeyondTimeout, chooseGateway}, {cutOff, findLeader}, {stopNodes, chooseEdge},
			{pauseNodes, chooseEdge}, {cutOff, chooseGateway}, {killNodes, findLeader}, {cutOffEdge(gateways[0]), chooseEdge},
			{cutOffEdge(gateways...), chooseEdge}, {killNodes, chooseGateway}, {pauseNodes, findLeader},
		} {
			undo := fault.inject(s, fault.chooseVictim())
			time.Sleep(edgeFaultDuration)
			undo()
			s.WaitUntil("every tenant is served on every host", func(context.Context) error { return s.probeService(endpoints...) })
		}
		s.WaitUntilHealthy()
		s.requireCacheHits()
	}, func(options *testcluster.Options) { options.EdgeCount = 2 })
}

func (s *scenario) listNativeEdgeEndpoints() (endpoints []string) {
	for _, name := range s.ListNodes(testcluster.Edge) {
		endpoints = append(endpoints, "http://"+s.GetNode(name).APIAddress)
	}
	return endpoints
}

func (s *scenario) requireCacheHits() {
	hitCount := 0
	for _, operation := range s.recorder.GetHistory().Operations {
		if operation.GetResult().IsCacheHit {
			hitCount++
		}
	}
	s.t.Logf("the edge processes answered %d gets by themselves", hitCount)
	require.Greater(s.t, hitCount, 100)
}
