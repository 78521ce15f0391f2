package fault

import (
	"context"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/test/testcluster"
)

func TestLongRangeMoveOutlastsInterruptionsOfTheRootLeader(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.startLoad()
		s.options.MaxOutage = time.Minute // One group is down for most of the scenario.
		status := s.GetStatus()
		groups := slices.DeleteFunc(slices.Clone(status.Groups), func(group admin.Group) bool { return group.Kind != admin.GroupIndex })
		moveTenant := func(target admin.Group) error {
			return s.Admin.Call(t.Context(), http.MethodPost, "/v1/admin/ranges/move", admin.MoveRangeRequest{Tenant: s.recorder.GetTenants()[0], GroupID: target.ID}, nil)
		}
		require.NoError(t, moveTenant(groups[1]))
		// The target has no majority, so the move lasts beyond the 9 s in which a request must start.
		restartTarget := killNodes(s, s.chooseMajority(status, groups[0], func(available []admin.Group) bool { return len(available) == len(status.Groups)-1 })...)
		result := make(chan error, 1)
		go func() { result <- moveTenant(groups[0]) }()
		time.Sleep(12 * time.Second)
		for range 5 {
			s.WaitUntil("the root group has a leader", func(ctx context.Context) error {
				return s.Admin.Call(ctx, http.MethodGet, "/v1/admin/settings", nil, nil)
			})
			time.Sleep(time.Second) // The gateway repeats the move.
			for _, group := range s.GetStatus().Groups {
				if group.Kind == admin.GroupRoot && group.Leader != "" {
					resume := pauseNodes(s, group.Leader) // A restarted one could not rejoin the remaining voters.
					time.Sleep(3 * time.Second)
					resume()
				}
			}
		}
		restartTarget()
		require.NoError(t, <-result)
		s.requireFullRepair()
	}, separateGroups)
}
