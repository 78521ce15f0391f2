package fault

import (
	"context"
	"fmt"
	"net/http"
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
