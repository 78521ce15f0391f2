package formats

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/control"
	"github.com/corvane/certkv/internal/gateway/httpapi"
	"github.com/corvane/certkv/internal/platform/pace"
	"github.com/corvane/certkv/internal/storage"
)

const (
	testTimeout  = 2 * time.Minute
	retryTimeout = 45 * time.Second
	cacheBytes   = 8 << 20
)

// cluster runs a fixture's nodes in this process.
type cluster struct {
	*fixture
	t         *testing.T
	configs   map[string]node.Config
	endpoint  string
	authority *credentials.Authority
	// needsAllowedMove is set from feature level 3 on, where storage nodes cannot all take new addresses unasked.
	needsAllowedMove bool
}

// reserveAddress uses a loopback address of its own, so that no outgoing connection takes the port.
func reserveAddress(t *testing.T, port int) string {
	listener, err := (&net.ListenConfig{}).Listen(t.Context(), "tcp", fmt.Sprintf("127.201.%d.%d:%d", rand.IntN(256), 1+rand.IntN(254), port))
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	return listener.Addr().String()
}

// newCluster gives every node new credentials and a new address. If port is 0, the kernel selects the ports.
func newCluster(t *testing.T, f *fixture, port int) *cluster {
	addresses := map[string]string{}
	var controlAddresses []string
	for _, identity := range f.Nodes {
		if addresses[identity.Name] = reserveAddress(t, port); identity.Role == credentials.RoleControl {
			controlAddresses = append(controlAddresses, addresses[identity.Name])
		}
	}
	authority, err := credentials.LoadAuthority(f.writeAuthority(t, 1, controlAddresses))
	require.NoError(t, err)
	c := &cluster{fixture: f, t: t, authority: authority, configs: map[string]node.Config{}, endpoint: "http://" + addresses["gateway"]}
	logger := slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	for name, address := range addresses {
		issued, err := authority.Renew(name)
		require.NoError(t, err)
		c.configs[name] = node.Config{Credentials: issued, ListenAddress: address, AllowedMoveAddress: address, Logger: logger.With("node", name)}
	}
	return c
}

func (c *cluster) runNode(ctx context.Context, name string) error {
	switch config := c.configs[name]; config.Credentials.Identity.Role {
	case credentials.RoleControl:
		return control.Run(ctx, config, control.Options{DataDirectory: c.getDataDirectory(name), CacheBytes: cacheBytes})
	case credentials.RoleStorage:
		return storage.Run(ctx, config, storage.Options{DataDirectory: c.getDataDirectory(name), CapacityBytes: 256 << 20})
	default:
		return httpapi.Run(ctx, config, httpapi.Options{CacheBytes: cacheBytes})
	}
}

func openFixture(t *testing.T, archivePath string) *cluster {
	c := newCluster(t, extractFixture(t, archivePath), 0)
	c.needsAllowedMove = c.Tenants[0].Level3 != nil
	return c
}

// start returns once the cluster is healthy. stop shuts it down gracefully.
func (c *cluster) start() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	startRole := func(role credentials.Role) {
		for name, config := range c.configs {
			if config.Credentials.Identity.Role == role {
				running.Go(func() { assert.NoError(c.t, c.runNode(ctx, name), name) })
			}
		}
	}
	startRole(credentials.RoleControl)
	startRole(credentials.RoleGateway)
	operator := c.connectAdmin()
	running.Go(func() { confirmOutages(ctx, operator) })
	stop = func() {
		cancel()
		running.Wait()
	}
	c.t.Cleanup(stop)
	if c.needsAllowedMove {
		c.allowStorageMoves()
	}
	startRole(credentials.RoleStorage)
	c.waitUntilHealthy()
	return stop
}

func (c *cluster) allowStorageMoves() {
	operator := c.connectAdmin().WithSigner(func(method, path string, body []byte) ([]byte, error) {
		return c.authority.SignAdminRequest(credentials.AdminRequest{Token: c.AdminToken, Method: method, Path: path, Body: body})
	})
	require.EventuallyWithT(c.t, func(attempt *assert.CollectT) {
		assert.NoError(attempt, operator.AllowMove(c.t.Context(), admin.AllowMoveRequest{All: true}))
	}, testTimeout, 100*time.Millisecond)
}

// confirmOutages acts as the operator of a fixture that is over a week old, whose cluster is not healthy until then.
func confirmOutages(ctx context.Context, operator *admin.Client) {
	for pace.Sleep(ctx, time.Second) {
		if status, err := operator.GetStatus(ctx); err == nil && status.NeedsTimeConfirmation {
			_ = operator.ConfirmTime(ctx, time.Now()) // After a failure, the next status asks again.
		}
	}
}

func (c *cluster) waitUntilHealthy() {
	_, err := c.connectAdmin().WaitUntilHealthy(c.t.Context(), testTimeout)
	require.NoError(c.t, err)
}

func (c *cluster) connectAdmin() *admin.Client {
	operator, err := admin.New(client.Config{Endpoints: []string{c.endpoint}, Token: c.AdminToken, RetryTimeout: retryTimeout})
	require.NoError(c.t, err)
	c.t.Cleanup(operator.Close)
	return operator
}

func (c *cluster) connectTenant(token string) *client.Client {
	tenant, err := client.New(client.Config{Endpoints: []string{c.endpoint}, Token: token, RetryTimeout: retryTimeout})
	require.NoError(c.t, err)
	c.t.Cleanup(tenant.Close)
	return tenant
}
