package fault

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/test/testcluster"
)

func (s *scenario) waitForMissingBodies() {
	s.t.Helper()
	s.WaitForStatus("bodies are missing without their holders", func(status *admin.Status) error {
		if status.MissingBodyCount == 0 {
			return fmt.Errorf("missing_body_count is 0, and placement_groups is %+v", status.PlacementGroups)
		}
		return nil
	})
}

// A node with an empty disk reaches the control nodes and no other storage node, so it can pull nothing.
func TestCutOffStorageNodeMakesNoBodyMissing(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.RequirePartitions()
		s.startLoad()
		s.stopBackground()
		s.Reconcile()
		names := s.ListNodes(testcluster.Storage)
		s.KillNodes(names[0])
		s.WipeDirectory(names[0])
		s.Partition(testcluster.Symmetric, names[:1], names[1:])
		s.StartNodes(names[0])
		// The pass ends once every member has reported on every placement group.
		s.WaitUntil("a reconcile completes", func(ctx context.Context) error {
			var result admin.ReconcileResult
			err := s.Admin.Call(ctx, http.MethodPost, "/v1/admin/reconcile", nil, &result)
			if err == nil && len(result.SkippedNodes) > 0 {
				return fmt.Errorf("skipped_nodes is %v", result.SkippedNodes)
			}
			return err
		})
		status := s.GetStatus()
		require.Positive(t, status.PlacementGroups.Degraded)
		require.Zero(t, status.MissingBodyCount)

		s.KillNodes(names[1:]...)
		s.waitForMissingBodies()
		s.HealNetwork()
		s.StartNodes(names[1:]...)
		s.requireFullRepair()
	}, setRepairDelay(time.Hour))
}

// The holder reaches the control nodes, so it stays up, but no other storage node and no gateway.
func TestUnresponsiveHolderLeavesKeysUnconfirmed(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.RequirePartitions()
		s.startLoad()
		names := s.ListNodes(testcluster.Storage)
		s.storeLastCopy(names[1], names[2], func() {
			s.Partition(testcluster.Symmetric, names[:1], slices.Concat(names[1:], s.ListNodes(testcluster.Gateway)))
		})
		s.WaitUntil("the key is unconfirmed", func(ctx context.Context) error {
			var list admin.MissingList
			if err := s.Admin.Call(ctx, http.MethodGet, "/v1/admin/missing", nil, &list); err != nil {
				return err
			}
			isLastCopy := func(key admin.MissingKey) bool { return key.Key == lastCopyKey }
			require.False(t, slices.ContainsFunc(list.Keys, isLastCopy), "the key is reported missing while its holder is up")
			if !slices.ContainsFunc(list.UnconfirmedKeys, isLastCopy) || !slices.Equal(list.UnresponsiveNodes, names[:1]) {
				return fmt.Errorf("%d keys are unconfirmed, and unresponsive_nodes is %v", len(list.UnconfirmedKeys), list.UnresponsiveNodes)
			}
			return nil
		})
		require.Positive(t, s.GetStatus().PlacementGroups.Unconfirmed)
		s.HealNetwork()
		s.StartNodes(names[1])
		s.requireFullRepair()
		require.Zero(t, s.GetStatus().PlacementGroups.Unconfirmed)
	}, useThreeStorageNodes, setRepairDelay(time.Hour))
}
