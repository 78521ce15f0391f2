package fault

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/test/history"
	"github.com/corvane/certkv/test/testcluster"
)

const day = 24 * time.Hour

// runClockScenario runs script on 3 control nodes whose clocks can be offset.
func runClockScenario(t *testing.T, script func(s *scenario, controlNodes []string)) {
	testcluster.RequireFullSuite(t)
	executable := testcluster.BuildClockBinary(t)
	runScenario(t, func(s *scenario) {
		s.options.HasSharedClock = false
		s.EnableClockOffsets(executable)
		s.waitForRecovery()
		script(s, s.ListNodes(testcluster.Control))
	}, func(options *testcluster.Options) { options.DomainCount, options.ControlNodeCount = 3, 3 })
}

// fetchKeyStatus returns the status of a request of the default tenant, which the history does not check.
func (s *scenario) fetchKeyStatus(method, target string) int {
	status, _ := s.sendUnrecorded(method, s.listEndpoints(nil)[0]+"/v1/keys/"+target, s.Token, nil)
	return status
}

func (s *scenario) waitForClockProblem(expected string) {
	s.WaitForStatus("the status reports "+expected, func(status *admin.Status) error {
		if problems := strings.Join(status.Problems, "; "); !strings.Contains(problems, expected) {
			return fmt.Errorf("problems are %q", problems)
		}
		return nil
	})
}

// requirePunctualTTL puts a key with a TTL for each tenant, and reads it before and after its end.
func (s *scenario) requirePunctualTTL() {
	endpoint := s.listEndpoints(nil)[0]
	for _, tenant := range s.recorder.GetTenants() {
		put := history.Request{Kind: history.KindPut, Tenant: tenant, Key: "punctual", TTLSeconds: 3}
		require.Equal(s.t, http.StatusOK, s.recorder.Send(endpoint, put, s.makeValue(100)).GetResult().Status)
		require.Equal(s.t, http.StatusOK, s.sendRequest(endpoint, history.KindGet, tenant, put.Key, nil).Status)
	}
	time.Sleep(5 * time.Second)
	for _, tenant := range s.recorder.GetTenants() {
		require.Equal(s.t, http.StatusNotFound, s.sendRequest(endpoint, history.KindGet, tenant, "punctual", nil).Status)
	}
}

func TestMostClocksJumpAndReturn(t *testing.T) {
	runClockScenario(t, func(s *scenario, controlNodes []string) {
		require.Equal(t, http.StatusOK, s.fetchKeyStatus(http.MethodPut, "key?ttl=3600"))
		s.startLoad()
		s.startRangeMoves()
		for _, offset := range []time.Duration{day, -day} {
			s.SetClockOffset(offset, controlNodes[:2]...)
			// A TTL that starts before its own group has sampled the step expires within it, and gets 503.
			s.waitForClockProblem("groups [2 3 4] stepped by " + offset.String())
			s.requirePunctualTTL()
			require.Equal(t, http.StatusOK, s.fetchKeyStatus(http.MethodGet, "key"))
			s.SetClockOffset(0, controlNodes...)
			s.waitForRecovery()
			s.requirePunctualTTL()
			require.Equal(t, http.StatusOK, s.fetchKeyStatus(http.MethodGet, "key"))
		}
	})
}

func TestOneVoterDownAndOneWrongClock(t *testing.T) {
	runClockScenario(t, func(s *scenario, controlNodes []string) {
		s.startLoad()
		// A clock that has lost its battery is behind the start of every certificate.
		for _, offset := range []time.Duration{day, -20 * 365 * day, 365 * day} {
			s.KillNodes(controlNodes[1])
			s.SetClockOffset(offset, controlNodes[1])
			s.StartNodes(controlNodes[1])
			s.waitForClockProblem("the clock of node " + controlNodes[1])
			time.Sleep(faultDuration) // Its rejoin needs both other voters.
			s.KillNodes(controlNodes[0])
			s.waitForService()
			s.requirePunctualTTL()
			s.StartNodes(controlNodes[0])
			s.waitForRecovery()
		}
		s.SetClockOffset(0, controlNodes[1])
		s.waitForRecovery()
	})
}

func TestRestartAfterADayNeedsNoOperator(t *testing.T) {
	runClockScenario(t, func(s *scenario, _ []string) {
		require.Equal(t, http.StatusOK, s.fetchKeyStatus(http.MethodPut, "expired?ttl=3600"))
		require.Equal(t, http.StatusOK, s.fetchKeyStatus(http.MethodPut, "live?ttl=200000"))
		s.KillNodes(s.ListNodes()...)
		s.SetClockOffset(day, s.ListNodes()...)
		s.StartNodes(s.ListNodes()...)
		s.waitForService()
		s.startLoad()
		require.Equal(t, http.StatusOK, s.fetchKeyStatus(http.MethodPut, "new?ttl=3600"))
		require.Equal(t, http.StatusOK, s.fetchKeyStatus(http.MethodGet, "live"))
		s.requirePunctualTTL()
		s.WaitUntil("the expired key is absent", func(context.Context) error {
			if status := s.fetchKeyStatus(http.MethodGet, "expired"); status != http.StatusNotFound {
				require.Equal(t, http.StatusServiceUnavailable, status)
				return fmt.Errorf("status is %d", status)
			}
			return nil
		})
		require.Equal(t, http.StatusOK, s.fetchKeyStatus(http.MethodGet, "new"))
		s.waitForRecovery()
	})
}

func TestConfirmedClockStepAndItsCorrection(t *testing.T) {
	runClockScenario(t, func(s *scenario, controlNodes []string) {
		confirmTime := func(offset time.Duration) error {
			request := admin.ConfirmTimeRequest{Time: time.Now().Add(offset)}
			return s.Admin.Call(t.Context(), http.MethodPost, "/v1/admin/groups/confirm-time", request, nil)
		}
		require.Equal(t, http.StatusOK, s.fetchKeyStatus(http.MethodPut, "before?ttl=3600"))
		s.SetClockOffset(day, controlNodes...)
		s.waitForClockProblem("groups [2 3 4] stepped by " + day.String())
		require.ErrorContains(t, confirmTime(0), "the median clock")
		require.Equal(t, http.StatusOK, s.fetchKeyStatus(http.MethodGet, "before"))
		s.SetClockOffset(day, s.ListNodes()...)
		s.WaitUntil("the key's expiry is in doubt", func(context.Context) error {
			if status := s.fetchKeyStatus(http.MethodGet, "before"); status != http.StatusServiceUnavailable {
				require.Equal(t, http.StatusOK, status)
				return fmt.Errorf("status is %d", status)
			}
			return nil
		})
		require.NoError(t, confirmTime(day))
		require.Equal(t, http.StatusNotFound, s.fetchKeyStatus(http.MethodGet, "before"))

		s.SetClockOffset(0, s.ListNodes()...)
		s.startLoad()
		s.requirePunctualTTL()
		require.Equal(t, http.StatusOK, s.fetchKeyStatus(http.MethodPut, fmt.Sprint("after?expires_at=", time.Now().Unix()+3600)))
		require.Equal(t, http.StatusOK, s.fetchKeyStatus(http.MethodGet, "after"))
		require.Equal(t, http.StatusNotFound, s.fetchKeyStatus(http.MethodGet, "before"))
		s.waitForRecovery()
	})
}
