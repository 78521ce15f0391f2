package fault

import (
	"context"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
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

var scrubCountPattern = regexp.MustCompile(`(?m)^\w+_scrubs_total (\d+)$`)

type upgradePlan struct {
	roles            []credentials.Role
	movedTenantCount int
}

func TestUpgradeFromThePreviousReleaseRolls(t *testing.T) {
	testcluster.RequireFullSuite(t)
	t.Parallel()
	controlFirst := []credentials.Role{testcluster.Control, testcluster.Storage, testcluster.Gateway}
	for name, plan := range map[string]upgradePlan{
		"control_first":  {controlFirst, tenantCount},
		"gateways_first": {[]credentials.Role{testcluster.Gateway, testcluster.Storage, testcluster.Control}, tenantCount},
		// A move expires the cursors of its keys, so only those of unmoved tenants last through the migration.
		"lasting_cursors": {controlFirst, tenantCount / 2},
	} {
		t.Run(name, func(t *testing.T) {
			testcluster.RunIsolated(t, func() {
				currentBinary := testcluster.SelectRelease(t, previousReleaseCommit)
				runScenario(t, func(s *scenario) { s.upgradeNodes(currentBinary, plan) })
			})
		})
	}
}

func (s *scenario) upgradeNodes(binary string, plan upgradePlan) {
	workload := history.NewWorkload(s.recorder, *seed)
	workload.HasNativeTasks = true
	s.background.Go(func() { workload.Run(s.backgroundContext, tasksPerSecond) })
	s.startRangeMovesOf(s.recorder.GetTenants()[:plan.movedTenantCount])
	time.Sleep(faultDuration)
	s.SetBinary(binary)
	var upgradedNames []string
	for _, role := range plan.roles {
		for _, name := range s.ListNodes(role) {
			require.EqualValues(s.t, 2, s.GetStatus().FeatureLevel)
			s.requireRefusedFeatures(upgradedNames)
			s.KillNodes(name) // The new release then replays entries of the previous one.
			s.StartNodes(name)
			upgradedNames = append(upgradedNames, name)
			s.waitForRecovery()
			if role == testcluster.Control && s.GetStatus().FeatureLevel == 2 {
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
	s.waitForFeatures(feedCall)
	s.startFeeds(s.listEndpoints(nil)) // The migration rewrites every head, which is no change.
	s.t.Logf("a scrub starts with %d unmigrated keys", countUnmigratedKeys(s.GetStatus()))
	s.requireEqualReplicas()
	s.waitForFeatures(featureCalls...)
	time.Sleep(faultDuration)
	s.requireEqualReplicas() // This one covers the new level's entries under load and moves.
	s.requireFullRepair()    // It ends the moves, which delay the migration.
	s.WaitForStatus("the migration ends", func(status *admin.Status) error {
		if keyCount := countUnmigratedKeys(status); keyCount > 0 {
			return fmt.Errorf("unmigrated_key_count is %d", keyCount)
		}
		return nil
	})
	s.requireEqualReplicas()
}

func countUnmigratedKeys(status *admin.Status) (keyCount uint64) {
	for _, group := range status.Groups {
		keyCount += group.UnmigratedKeyCount
	}
	return keyCount
}

// requireEqualReplicas scrubs every replica. One whose digest differs from a majority's sets its store aside.
func (s *scenario) requireEqualReplicas() {
	readScrubCount := func(name string) (count int) {
		s.WaitUntil("the metrics of "+name+" count scrubs", func(context.Context) (err error) {
			_, metrics := s.sendUnrecorded(http.MethodGet, s.Admin.Endpoints[0]+"/metrics?node="+name, s.Admin.Token, nil)
			match := scrubCountPattern.FindSubmatch(metrics)
			if match == nil {
				return fmt.Errorf("the metrics are %.200s", metrics)
			}
			count, err = strconv.Atoi(string(match[1]))
			return err
		})
		return count
	}
	expectedCounts := map[string]int{}
	for _, group := range s.GetStatus().Groups {
		for _, name := range group.Voters {
			expectedCounts[name]++
		}
	}
	for name := range expectedCounts {
		expectedCounts[name] += readScrubCount(name)
	}
	s.Reconcile()
	for name, expectedCount := range expectedCounts {
		s.WaitUntil("each replica on "+name+" ends a scrub", func(context.Context) error {
			if count := readScrubCount(name); count < expectedCount {
				return fmt.Errorf("the count is %d, expected %d", count, expectedCount)
			}
			return nil
		})
	}
	time.Sleep(faultDuration) // for the exchange of digests
	for name := range expectedCounts {
		require.Empty(s.t, s.listReplicaFiles(name, "damaged/*"))
	}
	s.WaitUntilHealthy() // The status reports digests between which no majority decides.
}
