package fault

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/test/testcluster"
)

const namespacesPath = "/client/v4/accounts/account/storage/kv/namespaces"

func TestPutReachesRecreatedNamespace(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.startLoad()
		s.createWriterTenant()
		put := formatRawRequest("PUT", namespacesPath+"/"+writerTenant+"/values/key", s.Admin.Token, "value")
		secondURL := s.Admin.Endpoints[1] + namespacesPath
		requireSuccess := func(method, url, body string) string {
			status, content := s.sendUnrecorded(method, url, s.Admin.Token, []byte(body))
			require.Equal(t, http.StatusOK, status, "%s %s: %s", method, url, content)
			return string(content)
		}
		connection := s.dialFirstGateway()
		for range 10 {
			resume := pauseNodes(s, s.ListNodes(testcluster.Gateway)[0])
			requireSuccess(http.MethodDelete, secondURL+"/"+writerTenant, "")
			requireSuccess(http.MethodPost, secondURL, `{"title": "`+writerTenant+`"}`)
			readResponse := s.startRawRequest(connection, put)
			time.Sleep(20 * time.Millisecond) // The put must be in the socket when the gateway resumes.
			resume()
			status, content := readResponse()
			require.Equal(t, http.StatusOK, status, content)
			require.Equal(t, "value", requireSuccess(http.MethodGet, secondURL+"/"+writerTenant+"/values/key", ""))
		}

		// An index group confirms a name in place of the root group.
		status := s.GetStatus()
		restart := killNodes(s, s.chooseMajority(status, s.FindBusiestGroup(admin.GroupRoot), func(available []admin.Group) bool {
			return len(available) == len(status.Groups)-1
		})...)
		s.waitForService()
		require.Equal(t, "value", requireSuccess(http.MethodGet, secondURL+"/"+writerTenant+"/values/key", ""))
		restart()
		s.waitForRecovery()
	}, separateGroups)
}
