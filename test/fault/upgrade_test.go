package fault

import (
	"context"
	"fmt"
	"net/http"
	"regexp"
	"slices"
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
	// A move expires the cursors of its keys, so only those of the other tenants last through the migration.
	s.startRangeMovesOf(s.recorder.GetTenants()[tenantCount/2:])
	time.Sleep(faultDuration)
	s.SetBinary(binary)
	for _, role := range roles {
		for _, name := range s.ListNodes(role) {
			require.EqualValues(s.t, 2, s.GetStatus().FeatureLevel)
			s.requireRefusedFeeds()
			s.KillNodes(name) // The new release then replays entries of the previous one.
			s.StartNodes(name)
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
	s.WaitUntil("every gateway has the level", func(context.Context) error {
		if statuses := s.listFeedStatuses(); slices.Max(statuses) != http.StatusOK {
			return fmt.Errorf("/v1/changes has the statuses %v", statuses)
		}
		return nil
	})
	s.startFeeds(s.listEndpoints(nil)) // The migration rewrites every head, which is no change.
	s.t.Logf("a scrub starts with %d unmigrated keys", countUnmigratedKeys(s.GetStatus()))
	s.requireEqualReplicas()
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

func (s *scenario) listFeedStatuses() (statuses []int) {
	for _, endpoint := range s.listEndpoints(nil) {
		status, _ := s.sendUnrecorded(http.MethodGet, endpoint+"/v1/changes", s.Token, nil)
		statuses = append(statuses, status)
	}
	return statuses
}

// requireRefusedFeeds expects that no gateway issues a cursor which a leader of the previous release could not continue.
func (s *scenario) requireRefusedFeeds() {
	require.Subset(s.t, []int{http.StatusBadRequest, http.StatusConflict}, s.listFeedStatuses())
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
