package fault

import (
	"context"
	"flag"
	"net/http"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/test/history"
	"github.com/corvane/certkv/test/testcluster"
)

const (
	// The recorder hashes and keeps everything, and must not be what saturates.
	nodeCPUShare = 3.0 / 8
	// The warm-up outlasts most tasks, some of which sleep between their requests.
	saturationWarmUp, saturationDuration = 8 * time.Second, 10 * time.Second
	// peakFaultDuration outlasts a token's confirmation.
	peakFaultDuration = 5 * time.Second
	// maxBlockedSeconds of tasks may await replies before the workload drops one.
	maxBlockedSeconds = 5
	// maxPeakExpiryDelay covers the known issue of late expiries after a failover.
	maxPeakExpiryDelay = 250 * time.Millisecond
)

var peakPercent = flag.Int("peak-percent", 0, "load of TestPromisesAtPeakLoad in percent of the saturation; 0 skips it")

// The load goes to the gateways over HTTP and streams, and to two edge processes. A gateway's replies get no margin.
func TestPromisesAtPeakLoad(t *testing.T) {
	if *peakPercent == 0 {
		t.Skip("needs 8 idle CPUs and -peak-percent")
	}
	driver := history.MixedDriver{StreamedCount: new(atomic.Int64)}
	runScenarioWithDriver(t, driver, func(s *scenario) {
		s.RequirePartitions()
		nodeCPUs, testCPUs := s.SeparateCPUs(nodeCPUShare)
		startMeters := func() (logUse func()) {
			describeNodes, describeTest := s.StartCPUMeter(nodeCPUs), s.StartCPUMeter(testCPUs)
			return func() { t.Logf("the cluster had %s, and the recorder %s", describeNodes(), describeTest()) }
		}
		s.waitForRecovery()
		gatewayEndpoints := slices.Concat(s.listEndpoints(nil), history.ConvertToStreamEndpoints(s.listEndpoints(nil)))
		endpoints := slices.Concat(gatewayEndpoints, s.listNativeEdgeEndpoints())
		s.options.MaxReplyTime, s.options.StableEndpoints = 0, gatewayEndpoints // An edge process repeats a request for up to 30 s.
		s.options.MaxExpiryDelay = maxPeakExpiryDelay

		logUse := startMeters()
		tasksPerSecond := s.measureSaturation(driver, gatewayEndpoints) * *peakPercent / 100
		logUse()
		s.waitForRecovery()
		workload := s.newPeakWorkload(s.recorder, gatewayEndpoints)
		workload.MaxActiveTasks = maxBlockedSeconds * tasksPerSecond
		s.background.Go(func() {
			startedCount, droppedCount := workload.Run(s.backgroundContext, tasksPerSecond)
			t.Logf("%d tasks started at %d per second, and %d were dropped", startedCount, tasksPerSecond, droppedCount)
			if droppedCount > startedCount/100 {
				t.Errorf("the load was below %d%% of the saturation", *peakPercent)
			}
		})
		s.startFeeds(endpoints)
		s.startTokenChecks()
		s.startPurges()
		// A move expires the cursors of its keys, so only those of the other tenants last through several faults.
		s.startRangeMovesOf(s.recorder.GetTenants()[tenantCount/2:])
		logUse = startMeters()
		time.Sleep(peakFaultDuration)
		s.injectPeakFaults(endpoints)
		logUse()
		s.requireDeletedBodies()
		t.Logf("after the faults, placement_groups is %+v", s.GetStatus().PlacementGroups)
		s.requireFullRepair()
		s.requireEqualReplicas()
		t.Logf("streams carried %d responses", driver.StreamedCount.Load())
		require.Positive(t, driver.StreamedCount.Load())
		s.requireCacheHits()
	}, func(options *testcluster.Options) { options.EdgeCount = 2 })
}

func (s *scenario) newPeakWorkload(recorder *history.Recorder, gatewayEndpoints []string) *history.Workload {
	require.NoError(s.t, recorder.EnableExtensions(s.t.Context()))
	recorder.UseEdges(s.listNativeEdgeEndpoints(), gatewayEndpoints...)
	workload := history.NewWorkload(recorder, *seed)
	workload.CachedGetPercent, workload.HasPartialGets, workload.HasNativeTasks = 15, true, true
	return workload
}

// measureSaturation returns the tasks per second of a closed loop on other tenants, without faults or background work.
func (s *scenario) measureSaturation(driver history.Driver, gatewayEndpoints []string) int {
	recorder, err := history.NewRecorder(s.t.Context(), s.Admin, driver, tenantCount)
	require.NoError(s.t, err)
	workload := s.newPeakWorkload(recorder, gatewayEndpoints)
	tasksPerSecond, requestsPerSecond := workload.MeasureSaturation(s.t.Context(), saturationWarmUp, saturationDuration)
	s.t.Logf("the saturation is %d tasks or %d requests per second", tasksPerSecond, requestsPerSecond)
	return tasksPerSecond
}

var deletedBodiesPattern = regexp.MustCompile(`(?m)^certkv_storage_deleted_bodies_total [1-9]`)

// requireDeletedBodies shows that collection has run under the load.
func (s *scenario) requireDeletedBodies() {
	require.True(s.t, slices.ContainsFunc(s.ListNodes(testcluster.Storage), func(name string) bool {
		_, metrics := s.sendUnrecorded(http.MethodGet, s.Admin.Endpoints[0]+"/metrics?node="+name, s.Admin.Token, nil)
		return deletedBodiesPattern.Match(metrics)
	}), "no storage node has deleted a body")
}

// injectPeakFaults kills, pauses and cuts off one process of each kind, in a random order.
func (s *scenario) injectPeakFaults(endpoints []string) {
	type fault struct {
		inject       injector
		chooseVictim func() string
	}
	chooseEdge := func() string { return s.chooseName(s.ListNodes(testcluster.Edge)) }
	faults := []fault{{killNodes, chooseEdge}, {pauseNodes, chooseEdge}, {cutOffEdge(s.ListNodes(testcluster.Gateway)...), chooseEdge}}
	for _, inject := range []injector{killNodes, pauseNodes, cutOffNodes(testcluster.Symmetric)} {
		faults = append(faults,
			fault{inject, func() string { return s.chooseName(s.ListNodes(testcluster.Gateway)) }},
			fault{inject, func() string { return s.chooseName(s.ListNodes(testcluster.Storage)) }},
			fault{inject, func() string { return s.FindBusiestGroup(admin.GroupRoot).Leader }},
			fault{inject, func() string { return s.FindBusiestGroup(admin.GroupIndex).Leader }})
	}
	for _, index := range s.random.Perm(len(faults)) {
		undo := faults[index].inject(s, faults[index].chooseVictim())
		time.Sleep(peakFaultDuration)
		undo()
		s.WaitUntil("every tenant is served at every endpoint", func(context.Context) error { return s.probeService(endpoints...) })
	}
}
