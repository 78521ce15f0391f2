package admin

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

const adminToken = "admin"

// localCluster is a root group at feature level 2, without index groups.
type localCluster struct {
	localLeader
	t            *testing.T
	requestCount int
	movedSpans   []*wire.Span
}

func newLocalCluster(t *testing.T) *localCluster {
	t.Helper()
	c, hash := &localCluster{localLeader: localLeader{state: root.NewState()}, t: t}, clustermap.HashToken([]byte(adminToken))
	initialize := &root.Initialize{
		Map: &wire.MapDelta{Epoch: 1, Settings: &wire.Settings{FeatureLevel: release.FeatureLevel2}}, AdminToken: &wire.Token{Id: "initial", Hash: hash[:]},
	}
	c.state, _ = c.state.Apply(&root.Entry{FeatureLevel: release.FeatureLevel2, Commands: []*root.Command{{Kind: &root.Command_Initialize{Initialize: initialize}}}})
	return c
}

func (c *localCluster) GetClockMs() int64 { return c.state.Header.ClockMs }

func (c *localCluster) MoveRange(_ context.Context, span *wire.Span, _ uint32, _ bool, _ func() bool) error {
	c.movedSpans = append(c.movedSpans, span)
	return nil
}

func (c *localCluster) sendAttempt(expectedStatus int, request *wire.AdminRequest) string {
	c.t.Helper()
	server := NewServer(routing.NewRouter(nil, clustermap.NewHolder(), nil), &credentials.Node{}, nil, slog.New(slog.DiscardHandler))
	response, err := server.Serve(c.t.Context(), 0, request, c.state, c)
	require.NoError(c.t, err)
	require.EqualValues(c.t, expectedStatus, response.Status, "%s %s: %s", request.Method, request.Target, response.Body)
	return string(response.Body)
}

// sendRequest takes a route such as "GET /tenants".
func (c *localCluster) sendRequest(expectedStatus int, route, body string) *wire.AdminRequest {
	c.t.Helper()
	c.requestCount++
	method, path, _ := strings.Cut(route, " ")
	request := &wire.AdminRequest{Method: method, Target: pathPrefix + path, Body: []byte(body), Token: adminToken, Seed: fmt.Appendf(nil, "%*d", seedSize, c.requestCount)}
	c.sendAttempt(expectedStatus, request)
	return request
}

func TestRetryAfterManyChangesKeepsItsTenant(t *testing.T) {
	c := newLocalCluster(t)
	c.sendRequest(http.StatusCreated, "POST /tenants", `{"name": "shop"}`)
	firstID := fmt.Sprintf("%016x", c.state.Tenants.FindByName("shop").Id)
	tokenCreation := c.sendRequest(http.StatusCreated, "POST /tenants/shop/tokens", "")
	changes := []*wire.AdminRequest{
		c.sendRequest(http.StatusOK, "PATCH /tenants/shop", `{"requests_per_second": 1}`),
		c.sendRequest(http.StatusOK, "DELETE /tenants/shop", ""),
		c.sendRequest(http.StatusOK, "POST /tenants/shop/restore", ""),
	}
	c.sendRequest(http.StatusOK, "DELETE /tenants/shop", "")
	c.sendAttempt(http.StatusOK, changes[0])
	c.sendRequest(http.StatusCreated, "POST /tenants", `{"name": "shop"}`)
	for range 100 {
		c.sendRequest(http.StatusOK, "PATCH /tenants/shop", `{"requests_per_second": 2}`)
	}
	expected := c.state.Tenants.FindByName("shop")
	for _, change := range changes {
		require.Contains(t, c.sendAttempt(http.StatusOK, change), firstID)
	}
	c.sendAttempt(http.StatusCreated, tokenCreation)
	require.True(t, expected.EqualVT(c.state.Tenants.FindByName("shop")))
}

func TestRetryUndoesNoRevocationOrSetting(t *testing.T) {
	c := newLocalCluster(t)
	creation := c.sendRequest(http.StatusCreated, "POST /tokens", "")
	update := c.sendRequest(http.StatusOK, "PATCH /settings", `{"repair_bytes_per_second": 1}`)
	c.sendRequest(http.StatusNoContent, "DELETE /tokens/"+c.state.Header.AdminTokens[1].Id, "")
	c.sendRequest(http.StatusOK, "PATCH /settings", `{"repair_bytes_per_second": 2}`)
	c.sendAttempt(http.StatusCreated, creation)
	c.sendAttempt(http.StatusOK, update)
	require.Len(t, c.state.Header.AdminTokens, 1)
	require.EqualValues(t, 2, c.state.Map.Settings.RepairBytesPerSecond)
}

func TestRestartedMoveKeepsItsSpanAndUndoesNoLaterMove(t *testing.T) {
	c := newLocalCluster(t)
	c.sendRequest(http.StatusCreated, "POST /tenants", `{"name": "shop"}`)
	move := c.sendRequest(http.StatusNoContent, "POST /ranges/move", `{"tenant": "shop", "group_id": 2}`)
	c.sendRequest(http.StatusOK, "DELETE /tenants/shop", "")
	c.sendRequest(http.StatusCreated, "POST /tenants", `{"name": "shop"}`)
	c.state, _ = c.state.Apply(&root.Entry{ClockMs: 3_600_000})
	c.sendRequest(http.StatusNoContent, "POST /ranges/move", `{"tenant": "shop", "group_id": 3}`)
	move.IsRestart = true
	c.sendAttempt(http.StatusNoContent, move)
	require.True(t, c.movedSpans[0].EqualVT(c.movedSpans[2]))

	c.sendRequest(http.StatusNoContent, "POST /ranges/move", `{"group_id": 3}`)
	c.sendAttempt(http.StatusGatewayTimeout, move)
	c.state, _ = c.state.Apply(&root.Entry{ClockMs: 48 * 3_600_000})
	c.sendAttempt(http.StatusGatewayTimeout, move)
	require.Len(t, c.movedSpans, 4)
}
