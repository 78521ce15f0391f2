package control

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"log/slog"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	testAdminToken = "admin-token"
	testTimeout    = 60 * time.Second
)

// testCluster runs control nodes in this process, and calls them with a gateway's credentials.
type testCluster struct {
	t         *testing.T
	authority *credentials.Authority
	genesis   *Genesis
	members   []*testMember
	gateway   *node.Base
	token     string
}

type testMember struct {
	result    <-chan error // of Run
	config    node.Config
	directory string
	stop      func() // nil while the node is stopped
}

// reserveAddress uses a loopback address of its own, so that no outgoing connection takes the port.
func reserveAddress(t *testing.T) string {
	listener, err := (&net.ListenConfig{}).Listen(t.Context(), "tcp", fmt.Sprintf("127.200.%d.%d:0", mathrand.IntN(256), 1+mathrand.IntN(254)))
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	return listener.Addr().String()
}

func newStoppedCluster(t *testing.T, controlCount int) *testCluster {
	var addresses []string
	for range controlCount {
		addresses = append(addresses, reserveAddress(t))
	}
	authority, err := credentials.NewAuthority(addresses)
	require.NoError(t, err)
	c := &testCluster{t: t, authority: authority, token: testAdminToken}
	options := GenesisOptions{AdminTokenHash: clustermap.HashToken([]byte(testAdminToken)), IndexGroupCount: max(2, controlCount/3), StorageNodeCount: 3}
	for domain, address := range addresses {
		options.ControlNodes = append(options.ControlNodes, GenesisNode{c.addMember(domain, address).config.Credentials.Identity, address})
	}
	genesis, err := NewGenesis(options)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "genesis.json")
	require.NoError(t, genesis.Save(path))
	c.genesis, err = LoadGenesis(path)
	require.NoError(t, err)
	return c
}

func startCluster(t *testing.T, controlCount int) *testCluster {
	t.Parallel()
	c := newStoppedCluster(t, controlCount)
	for _, member := range c.members {
		require.NoError(t, InitializeDirectory(member.directory, member.config.Credentials, c.genesis))
	}
	c.start(c.members...)
	c.gateway = c.startClient("gateway", credentials.RoleGateway, 0)
	c.waitUntilHealthy()
	return c
}

func (c *testCluster) newConfig(name string, role credentials.Role, domain int, address string) node.Config {
	issued, err := c.authority.Issue(name, role, fmt.Sprint("domain-", domain))
	require.NoError(c.t, err)
	logger := slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("node", name)
	return node.Config{Credentials: issued, ListenAddress: address, Logger: logger}
}

func (c *testCluster) addMember(domain int, address string) *testMember {
	member := &testMember{config: c.newConfig(fmt.Sprint("control-", len(c.members)), credentials.RoleControl, domain, address), directory: c.t.TempDir()}
	c.members = append(c.members, member)
	c.t.Cleanup(func() { c.stop(member) })
	return member
}

// startClient starts a node that follows the map and serves nothing.
func (c *testCluster) startClient(name string, role credentials.Role, domain int) *node.Base {
	base, err := node.Start(c.newConfig(name, role, domain, reserveAddress(c.t)), role)
	require.NoError(c.t, err)
	c.t.Cleanup(base.Close)
	return base
}

func (c *testCluster) start(members ...*testMember) {
	for _, member := range members {
		ctx, cancel := context.WithCancel(context.Background())
		result := make(chan error, 1)
		go func() {
			result <- Run(ctx, member.config, Options{DataDirectory: member.directory, CacheBytes: 8 << 20})
		}()
		member.result = result
		member.stop = func() {
			cancel()
			require.NoError(c.t, <-result)
		}
	}
}

func (c *testCluster) stop(members ...*testMember) {
	for _, member := range members {
		if stop := member.stop; stop != nil {
			member.stop = nil
			stop()
		}
	}
}

func (c *testCluster) wipe(member *testMember) {
	c.stop(member)
	require.NoError(c.t, os.RemoveAll(member.directory))
}

func (c *testCluster) newContext() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	c.t.Cleanup(cancel)
	return ctx
}

func (c *testCluster) newRequest(method, path, body string) *wire.AdminRequest {
	return &wire.AdminRequest{Method: method, Target: "/v1/admin" + path, Body: []byte(body), Token: c.token, Seed: []byte(rand.Text() + rand.Text())[:32]}
}

// signRequest adds the authority's signature.
func (c *testCluster) signRequest(request *wire.AdminRequest) *wire.AdminRequest {
	signed := credentials.AdminRequest{Token: request.Token, Method: request.Method, Path: request.Target, Body: request.Body}
	signature, err := c.authority.SignAdminRequest(signed)
	require.NoError(c.t, err)
	request.Target += fmt.Sprintf("?%s=%x", api.SignatureParameter, signature)
	return request
}

func (c *testCluster) requireResponse(expectedStatus int, request *wire.AdminRequest) *wire.AdminResponse {
	c.t.Helper()
	response, err := c.send(request)
	require.NoError(c.t, err)
	require.EqualValues(c.t, expectedStatus, response.Status, "%s %s: %s", request.Method, request.Target, response.Body)
	return response
}

func (c *testCluster) send(request *wire.AdminRequest) (*wire.AdminResponse, error) {
	return routing.CallLeader(c.newContext(), c.gateway.Router, clustermap.RootGroupID, wire.CallAdmin, request, testTimeout)
}

// callAdmin requires the expected status, and returns the decoded response.
func callAdmin[T any](c *testCluster, expectedStatus int, method, path, body string) (value T) {
	c.t.Helper()
	response := c.requireResponse(expectedStatus, c.newRequest(method, path, body))
	if len(response.Body) > 0 {
		require.NoError(c.t, json.Unmarshal(response.Body, &value))
	}
	return value
}

func (c *testCluster) requireStatus(expectedStatus int, method, path, body string) {
	c.t.Helper()
	callAdmin[any](c, expectedStatus, method, path, body)
}

func (c *testCluster) createTenant(name string) api.CreateTenantResponse {
	return callAdmin[api.CreateTenantResponse](c, http.StatusCreated, http.MethodPost, "/tenants", fmt.Sprintf(`{"name": %q}`, name))
}

func (c *testCluster) waitUntil(condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(50 * time.Millisecond) {
		require.True(c.t, time.Now().Before(deadline), "the condition did not hold within %s", testTimeout)
	}
}

func (c *testCluster) waitForStatus(condition func(api.Status) bool) (status api.Status) {
	c.t.Helper()
	c.waitUntil(func() bool {
		status = callAdmin[api.Status](c, http.StatusOK, http.MethodGet, "/status", "")
		return condition(status)
	})
	return status
}

func findNode(status api.Status, name string) api.Node {
	if index := slices.IndexFunc(status.Nodes, func(listed api.Node) bool { return listed.Name == name }); index >= 0 {
		return status.Nodes[index]
	}
	return api.Node{}
}

func (m *testMember) getName() string { return m.config.Credentials.Identity.Name }

// waitUntilHealthy waits until every group has a leader and every running node has caught up.
func (c *testCluster) waitUntilHealthy() api.Status {
	c.t.Helper()
	return c.waitForStatus(func(status api.Status) bool {
		isBehind := func(member *testMember) bool {
			return member.stop != nil && findNode(status, member.getName()).State != api.NodeUp
		}
		return !slices.ContainsFunc(c.members, isBehind) && !slices.ContainsFunc(status.Groups, func(group api.Group) bool { return group.Leader == "" })
	})
}

// readTenants returns a linearizable copy of the tenant directory.
func (c *testCluster) readTenants() *clustermap.Tenants {
	request := &wire.WatchTenantsRequest{IsLinearizable: true}
	response, err := routing.CallLeader(c.newContext(), c.gateway.Router, clustermap.RootGroupID, wire.WatchTenants, request, testTimeout)
	require.NoError(c.t, err)
	tenants := clustermap.NewTenants()
	require.NoError(c.t, tenants.Apply(response.Delta))
	return tenants
}

func (c *testCluster) isGranted(token string) bool {
	_, ok := c.readTenants().FindGrant(clustermap.HashToken([]byte(token)))
	return ok
}
