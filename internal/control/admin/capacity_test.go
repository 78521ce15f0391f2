package admin

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

// localLeader applies each command at once.
type localLeader struct {
	Leader
	state *root.State
}

func (*localLeader) MayBeRestored() bool { return false }

func (l *localLeader) GetState() *root.State { return l.state }

func (*localLeader) WaitForWitnesses() {}

func (*localLeader) GetRemainingTime() time.Duration { return time.Hour }

func (l *localLeader) Propose(_ context.Context, command *root.Command) error {
	var results []error
	l.state, results = l.state.Apply(&root.Entry{Commands: []*root.Command{command}})
	return errors.Join(results...)
}

func (l *localLeader) callEndpoint(serve endpoint, seed, tenantName, body string) error {
	request := httptest.NewRequestWithContext(context.Background(), http.MethodPost, "/", nil)
	request.SetPathValue("name", tenantName)
	_, _, err := serve(&call{Request: request, state: l.state, leader: l, seed: []byte(seed), body: []byte(body)})
	return err
}

// growDirectory adds a tenant whose name brings the directory to byteCount.
func (l *localLeader) growDirectory(t *testing.T, byteCount int) {
	name := strings.Repeat("a", byteCount-l.state.Tenants.GetSize().ByteCount)
	tenant := &wire.Tenant{Id: uint64(byteCount), Name: name}
	require.NoError(t, l.Propose(t.Context(), &root.Command{Kind: &root.Command_CreateTenant{CreateTenant: tenant}}))
}

func TestFullDirectoryRefusesTenantsAndThenTokens(t *testing.T) {
	leader := &localLeader{state: root.NewState()}
	require.NoError(t, leader.callEndpoint(createTenant, "first", "", `{"name": "shop"}`))

	leader.growDirectory(t, maxDirectoryBytesForTenant)
	require.ErrorContains(t, leader.callEndpoint(createTenant, "second", "", `{"name": "blog"}`), "the limit is 41943040 bytes")
	require.Nil(t, leader.state.Tenants.FindByName("blog"))
	require.NoError(t, leader.callEndpoint(createTenant, "first", "", `{"name": "shop"}`), "a repeated attempt gets its result")
	require.NoError(t, leader.callEndpoint(createToken, "third", "shop", ""))

	leader.growDirectory(t, maxDirectoryBytesForToken)
	require.ErrorContains(t, leader.callEndpoint(createToken, "fourth", "shop", ""), "revoke tokens first")
	require.Len(t, leader.state.Tenants.FindByName("shop").Tokens, 2)
	require.NoError(t, leader.callEndpoint(createToken, "fifth", "", ""), "admin tokens are exempt")
}
