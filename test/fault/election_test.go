package fault

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/test/history"
	"github.com/corvane/certkv/test/testcluster"
)

var termPattern = regexp.MustCompile(`(?m)^certkv_\w+_term\{group="(\d+)"\} (\S+)$`)

// readTerms returns the highest Raft term of each group.
func (s *scenario) readTerms() map[string]int {
	terms := map[string]int{}
	for _, name := range s.ListNodes(testcluster.Control) {
		status, metrics := s.sendUnrecorded(http.MethodGet, s.Admin.Endpoints[0]+"/metrics?node="+name, s.Admin.Token, nil)
		require.Equal(s.t, http.StatusOK, status, "%s", metrics)
		for _, match := range termPattern.FindAllStringSubmatch(string(metrics), -1) {
			term, err := strconv.ParseFloat(match[2], 64) // From a million on, it has an exponent.
			require.NoError(s.t, err)
			terms[match[1]] = max(terms[match[1]], int(term))
		}
	}
	require.Len(s.t, terms, len(s.GetStatus().Groups))
	return terms
}

// waitForStableTerms returns the terms once leaders have moved to their preferred nodes.
func (s *scenario) waitForStableTerms() (terms map[string]int) {
	s.WaitUntil("no term changes", func(context.Context) error {
		previous := s.readTerms()
		time.Sleep(2 * faultDuration)
		if terms = s.readTerms(); !maps.Equal(previous, terms) {
			return fmt.Errorf("terms changed from %v to %v", previous, terms)
		}
		return nil
	})
	return terms
}

// The leader's process and network keep working, so its followers never start an election themselves.
func TestLeaderWithStalledDiskStepsDown(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.MoveToLoopVolumes(s.ListNodes(testcluster.Control)...)
		s.startLoad()
		s.waitForStableTerms()
		stalled := s.FindBusiestGroup(admin.GroupIndex)
		start := s.recorder.GetTime()
		resume := s.StallDisk(stalled.Leader)
		s.WaitForStatus("another voter leads", func(status *admin.Status) error {
			for _, group := range status.Groups {
				if group.ID == stalled.ID && (group.Leader == "" || group.Leader == stalled.Leader) {
					return fmt.Errorf("the leader of group %d is %q", group.ID, group.Leader)
				}
			}
			return nil
		})
		time.Sleep(2 * faultDuration)
		s.requireNoFailedAttempt(start)
		resume()
		s.waitForRecovery()
	}, setRepairDelay(time.Hour))
}

// The log shows how long each handover took. TestSlowLeaderHandsOverUntilItHasRecovered in internal/control/consensus
// bounds it in virtual time.
func TestSlowLeaderHandsOver(t *testing.T) {
	testcluster.RequireFullSuite(t)
	for name, slowDown := range map[string]func(s *scenario, leader string) (undo func()){
		"cpu": func(s *scenario, leader string) func() {
			return s.ThrottleNode(leader, 110*time.Millisecond, 160*time.Millisecond)
		},
		"loss": func(s *scenario, leader string) func() {
			s.DropPackets(leader, 10)
			return s.HealNetwork
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.startLoad()
				s.waitForStableTerms()
				slow, start := s.FindBusiestGroup(admin.GroupIndex).Leader, time.Now()
				undo := slowDown(s, slow)
				s.WaitForStatus("the slow node is named and leads no group", func(status *admin.Status) error {
					isLedBySlow := func(group admin.Group) bool { return group.Leader == "" || group.Leader == slow }
					isNamed := func(problem string) bool {
						return strings.Contains(problem, slow) && strings.Contains(problem, "it is slow")
					}
					if slices.ContainsFunc(status.Groups, isLedBySlow) || !slices.ContainsFunc(status.ListReportedProblems(), isNamed) {
						return fmt.Errorf("groups=%+v problems=%q", status.Groups, status.ListReportedProblems())
					}
					return nil
				})
				t.Logf("the status showed the handover after %s", time.Since(start))
				time.Sleep(2 * faultDuration) // Longer than a preferred leader waits for a transfer.
				for _, group := range s.GetStatus().Groups {
					require.NotEqual(t, slow, group.Leader, "group %d", group.ID)
				}
				undo()
				s.waitForRecovery()
			}, setRepairDelay(time.Hour))
		})
	}
}

// Closed-loop clients saturate the cores, and large values, lists and collection share the control nodes' connections and disks.
func TestFullLoadCausesNoElection(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		const clientCount, largeClientCount, loadDuration = 256, 4, 15 * time.Second
		s.startLoad()
		expectedTerms := s.waitForStableTerms()
		s.startCollection()
		var clients sync.WaitGroup
		var successCount atomic.Int64
		deadline := time.Now().Add(loadDuration)
		for index := range uint64(clientCount) {
			clients.Go(func() {
				endpoint, size := s.Admin.Endpoints[index%3], 1<<10
				if index < largeClientCount {
					size = 1 << 20
				}
				for round := uint64(0); time.Now().Before(deadline); round++ {
					url := fmt.Sprintf("%s/v1/keys/%d/%d", endpoint, index, round%100)
					if status, _ := s.sendUnrecorded(http.MethodPut, url, s.Token, history.MakeValue(index, round, size)); status == http.StatusOK {
						successCount.Add(1)
					}
					s.sendUnrecorded(http.MethodGet, url, s.Token, nil)
					s.sendUnrecorded(http.MethodGet, endpoint+"/v1/keys?limit=20", s.Token, nil)
				}
			})
		}
		clients.Wait()
		t.Logf("%d puts succeeded in %s", successCount.Load(), loadDuration)
		require.Greater(t, successCount.Load(), int64(clientCount))
		require.Equal(t, expectedTerms, s.readTerms())
	})
}

// The report's gaps show how long each failover took. TestFailoverTakesLessThanOneSecond in internal/control/consensus bounds it in virtual time.
func TestFailoverWithSlowRoundTrips(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		const roundTrip = 20 * time.Millisecond
		s.DelayNodes(roundTrip, s.ListNodes(testcluster.Control)...)
		s.startLoad()
		sentAt := time.Now()
		status, _ := s.sendUnrecorded(http.MethodDelete, s.Admin.Endpoints[0]+"/v1/keys/absent", s.Token, nil)
		require.Equal(t, http.StatusNoContent, status)
		require.GreaterOrEqual(t, time.Since(sentAt), 2*roundTrip, "a write needs a round trip to the leader, and one to its followers")

		start := s.recorder.GetTime()
		for range 2 {
			for _, inject := range []injector{killNodes, pauseNodes} {
				undo := inject(s, s.FindBusiestGroup(admin.GroupIndex).Leader)
				time.Sleep(faultDuration)
				s.waitForService()
				undo()
				s.waitForRecovery()
				time.Sleep(faultDuration)
			}
		}
		s.requireNoFailedAttempt(start)
	})
}
