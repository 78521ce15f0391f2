package fault

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/test/testcluster"
)

// The survivors cannot rejoin, so the restarted gateway gets no tenant directory.
func TestDeclareLostWorksAfterEverySurvivorHasRestarted(t *testing.T) {
	s := &scenario{t: t, Cluster: testcluster.Start(t, func(options *testcluster.Options) {
		options.DomainCount, options.ControlNodeCount, options.StorageNodeCount, options.GatewayCount = 3, 3, 3, 1
	})}
	s.putUnrecorded("key", "value")
	restarted := []string{"control-0", "control-1", "gateway-0"}
	s.KillNodes(append(restarted, "control-2")...)
	s.StartNodes(restarted...)
	s.WaitUntil("the token alone is refused, because it may be revoked", func(context.Context) error {
		status, body := s.sendUnrecorded(http.MethodPost, s.Admin.Endpoints[0]+"/v1/admin/groups/declare-lost", s.Admin.Token, []byte(`{"nodes": ["control-2"]}`))
		require.NotEqual(t, http.StatusOK, status)
		if status != http.StatusServiceUnavailable {
			return fmt.Errorf("status %d: %s", status, body)
		}
		return nil
	})
	s.declareLost("control-2")
	s.requireUnrecordedValue("key", "value")
}

func TestStalledDeclarationsDoNotBlockOthers(t *testing.T) {
	s := &scenario{t: t, Cluster: testcluster.Start(t, func(options *testcluster.Options) {
		options.DomainCount, options.ControlNodeCount, options.StorageNodeCount, options.GatewayCount = 3, 3, 3, 1
	})}
	s.KillNodes("control-0", "control-1", "control-2", "gateway-0")
	s.StartNodes("gateway-0")
	request := formatRawRequest(http.MethodPost, "/v1/admin/groups/declare-lost", "unknown", "{}")
	header := strings.Replace(strings.TrimSuffix(request, "{}"), "\r\n\r\n", "\r\nExpect: 100-continue\r\n\r\n", 1)
	s.WaitUntil("the gateway listens", func(context.Context) error {
		connection, err := net.Dial("tcp", s.GetNode("gateway-0").Address)
		if err != nil {
			return err
		}
		return connection.Close()
	})
	for index := range 64 {
		connection := s.dialFirstGateway()
		_, err := io.WriteString(connection, header)
		require.NoError(t, err)
		line, err := bufio.NewReader(connection).ReadString('\n')
		require.NoError(t, err)
		require.Contains(t, line, " 100 ", "the gateway does not read the body of request %d", index)
	}
}
