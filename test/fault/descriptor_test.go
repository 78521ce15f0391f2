package fault

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/corvane/certkv/test/testcluster"
)

func TestGatewayWithMoreConnectionsThanDescriptorsServesAndDialsNodes(t *testing.T) {
	t.Parallel()
	const descriptorLimit = 256
	for name, formatRequest := range map[string]func(token string) string{
		"idle":             func(token string) string { return formatRawRequest(http.MethodGet, "/v1/keys/absent", token, "") },
		"stalled download": func(token string) string { return formatRawRequest(http.MethodGet, "/v1/keys/large", token, "") },
		"stalled upload": func(token string) string {
			request := formatRawRequest(http.MethodPut, "/v1/keys/partial", token, "value")
			return request[:len(request)-1]
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				token, gateway := s.createWriterTenant(), s.GetNode(s.ListNodes(testcluster.Gateway)[0])
				require.Equal(t, "http://"+gateway.Address, s.Admin.Endpoints[0])
				_, err := s.newTenantClient(token, s.Admin.Endpoints[0]).Put(t.Context(), "large", s.makeValue(8<<20), nil)
				require.NoError(t, err)
				require.NoError(t, unix.Prlimit(gateway.PID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptorLimit, Max: descriptorLimit}, nil))
				for range 2 * descriptorLimit {
					_, _ = io.WriteString(s.dialFirstGateway(), formatRequest(token)) // fails if the connection is already evicted
				}
				status, _ := s.startRawRequest(s.dialFirstGateway(), formatRawRequest(http.MethodGet, "/readyz", token, ""))()
				require.Equal(t, http.StatusOK, status)
				descriptors, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", gateway.PID))
				require.NoError(t, err)
				require.Less(t, len(descriptors), descriptorLimit*7/8)

				killNodes(s, s.ListNodes(testcluster.Storage)...)()
				s.waitForRecovery()
				s.startLoad()
			})
		})
	}
}
