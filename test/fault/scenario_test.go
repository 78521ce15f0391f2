package fault

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/platform/chunkcache"
	"github.com/corvane/certkv/test/history"
	"github.com/corvane/certkv/test/testcluster"
)

const (
	tenantCount    = 6
	tasksPerSecond = 300
	// faultDuration exceeds the timeouts for elections and for suspecting a node.
	faultDuration = 3 * time.Second
)

var seed = flag.Uint64("seed", 1, "seed of the workload and of the random faults")

func TestMain(m *testing.M) { testcluster.RunMain(m) }

// scenario is a cluster with a recorded history.
type scenario struct {
	*testcluster.Cluster
	t        *testing.T
	recorder *history.Recorder
	options  history.Options
	random   *rand.Rand

	// The load and other background activities run until stopBackground.
	backgroundContext context.Context
	cancelBackground  context.CancelFunc
	background        sync.WaitGroup
	lastValueID       uint64
	moverCount        uint64
}

// runScenario runs script on a new cluster, and then checks the history against every promise.
// script must end the faults that would keep a key unreadable.
func runScenario(t *testing.T, script func(*scenario), edits ...func(*testcluster.Options)) {
	runScenarioWithDriver(t, history.NativeDriver{}, script, edits...)
}

func runScenarioWithDriver(t *testing.T, driver history.Driver, script func(*scenario), edits ...func(*testcluster.Options)) {
	testcluster.RunIsolated(t, func() {
		s := &scenario{Cluster: testcluster.Start(t, edits...), t: t, options: history.GetDefaultOptions(), random: rand.New(rand.NewPCG(*seed, 0))}
		s.options.HasSharedClock = true
		ctx, cancel := context.WithTimeout(t.Context(), testcluster.RecoveryTimeout)
		defer cancel()
		var err error
		s.recorder, err = history.NewRecorder(ctx, s.Admin, driver, tenantCount)
		require.NoError(t, err)
		s.OnEvent = s.recorder.AddEvent
		s.backgroundContext, s.cancelBackground = context.WithCancel(t.Context())
		// Deferred, because the history helps to explain a script that failed.
		defer s.checkHistory()
		script(s)
	})
}

func (s *scenario) checkHistory() {
	s.stopBackground()
	if s.t.Skipped() {
		return
	}
	recoveryTimeout := testcluster.RecoveryTimeout
	if s.t.Failed() {
		s.t.Log("the script failed, so faults may still be in place and explain unanswered final reads")
		recoveryTimeout = time.Second
	}
	s.recorder.ReadFinalState(s.t.Context(), s.options.DomainCount, recoveryTimeout)
	recorded := s.recorder.GetHistory()
	report := history.Check(recorded, s.options)
	s.t.Logf("seed %d\n%s\n%s", *seed, recorded.Summarize(), report)
	if violated := report.ListViolations(); len(violated) > 0 {
		s.t.Errorf("violated promises: %v", violated)
	}
	if s.t.Failed() {
		require.NoError(s.t, recorded.Save(filepath.Join(s.OutputDirectory, "history.jsonl.gz")))
	}
}

// startLoad returns once the workload has written some data.
func (s *scenario) startLoad() {
	s.background.Go(func() { history.NewWorkload(s.recorder, *seed).Run(s.backgroundContext, tasksPerSecond) })
	time.Sleep(2 * time.Second)
}

// startFeeds follows the changes of every tenant, and of its prefix with the hot keys, until stopBackground.
func (s *scenario) startFeeds(endpoints []string) {
	for _, tenant := range s.recorder.GetTenants() {
		for _, prefix := range []string{"", "p00000/"} {
			s.background.Go(func() {
				if s.recorder.FollowChanges(s.backgroundContext, tenant, prefix, endpoints) == 0 && prefix == "" {
					s.t.Errorf("tenant %s got no change from %v", tenant, endpoints)
				}
			})
		}
	}
}

func (s *scenario) stopBackground() {
	s.cancelBackground()
	s.background.Wait()
}

// startRepeatedCall calls the admin API until stopBackground, and fails the test if no call succeeded.
// It returns the running count of successful calls.
func (s *scenario) startRepeatedCall(target string, makeInput func() any) *atomic.Int64 {
	client, successCount := s.Admin, &atomic.Int64{}
	s.background.Go(func() {
		var lastErr error
		for s.backgroundContext.Err() == nil {
			ctx, cancel := context.WithTimeout(s.backgroundContext, 30*time.Second)
			if err := client.Call(ctx, http.MethodPost, target, makeInput(), nil); err == nil {
				successCount.Add(1)
			} else if s.backgroundContext.Err() == nil {
				lastErr = err
			}
			cancel()
			time.Sleep(100 * time.Millisecond)
		}
		s.t.Logf("%s succeeded %d times; last error: %v", target, successCount.Load(), lastErr)
		if successCount.Load() == 0 && !s.t.Skipped() {
			s.t.Errorf("%s never succeeded", target)
		}
	})
	return successCount
}

func (s *scenario) startCollection() *atomic.Int64 {
	return s.startRepeatedCall("/v1/admin/reconcile", func() any { return nil })
}

// makeValue returns a value that neither the workload nor an earlier call has made.
func (s *scenario) makeValue(size int) []byte {
	s.lastValueID++
	return history.MakeValue(^*seed, s.lastValueID, size)
}

func (s *scenario) sendRequest(endpoint string, kind history.Kind, tenant, key string, value []byte) history.Attempt {
	return s.recorder.Send(endpoint, history.Request{Kind: kind, Tenant: tenant, Key: key}, value).GetResult()
}

// probeService puts and gets a new key of every tenant at each endpoint, and returns the first failure.
func (s *scenario) probeService(endpoints ...string) error {
	var probes errgroup.Group
	for _, endpoint := range endpoints {
		for _, tenant := range s.recorder.GetTenants() {
			value := s.makeValue(500)
			key := fmt.Sprintf("probe/%d", s.lastValueID)
			probes.Go(func() error {
				result := s.sendRequest(endpoint, history.KindPut, tenant, key, value)
				if result.Outcome == history.OutcomeOK {
					result = s.sendRequest(endpoint, history.KindGet, tenant, key, nil)
				}
				if result.Outcome != history.OutcomeOK {
					return fmt.Errorf("key %s/%s at %s: status %d: %s", tenant, key, endpoint, result.Status, result.Error)
				}
				return nil
			})
		}
	}
	return probes.Wait()
}

// waitForService waits until every tenant can put and get through each of the named gateways, or all of them.
func (s *scenario) waitForService(gateways ...string) {
	s.t.Helper()
	s.WaitUntil("every tenant is served", func(context.Context) error { return s.probeService(s.listEndpoints(gateways)...) })
}

func (s *scenario) listEndpoints(gateways []string) (endpoints []string) {
	if len(gateways) == 0 {
		gateways = s.ListNodes(testcluster.Gateway)
	}
	for _, name := range gateways {
		endpoints = append(endpoints, "http://"+s.GetNode(name).Address)
	}
	return endpoints
}

// waitForRecovery waits until the cluster is healthy and serves through every gateway.
func (s *scenario) waitForRecovery() {
	s.t.Helper()
	s.waitForService()
	s.WaitUntilHealthy()
}

// requireFullRepair ends the load and makes the final check expect every copy of every value.
func (s *scenario) requireFullRepair() {
	s.t.Helper()
	s.waitForRecovery()
	s.stopBackground()
	s.Reconcile()
	s.options.DomainCount = 3
}

// disableValueCaches makes the caches of control and storage nodes too small for values. Otherwise few gets read a disk.
func disableValueCaches(options *testcluster.Options) {
	options.Arguments = map[credentials.Role][]string{
		credentials.RoleControl: {"--cache", fmt.Sprint(3 * chunkcache.ChunkSize)},
		credentials.RoleStorage: {"--cache", "1"},
	}
}

// clearGatewayCaches restarts the running gateways. With disableValueCaches, all later gets reach storage nodes' disks.
func (s *scenario) clearGatewayCaches(gateways ...string) {
	for _, name := range gateways {
		s.KillNodes(name)
		s.StartNodes(name)
	}
}

func (s *scenario) chooseName(names []string) string { return names[s.random.IntN(len(names))] }

func setRepairDelay(delay time.Duration) func(*testcluster.Options) {
	return func(options *testcluster.Options) { options.RepairDelay = delay }
}
