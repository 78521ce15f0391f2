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

const (
	revocationDelay   = 5 * time.Second
	maxControlSilence = 60 * time.Second
	tenantPollWait    = time.Second
)

// revocation is a token that the first gateway revokes while the last one is cut off.
type revocation struct {
	*scenario
	token                    admin.Token
	cutOffGateway, cutOffURL string
	tokenURL                 string
}

func (s *scenario) prepareRevocation() *revocation {
	r := &revocation{scenario: s, cutOffGateway: s.ListNodes(testcluster.Gateway)[2], cutOffURL: s.Admin.Endpoints[2]}
	require.NoError(s.t, s.Admin.Call(s.t.Context(), http.MethodPost, "/v1/admin/tenants/default/tokens", nil, &r.token))
	r.tokenURL = s.Admin.Endpoints[0] + "/v1/admin/tenants/default/tokens/" + r.token.ID
	require.Equal(s.t, http.StatusNotFound, r.useToken())
	return r
}

// useToken reads an absent key through the last gateway, so 404 means that the token was accepted.
func (r *revocation) useToken() int {
	status, _ := r.sendUnrecorded(http.MethodGet, r.cutOffURL+"/v1/keys/absent", r.token.Token, nil)
	return status
}

func (r *revocation) waitForResponse(expectedStatus int, method, url, token string) (content []byte) {
	r.WaitUntil(fmt.Sprintf("%s %s answers %d", method, url, expectedStatus), func(context.Context) error {
		var status int
		if status, content = r.sendUnrecorded(method, url, token, nil); status != expectedStatus {
			return fmt.Errorf("status %d: %s", status, content)
		}
		return nil
	})
	return content
}

// A gateway retries an admitted request for 9 s, so one with a revoked token would succeed when the partition heals.
func TestRevocationReachesGatewayWithMinority(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.RequirePartitions()
		s.startLoad()
		r := s.prepareRevocation()
		root := s.FindBusiestGroup(admin.GroupRoot)
		s.CutOff(testcluster.Symmetric, r.cutOffGateway, testcluster.Subtract(root.Voters, root.Leader)[0])
		r.waitForResponse(http.StatusNoContent, http.MethodDelete, r.tokenURL, s.Admin.Token)
		time.Sleep(revocationDelay)
		status, content := s.sendUnrecorded(http.MethodGet, r.cutOffURL+"/v1/keys/absent", r.token.Token, nil)
		require.Equal(t, http.StatusServiceUnavailable, status)
		require.Contains(t, string(content), "may have missed a revocation")

		time.Sleep(maxControlSilence - revocationDelay)
		r.waitForResponse(http.StatusServiceUnavailable, http.MethodGet, r.cutOffURL+"/readyz", "")
		r.waitForResponse(http.StatusOK, http.MethodGet, r.cutOffURL+"/metrics", s.Admin.Token)
		s.HealNetwork()
		r.waitForResponse(http.StatusUnauthorized, http.MethodGet, r.cutOffURL+"/v1/keys/absent", r.token.Token)
		s.waitForRecovery()
	})
}

// This side can serve one group's keys, and cannot distinguish the partition from a root group without a quorum.
func TestRevocationIsUnconfirmedWhileAGroupIsCutOff(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.RequirePartitions()
		s.startLoad()
		r := s.prepareRevocation()
		names := s.chooseMajority(s.GetStatus(), s.FindBusiestGroup(admin.GroupIndex), func(available []admin.Group) bool {
			return slices.ContainsFunc(available, func(group admin.Group) bool { return group.Kind == admin.GroupRoot })
		})
		s.CutOff(testcluster.Symmetric, append(names, r.cutOffGateway)...)
		time.Sleep(faultDuration)
		for range 2 {
			status, content := s.sendUnrecorded(http.MethodDelete, r.tokenURL, s.Admin.Token, nil)
			require.Equal(t, http.StatusGatewayTimeout, status, "%s", content)
		}

		s.HealNetwork()
		r.waitForResponse(http.StatusNotFound, http.MethodDelete, r.tokenURL, s.Admin.Token)
		time.Sleep(revocationDelay)
		require.Equal(t, http.StatusUnauthorized, r.useToken())
		s.waitForRecovery()
	}, separateGroups)
}

// A control node that counted for a revocation restarts on the minority side, where it completes a group's majority
// and can copy only the earlier directory.
func TestRestartedControlNodeConfirmsNoOlderDirectory(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.RequirePartitions()
		s.startLoad()
		r := s.prepareRevocation()
		voters := s.FindBusiestGroup(admin.GroupIndex).Voters
		minority, restarted := []string{r.cutOffGateway, voters[0], voters[1]}, voters[2]
		s.CutOff(testcluster.Symmetric, minority...)
		// An open poll of the minority would get the revocation, which the kernel delivers after the kill of its sender.
		time.Sleep(2 * tenantPollWait)
		r.waitForResponse(http.StatusOK, http.MethodGet, s.Admin.Endpoints[0]+"/v1/admin/tokens", s.Admin.Token)
		r.waitForResponse(http.StatusNoContent, http.MethodDelete, r.tokenURL, s.Admin.Token)
		s.KillNodes(restarted)
		minority = append(minority, restarted)
		s.ReplacePartitions(testcluster.Symmetric, minority, testcluster.Subtract(s.ListNodes(), minority...))
		s.StartNodes(restarted)
		time.Sleep(revocationDelay)
		for end := time.Now().Add(4 * revocationDelay); time.Now().Before(end); time.Sleep(time.Second) {
			_, content := s.sendUnrecorded(http.MethodGet, r.cutOffURL+"/v1/keys/absent", r.token.Token, nil)
			require.Contains(t, string(content), "may have missed a revocation")
		}
		s.HealNetwork()
		r.waitForResponse(http.StatusUnauthorized, http.MethodGet, r.cutOffURL+"/v1/keys/absent", r.token.Token)
		s.waitForRecovery()
	})
}

// The root side assigns successors to the voters that are cut off, while these still lead their group and confirm the gateway's directory.
func TestRevocationIsUnconfirmedWhileCutOffVotersAreBeingReplaced(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.RequirePartitions()
		s.startLoad()
		r := s.prepareRevocation()
		status, group := s.GetStatus(), s.FindBusiestGroup(admin.GroupIndex)
		names := s.chooseMajority(status, group, func(available []admin.Group) bool { return len(available) == len(status.Groups)-1 })
		s.CutOff(testcluster.Symmetric, append(names, r.cutOffGateway)...)
		s.Admin.Endpoints = s.Admin.Endpoints[:2]
		s.WaitForStatus("the map replaces the cut-off voters in every group", func(status *admin.Status) error {
			for _, listed := range status.Groups {
				// The group without a leader also lists its cut-off replicas.
				if len(testcluster.Subtract(listed.Voters, names...)) != 5 || listed.ID != group.ID && len(listed.Voters) != 5 {
					return fmt.Errorf("group %d has voters %v", listed.ID, listed.Voters)
				}
			}
			return nil
		})
		code, content := s.sendUnrecorded(http.MethodDelete, r.tokenURL, s.Admin.Token, nil)
		require.Equal(t, http.StatusGatewayTimeout, code, "%s", content)

		s.HealNetwork()
		r.waitForResponse(http.StatusNotFound, http.MethodDelete, r.tokenURL, s.Admin.Token)
		time.Sleep(revocationDelay)
		require.Equal(t, http.StatusUnauthorized, r.useToken())
		s.waitForRecovery()
	}, separateGroups, setRepairDelay(2*time.Second))
}
