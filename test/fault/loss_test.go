package fault

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/test/testcluster"
)

// These scenarios lose acknowledged writes on purpose, so their keys are outside the recorded history.

func (s *scenario) postUntilAccepted(path string, input, output any) {
	s.t.Helper()
	s.WaitUntil(path+" succeeds", func(ctx context.Context) error {
		return s.Admin.Call(ctx, http.MethodPost, "/v1/admin"+path, input, output)
	})
}

func (s *scenario) declareLost(names ...string) {
	signature, err := s.LoadAuthority().SignLossDeclaration(s.Admin.Token, names)
	require.NoError(s.t, err)
	s.postUntilAccepted("/groups/declare-lost", admin.DeclareLostRequest{Nodes: names, Confirm: true, Signature: signature}, nil)
}

// sendUntilAnswered repeats a request of the default tenant until its status is below 500.
func (s *scenario) sendUntilAnswered(method, key, value string) (status int, body []byte) {
	s.t.Helper()
	s.WaitUntil(method+" of "+key+" is answered", func(context.Context) error {
		if status, body = s.sendUnrecorded(method, s.Admin.Endpoints[0]+"/v1/keys/"+key, s.Token, []byte(value)); status == 0 || status >= 500 {
			return fmt.Errorf("status %d: %s", status, body)
		}
		return nil
	})
	return status, body
}

func (s *scenario) putUnrecorded(key, value string) (version uint64) {
	s.t.Helper()
	status, body := s.sendUntilAnswered(http.MethodPut, key, value)
	require.Equal(s.t, http.StatusOK, status, "%s", body)
	var result struct {
		Version uint64 `json:"version,string"`
	}
	require.NoError(s.t, json.Unmarshal(body, &result))
	return result.Version
}

func (s *scenario) requireUnrecordedValue(key, expected string) {
	s.t.Helper()
	_, body := s.sendUntilAnswered(http.MethodGet, key, "")
	require.Equal(s.t, expected, string(body))
}

func (s *scenario) requireUnavailableKey(key string) {
	s.t.Helper()
	status, body := s.sendUnrecorded(http.MethodGet, s.Admin.Endpoints[0]+"/v1/keys/"+key, s.Token, nil)
	require.Equal(s.t, http.StatusServiceUnavailable, status, "%s", body)
}

func (s *scenario) waitForProblemText(text string) {
	s.t.Helper()
	s.WaitUntil("the status reports: "+text, func(ctx context.Context) error {
		var status admin.Status
		err := s.Admin.Call(ctx, http.MethodGet, "/v1/admin/status", nil, &status)
		if problems := strings.Join(status.ListProblems(), "; "); err == nil && !strings.Contains(problems, text) {
			return fmt.Errorf("the problems are: %s", problems)
		}
		return err
	})
}

// loseEntries declares lost, a majority of group, lost together with everything that change commits there.
func (s *scenario) loseEntries(group admin.Group, lost []string, change func()) {
	survivors := testcluster.Subtract(group.Voters, lost...)
	time.Sleep(time.Second) // Followers receive entries up to three ticks late.
	s.StopNodes(survivors...)
	change()
	s.KillNodes(lost...)
	s.StartNodes(survivors...)
	s.declareLost(lost...)
}

func (s *scenario) addReplacements(lost []string) {
	for _, name := range lost {
		s.AddNode(testcluster.Control, s.GetNode(name).Domain)
	}
}

func setControlNodeCount(count int) func(*testcluster.Options) {
	return func(options *testcluster.Options) { options.ControlNodeCount, options.RepairDelay = count, time.Hour }
}

func TestDeclareLostReissuesNothing(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.putUnrecorded("key", "first")
		var lostVersion uint64
		var lostGroup, laterGroup admin.Group
		root := s.FindBusiestGroup(admin.GroupRoot)
		lost := root.Voters[2:]
		s.loseEntries(root, lost, func() {
			s.putUnrecorded("key", "second")
			lostVersion = s.putUnrecorded("key", "third")
			s.postUntilAccepted("/groups", nil, &lostGroup)
		})
		require.Greater(t, s.putUnrecorded("key", "later"), lostVersion)

		// The lost voters return, and are a quorum of the old history.
		s.KillNodes(s.ListNodes(testcluster.Gateway)[0])
		s.StartRefusedNodes(lost, "removed")
		s.StartNodes(s.ListNodes(testcluster.Gateway)[0])
		s.requireUnrecordedValue("key", "later")

		s.addReplacements(lost)
		s.postUntilAccepted("/groups", nil, &laterGroup)
		require.Greater(t, laterGroup.ID, lostGroup.ID)
		s.startLoad()
		s.waitForRecovery()
	}, setControlNodeCount(5))
}

func TestRootGroupLosesTheGroupThatOwnsARange(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.putUnrecorded("key", "before the move")
		var added admin.Group
		root := s.FindBusiestGroup(admin.GroupRoot)
		s.loseEntries(root, root.Voters[2:], func() {
			time.Sleep(faultDuration) // The stopped nodes must not become voters of the new group.
			s.postUntilAccepted("/groups", nil, &added)
			s.postUntilAccepted("/ranges/move", admin.MoveRangeRequest{Tenant: "default", GroupID: added.ID}, nil)
			s.putUnrecorded("key", "after the move")
			time.Sleep(time.Second)
		})
		s.requireUnrecordedValue("key", "after the move")
		s.startLoad()
		s.waitForRecovery()
		require.True(t, slices.ContainsFunc(s.GetStatus().Groups, func(group admin.Group) bool { return group.ID == added.ID }))
		s.postUntilAccepted("/ranges/move", admin.MoveRangeRequest{Tenant: "default", GroupID: 2}, nil)
		s.requireUnrecordedValue("key", "after the move")
	}, setControlNodeCount(9))
}

func TestIndexGroupLosesARangeMove(t *testing.T) {
	testcluster.RequireFullSuite(t)
	for name, isTargetAffected := range map[string]bool{"source": false, "target": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				status := s.GetStatus()
				source, target := status.Groups[1], status.Groups[2]
				affected, intact := source, target
				if isTargetAffected {
					affected, intact = target, source
				}
				lost := s.chooseMajority(status, affected, func(available []admin.Group) bool {
					return slices.ContainsFunc(available, func(group admin.Group) bool { return group.ID == intact.ID })
				})
				move := admin.MoveRangeRequest{Tenant: "default", GroupID: source.ID}
				s.postUntilAccepted("/ranges/move", move, nil)
				s.putUnrecorded("key", "before the move")
				s.loseEntries(affected, lost, func() {
					s.postUntilAccepted("/ranges/move", admin.MoveRangeRequest{Tenant: "default", GroupID: target.ID}, nil)
					s.putUnrecorded("key", "after the move")
					time.Sleep(time.Second)
				})
				if isTargetAffected {
					s.waitForProblemText("--accept-loss")
					s.requireUnavailableKey("key")
					s.postUntilAccepted("/ranges/move", admin.MoveRangeRequest{Tenant: "default", GroupID: target.ID, AcceptLoss: true}, nil)
					s.putUnrecorded("key", "after the move")
				}
				s.requireUnrecordedValue("key", "after the move")
				s.postUntilAccepted("/ranges/move", move, nil)
				s.requireUnrecordedValue("key", "after the move")
				s.startLoad()
				s.waitForRecovery()
			}, separateGroups, setRepairDelay(time.Hour))
		})
	}
}

func TestOverlappingRollbacksHaltUntilAHistoryIsChosen(t *testing.T) {
	testcluster.RequireFullSuite(t)
	for name, isWitnessKept := range map[string]bool{"keep_witness": true, "keep_majority": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				nodes := s.ListNodes(testcluster.Control)
				rolledBack, lagging, majority, witness := nodes[:2], nodes[2:4], nodes[:4], nodes[4:]
				s.putUnrecorded("key", "common")
				backups := []string{s.CopyDirectory(rolledBack[0]), s.CopyDirectory(rolledBack[1])}
				s.StopNodes(lagging...)
				s.putUnrecorded("key", "witness")
				time.Sleep(time.Second)
				s.KillNodes(rolledBack...)
				s.StopNodes(witness...)
				for index, backup := range backups {
					s.RestoreDirectory(rolledBack[index], backup)
				}
				s.StartNodes(majority...)
				time.Sleep(faultDuration)
				s.StartNodes(witness...)
				s.waitForProblemText("has halted")

				// The conflict outlives the witness and a restart.
				time.Sleep(faultDuration)
				s.StopNodes(nodes...)
				s.StartNodes(majority...)
				s.waitForProblemText("has halted")
				s.requireUnavailableKey("key")

				if isWitnessKept {
					s.StopNodes(majority...)
					s.StartNodes(witness...)
					s.declareLost(majority...)
					s.requireUnrecordedValue("key", "witness")
					s.addReplacements(majority)
				} else {
					s.declareLost(witness...)
					s.requireUnrecordedValue("key", "common")
				}
				s.startLoad()
				s.waitForRecovery()
			}, setControlNodeCount(5))
		})
	}
}
