package fault

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/test/history"
	"github.com/corvane/certkv/test/testcluster"
)

func useThreeStorageNodes(options *testcluster.Options) { options.StorageNodeCount = 3 }

const lastCopyKey = "last-copy"

// storeLastCopy puts a value that only the third of three storage nodes, the holder, keeps, and calls isolateHolder
// before the others can pull it. wiped is left stopped, and lacking running.
func (s *scenario) storeLastCopy(wiped, lacking string, isolateHolder func()) {
	s.t.Helper()
	s.PauseNodes(lacking)
	s.WaitUntilSuspected(lacking)
	require.Equal(s.t, history.OutcomeOK, s.putOnTwoDomains(lastCopyKey, s.makeValue(200)).Outcome)
	s.KillNodes(wiped)
	s.WipeDirectory(wiped)
	isolateHolder()
	s.WaitUntilSuspected(wiped)
	s.ResumeNodes(lacking)
}

// restartRootLeader returns once another term has a leader, which has none of the earlier reports.
func (s *scenario) restartRootLeader() {
	s.t.Helper()
	killNodes(s, s.FindBusiestGroup(admin.GroupRoot).Leader)()
	s.WaitUntil("the root group has a leader", func(ctx context.Context) error {
		return s.Admin.Call(ctx, http.MethodGet, "/v1/admin/settings", nil, nil)
	})
}

// waitForRemovalResponse repeats the removal of a node until it gets expectedStatus. No other attempt may succeed.
func (s *scenario) waitForRemovalResponse(name string, expectedStatus int) {
	s.t.Helper()
	s.WaitUntil(fmt.Sprintf("the removal of %s gets %d", name, expectedStatus), func(context.Context) error {
		status, content := s.sendUnrecorded(http.MethodDelete, s.Admin.Endpoints[0]+"/v1/admin/nodes/"+name, s.Admin.Token, nil)
		if status == expectedStatus {
			return nil
		}
		require.NotEqual(s.t, http.StatusNoContent, status, "node %s was removed", name)
		return fmt.Errorf("status %d: %s", status, content)
	})
}

// The member that lacks the value is paused during the election, so the new leader lists it as up and has no report from it.
func TestLastCopyIsNotRemovedAfterRootLeaderChange(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.startLoad()
		names := s.ListNodes(testcluster.Storage)
		holder, wiped, lacking := names[0], names[1], names[2]
		s.storeLastCopy(wiped, lacking, func() {
			s.KillNodes(holder)
			s.WaitUntilSuspected(holder)
		})
		s.waitForMissingBodies()
		s.waitForRemovalResponse(holder, http.StatusConflict)

		s.PauseNodes(lacking)
		s.restartRootLeader()
		s.waitForRemovalResponse(holder, http.StatusConflict)
		s.ResumeNodes(lacking)
		s.StartNodes(wiped)
		s.waitForMissingBodies()
		s.restartRootLeader()
		s.waitForRemovalResponse(holder, http.StatusConflict)

		s.StartNodes(holder)
		s.clearGatewayCaches(s.ListNodes(testcluster.Gateway)...)
		s.requireFullRepair()
	}, useThreeStorageNodes, setRepairDelay(time.Hour))
}

func TestStoppedNodeIsRemovedAfterRootLeaderChange(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.startLoad()
		removed := s.chooseName(s.ListNodes(testcluster.Storage))
		s.KillNodes(removed)
		s.WaitUntilSuspected(removed)
		s.restartRootLeader()
		s.waitForRemovalResponse(removed, http.StatusNoContent)
		s.clearGatewayCaches(s.ListNodes(testcluster.Gateway)...)
		s.requireFullRepair()
	}, setRepairDelay(time.Hour))
}
