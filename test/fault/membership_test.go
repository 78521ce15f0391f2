package fault

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/test/testcluster"
)

func (s *scenario) waitUntilNoVoter(name string) {
	s.t.Helper()
	s.WaitForStatus(name+" is replaced in every group", func(status *admin.Status) error {
		for _, group := range status.Groups {
			if slices.Contains(group.Voters, name) || len(group.Voters) != 5 {
				return fmt.Errorf("group %d has voters %v", group.ID, group.Voters)
			}
		}
		return nil
	})
}

// Three voters of a group are replaced in turn, and then return together with their old logs, in
// which they are still a majority.
func TestReplacedVotersReturn(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.startLoad()
		s.startCollection()
		replaced := s.FindBusiestGroup(admin.GroupIndex).Voters[:3]
		snapshots := map[string]string{}
		for _, name := range replaced {
			snapshots[name] = s.CopyDirectory(name)
		}
		for _, name := range replaced {
			s.KillNodes(name)
			s.AddNode(testcluster.Control, s.GetNode(name).Domain)
			s.waitUntilNoVoter(name)
			s.waitForService()
			s.RestoreDirectory(name, snapshots[name])
		}
		s.StartNodes(replaced...)
		s.clearGatewayCaches(s.ListNodes(testcluster.Gateway)...)
		time.Sleep(2 * faultDuration)
		s.requireFullRepair()
	}, setRepairDelay(2*time.Second))
}

// Each change starts just before a crash, so that it must be resumed.
func TestCrashesDuringReconfiguration(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.startLoad()
		s.startCollection()
		s.startRangeMoves()
		control, storage := s.FindBusiestGroup(admin.GroupRoot).Leader, s.chooseName(s.ListNodes(testcluster.Storage))
		for _, change := range []struct {
			target string
			input  any
		}{
			{"placement-groups/double", nil},
			{"nodes/" + storage + "/drain", admin.DrainRequest{Enabled: true}},
			{"groups", nil},
			{"nodes/" + control + "/drain", admin.DrainRequest{Enabled: true}},
		} {
			s.OnEvent(change.target)
			require.NoError(t, s.Admin.Call(t.Context(), http.MethodPost, "/v1/admin/"+change.target, change.input, nil))
			s.sleepRandomly(time.Second)
			killNodes(s, s.ListNodes()...)()
			s.waitForService()
			s.Reconcile()
		}
		s.WaitForStatus("both nodes are drained", func(status *admin.Status) error {
			for _, node := range status.Nodes {
				if (node.Name == control || node.Name == storage) && node.PlacementGroupCount+node.ReplicaCount > 0 {
					return fmt.Errorf("%+v", node)
				}
			}
			return nil
		})
		for _, name := range []string{control, storage} {
			s.KillNodes(name)
			s.WipeDirectory(name)
		}
		s.clearGatewayCaches(s.ListNodes(testcluster.Gateway)...)
		s.requireFullRepair()
	})
}
