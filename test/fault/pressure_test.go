package fault

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/test/history"
	"github.com/corvane/certkv/test/testcluster"
)

// No placement group can settle while an index group lacks its majority, so each change of members adds
// a copy. Those surplus copies must not keep the disks full once the faults have ended.
func TestSurplusCopiesAreFreedOnFullDisks(t *testing.T) {
	testcluster.RequireFullSuite(t)
	const (
		capacityBytes = 128 << 20
		valueBytes    = 128 << 10
		// Three copies of each value fill 55% of the six nodes.
		valueCount  = 6 * capacityBytes * 55 / 100 / 3 / valueBytes
		outageCount = 10
	)
	runScenario(t, func(s *scenario) {
		s.startLoad()
		s.stopBackground()
		groups := slices.DeleteFunc(s.GetStatus().Groups, func(group admin.Group) bool { return group.Kind != admin.GroupIndex })
		tenant := s.recorder.GetTenants()[0]
		require.NoError(t, s.Admin.Call(t.Context(), http.MethodPost, "/v1/admin/ranges/move", admin.MoveRangeRequest{Tenant: tenant, GroupID: groups[1].ID}, nil))
		s.sendInParallel(valueCount, func(i int) history.Attempt {
			return s.sendRequest("", history.KindPut, tenant, fmt.Sprintf("kept/%d", i), history.MakeValue(*seed+1, uint64(i), valueBytes))
		})
		s.Reconcile()

		status, storage := s.GetStatus(), s.ListNodes(testcluster.Storage)
		killed := s.chooseMajority(status, groups[0], func(available []admin.Group) bool { return len(available) == len(status.Groups)-1 })
		s.KillNodes(killed...)
		for range outageCount {
			s.random.Shuffle(len(storage), func(i, j int) { storage[i], storage[j] = storage[j], storage[i] })
			s.PauseNodes(storage[:2]...)
			s.WaitUntilSuspected(storage[:2]...)
			time.Sleep(faultDuration)
			s.ResumeNodes(storage[:2]...)
		}
		s.StartNodes(killed...)
		s.clearGatewayCaches(s.ListNodes(testcluster.Gateway)...)
		s.options.MaxOutage = time.Hour // The load has ended.
		s.requireFullRepair()
	}, separateGroups, setRepairDelay(time.Second), func(options *testcluster.Options) {
		options.StorageNodeCount, options.StorageCapacityBytes = 6, capacityBytes
	})
}
