package fault

import (
	"context"
	"fmt"
	"net/http"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/test/history"
	"github.com/corvane/certkv/test/testcluster"
)

const previousReleaseCommit = "33871786"

var scrubCountPattern = regexp.MustCompile(`(?m)^\w+_scrubs_total \d+$`)

func TestUpgradeFromThePreviousReleaseRolls(t *testing.T) {
	testcluster.RequireFullSuite(t)
	t.Parallel()
	for name, roles := range map[string][]credentials.Role{
		"control_first":  {testcluster.Control, testcluster.Storage, testcluster.Gateway},
		"gateways_first": {testcluster.Gateway, testcluster.Storage, testcluster.Control},
	} {
		t.Run(name, func(t *testing.T) {
			testcluster.RunIsolated(t, func() {
				currentBinary := testcluster.SelectRelease(t, previousReleaseCommit)
				runScenario(t, func(s *scenario) { s.upgradeNodes(currentBinary, roles) })
			})
		})
	}
}

func (s *scenario) upgradeNodes(binary string, roles []credentials.Role) {
	workload := history.NewWorkload(s.recorder, *seed)
	workload.HasNativeTasks = true
	s.background.Go(func() { workload.Run(s.backgroundContext, tasksPerSecond) })
	s.startRangeMoves()
	time.Sleep(faultDuration)
	s.SetBinary(binary)
	for _, role := range roles {
		for _, name := range s.ListNodes(role) {
			require.EqualValues(s.t, 2, s.GetStatus().FeatureLevel)
			s.KillNodes(name) // The new release then replays entries of the previous one.
			s.StartNodes(name)
			s.waitForRecovery()
			if role == testcluster.Control {
				s.requireEqualReplicas()
			}
		}
	}
	s.WaitForStatus("the feature level rises", func(status *admin.Status) error {
		if status.FeatureLevel != release.MaxFeatureLevel {
			return fmt.Errorf("feature_level is %d", status.FeatureLevel)
		}
		return nil
	})
	time.Sleep(faultDuration)
	s.requireEqualReplicas()
	s.requireFullRepair()
}

// requireEqualReplicas scrubs every replica. One whose digest differs from a majority's sets its store aside.
func (s *scenario) requireEqualReplicas() {
	readScrubCount := func(name string) string {
		_, metrics := s.sendUnrecorded(http.MethodGet, s.Admin.Endpoints[0]+"/metrics?node="+name, s.Admin.Token, nil)
		return string(scrubCountPattern.Find(metrics))
	}
	previousCounts := map[string]string{}
	for _, name := range s.ListNodes(testcluster.Control) {
		previousCounts[name] = readScrubCount(name)
		require.NotEmpty(s.t, previousCounts[name], "the metrics of %s", name)
	}
	s.Reconcile()
	for name, previousCount := range previousCounts {
		s.WaitUntil("a scrub ends on "+name, func(context.Context) error {
			if count := readScrubCount(name); count == "" || count == previousCount {
				return fmt.Errorf("the metric is %q", count)
			}
			return nil
		})
	}
	time.Sleep(faultDuration) // for the exchange of digests
	for name := range previousCounts {
		require.Empty(s.t, s.listReplicaFiles(name, "damaged/*"))
	}
}
