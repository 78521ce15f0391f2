package fault

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/test/history"
	"github.com/corvane/certkv/test/testcluster"
)

func TestFourDomainsDestroyedInTurn(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.startLoad()
		for _, name := range s.ListNodes(testcluster.Storage)[:4] {
			s.KillNodes(name)
			s.WipeDirectory(name)
			s.WaitUntilSuspected(name)
			s.WaitUntilHealthy()
			require.NoError(t, s.Admin.Call(t.Context(), http.MethodDelete, "/v1/admin/nodes/"+name, nil, nil))
			replacement := s.AddNode(testcluster.Storage, s.GetNode(name).Domain)
			s.WaitForStatus(replacement+" holds bodies", func(status *admin.Status) error {
				if !slices.ContainsFunc(status.Nodes, func(node admin.Node) bool { return node.Name == replacement && node.BodyCount > 0 }) {
					return fmt.Errorf("nodes are %+v", status.Nodes)
				}
				return nil
			})
		}
		s.clearGatewayCaches(s.ListNodes(testcluster.Gateway)...)
		s.requireFullRepair()
	}, setRepairDelay(2*time.Second))
}

// Puts store their bodies and then cannot commit until collection has run (BUG-01, BUG-03).
func TestCollectionBetweenStoreAndCommit(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.RequirePartitions()
		s.startLoad()
		for range 4 {
			s.Partition(testcluster.Symmetric, s.ListNodes(testcluster.Gateway)[1:], s.ListNodes(testcluster.Control))
			time.Sleep(300 * time.Millisecond)
			s.Reconcile()
			s.HealNetwork()
			s.waitForService()
			time.Sleep(faultDuration)
		}
	})
}

// Puts store their bodies after a fence, and commit after its pass. The epoch floor admits them and
// no reference list names them, so only their pins protect the copies.
func TestCollectionKeepsPinnedBodies(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		const putCount = 64
		s.RequirePartitions()
		s.startLoad()
		s.waitForService()
		s.stopBackground()
		storage, gateways := s.ListNodes(testcluster.Storage), s.ListNodes(testcluster.Gateway)[1:2]
		endpoint, tenant := s.listEndpoints(gateways)[0], s.recorder.GetTenants()[0]
		previousEpoch := s.GetStatus().Epoch

		reconcileResult := make(chan error, 1)
		go func() { reconcileResult <- s.Admin.Call(t.Context(), http.MethodPost, "/v1/admin/reconcile", nil, nil) }()
		// The fence follows the new epoch by 1 s. An earlier pause would delay the admin request, which surveys
		// storage nodes, until they are suspect.
		s.WaitForStatus("the epoch advances", func(status *admin.Status) error {
			if status.Epoch <= previousEpoch {
				return fmt.Errorf("epoch is %d, expected more than %d", status.Epoch, previousEpoch)
			}
			return nil
		})
		s.PauseNodes(storage...) // The pass cannot start before the puts.
		s.WaitForStatus("the new epoch is fenced", func(status *admin.Status) error {
			if status.EpochFloor <= previousEpoch {
				return fmt.Errorf("epoch_floor is %d, expected more than %d", status.EpochFloor, previousEpoch)
			}
			return nil
		})
		time.Sleep(200 * time.Millisecond) // The gateway receives the new map.
		s.Partition(testcluster.Symmetric, gateways, s.ListNodes(testcluster.Control))
		results := make(chan history.Attempt, putCount)
		for index := range putCount {
			value := s.makeValue(1000)
			s.background.Go(func() {
				results <- s.sendRequest(endpoint, history.KindPut, tenant, fmt.Sprintf("pinned/%d", index), value)
			})
		}
		time.Sleep(100 * time.Millisecond) // The bodies reach the storage nodes' sockets.
		s.ResumeNodes(storage...)
		require.NoError(t, <-reconcileResult)
		require.Empty(t, results, "puts ended before the pass")
		s.HealNetwork()
		for range putCount {
			result := <-results
			require.Equal(t, history.OutcomeOK, result.Outcome, "status %d: %s", result.Status, result.Error)
		}
		s.waitForService()
	})
}

// Each role in turn is paused for longer than every request deadline, while collection runs.
func TestCollectionWithLongPauses(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.options.MaxReplyTime = 0
		s.startLoad()
		s.startCollection()
		for _, names := range [][]string{
			s.ListNodes(testcluster.Gateway)[1:], s.ListNodes(testcluster.Storage)[:2], {s.FindBusiestGroup(admin.GroupRoot).Leader},
		} {
			time.Sleep(faultDuration)
			s.PauseNodes(names...)
			time.Sleep(15 * time.Second)
			s.ResumeNodes(names...)
			s.waitForRecovery()
		}
		s.requireFullRepair()
	}, setRepairDelay(5*time.Second))
}

// sendInParallel calls send for each index below count, and expects every result to be a success.
func (s *scenario) sendInParallel(count int, send func(index int) history.Attempt) {
	s.t.Helper()
	const workerCount = 16
	results := make([]history.Attempt, count)
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for index := worker; index < count; index += workerCount {
				results[index] = send(index)
			}
		})
	}
	workers.Wait()
	for index, result := range results {
		require.Equal(s.t, history.OutcomeOK, result.Outcome, "request %d: status %d: %s", index, result.Status, result.Error)
	}
}

func countBodies(status *admin.Status) map[string]uint64 {
	counts := map[string]uint64{}
	for _, node := range status.Nodes {
		if node.Role == string(testcluster.Storage) {
			counts[node.Name] = node.BodyCount
		}
	}
	return counts
}

// A reference list that lacks one group must delete nothing, and still drive repair (BUG-11).
func TestUnreachableIndexGroupStopsCollectionOnly(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		const keysPerTenant = 50
		s.startLoad()
		s.stopBackground()
		// Alternate the tenants between the two groups, whichever their random ids selected.
		groups := slices.DeleteFunc(s.GetStatus().Groups, func(group admin.Group) bool { return group.Kind != admin.GroupIndex })
		tenants := s.recorder.GetTenants()[:2]
		for i, tenant := range tenants {
			require.NoError(t, s.Admin.Call(t.Context(), http.MethodPost, "/v1/admin/ranges/move", admin.MoveRangeRequest{Tenant: tenant, GroupID: groups[i].ID}, nil))
		}
		s.sendInParallel(2*keysPerTenant, func(i int) history.Attempt {
			return s.sendRequest("", history.KindPut, tenants[i%2], fmt.Sprintf("kept/%d", i/2), history.MakeValue(*seed+1, uint64(i), 1000))
		})
		s.Reconcile()             // The fence passes the puts' pins, so only the reference lists protect the bodies.
		time.Sleep(faultDuration) // Heartbeats report the body counts.

		status := s.GetStatus()
		killed := s.chooseMajority(status, groups[0], func(available []admin.Group) bool { return len(available) == len(status.Groups)-1 })
		storage := s.chooseName(s.ListNodes(testcluster.Storage))
		s.KillNodes(append(killed, storage)...)
		s.WaitUntilSuspected(storage)
		for i := range keysPerTenant {
			s.WaitUntil("the reachable group's bodies are repaired", func(context.Context) error {
				if location := s.sendRequest("", history.KindLocate, tenants[1], fmt.Sprintf("kept/%d", i), nil); history.CountDomains(location.Copies) < 3 {
					return fmt.Errorf("key kept/%d has copies %v: %s", i, location.Copies, location.Error)
				}
				return nil
			})
		}
		// A member that has missed nothing waits for the fence. After a pause it lists at once, and has no newer pins.
		for _, name := range testcluster.Subtract(s.ListNodes(testcluster.Storage), storage) {
			s.PauseNodes(name)
			s.WaitUntilSuspected(name)
			s.ResumeNodes(name)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2*faultDuration)
		defer cancel()
		require.Error(t, s.Admin.Call(ctx, http.MethodPost, "/v1/admin/reconcile", nil, nil), "a reconcile completed without group %d", groups[0].ID)
		for name, count := range countBodies(s.GetStatus()) {
			if name != storage {
				assert.GreaterOrEqual(t, count, countBodies(status)[name], "body_count of %s", name)
			}
		}
		s.StartNodes(killed...)
		s.clearGatewayCaches(s.ListNodes(testcluster.Gateway)...)
		s.options.MaxOutage = time.Hour // The load has ended.
		s.requireFullRepair()
	}, separateGroups, setRepairDelay(2*time.Second))
}

func TestCollectionFreesDiskSpace(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		const keyCount, valueBytes, nodeAllowanceBytes = 2000, 100 << 10, 16 << 20
		s.options.MaxOutage = time.Hour // Most tenants are idle.
		tenant := s.recorder.GetTenants()[0]
		putValue := func(keyIndex, valueID, ttlSeconds int) history.Attempt {
			request := history.Request{Kind: history.KindPut, Tenant: tenant, Key: fmt.Sprint(keyIndex), TTLSeconds: ttlSeconds}
			return s.recorder.Send("", request, history.MakeValue(*seed, uint64(valueID), valueBytes)).GetResult()
		}
		s.sendInParallel(keyCount, func(i int) history.Attempt { return putValue(i, i, 0) })
		// Of every 8 keys, 1 keeps its value, 2 come to share that value, 1 expires and 4 are deleted.
		s.sendInParallel(keyCount, func(i int) history.Attempt {
			switch i % 8 {
			case 0:
				return s.sendRequest("", history.KindGet, tenant, fmt.Sprint(i), nil)
			case 1, 2:
				return putValue(i, i-i%8, 0)
			case 3:
				return putValue(i, keyCount+i, 1)
			default:
				return s.sendRequest("", history.KindDelete, tenant, fmt.Sprint(i), nil)
			}
		})
		s.recorder.Send("", history.Request{Kind: history.KindList, Tenant: tenant, Limit: 10, ScanID: 1}, nil)
		const liveBodyCount = keyCount / 8
		s.WaitUntil("each live body has exactly 3 copies", func(context.Context) error {
			s.Reconcile()
			var total uint64
			for _, count := range countBodies(s.GetStatus()) {
				total += count
			}
			if total != 3*liveBodyCount {
				return fmt.Errorf("body_count totals %d, expected %d", total, 3*liveBodyCount)
			}
			return nil
		})
		storage := s.ListNodes(testcluster.Storage)
		limit := int64(3*liveBodyCount*valueBytes*5/4 + len(storage)*nodeAllowanceBytes)
		var diskBytes int64
		s.WaitUntil("compaction has freed the space", func(context.Context) error {
			diskBytes = 0
			for _, name := range storage {
				diskBytes += s.MeasureDirectory(name)
			}
			if diskBytes > limit {
				return fmt.Errorf("the files total %d bytes, expected at most %d", diskBytes, limit)
			}
			return nil
		})
		t.Logf("%d bytes of live copies occupy %d bytes", 3*liveBodyCount*valueBytes, diskBytes)

		// A collected value is stored again through gateways that have cached it (BUG-02).
		s.sendInParallel(keyCount/8, func(i int) history.Attempt { return putValue(keyCount+i, 8*i+4, 0) })
		killNodes(s, s.ListNodes()...)()
		s.requireFullRepair()
	})
}
