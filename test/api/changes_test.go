package api_test

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
)

type change struct {
	Key, Version string
	IsDeleted    bool `json:"is_deleted"`
}

type changePage struct {
	Changes []change
	Cursor  string
	HasMore bool `json:"has_more"`
}

func (n namespace) getChanges(t *testing.T, query string) changePage {
	t.Helper()
	return decodeJSON[changePage](t, requireStatus(t, 200, newRequest(t, n.Token, "GET", "/v1/changes?"+query, "")))
}

func (n namespace) putKey(t *testing.T, key string) change {
	t.Helper()
	return change{Key: key, Version: decodeJSON[change](t, n.callNative(t, 200, "PUT", "/"+url.PathEscape(key), key)).Version}
}

// moveKeys gives the keys from start on to a group that does not have the tenant's first key.
func (n namespace) moveKeys(t *testing.T, start string) {
	t.Helper()
	ranges, tenantID := decodeJSON[admin.RangeList](t, callAdmin(t, 200, "GET", "/ranges", "")).Ranges, n.getID(t)
	var ownerID uint32
	for _, routed := range ranges {
		if routed.Start <= tenantID {
			ownerID = routed.GroupID
		}
	}
	target := ranges[slices.IndexFunc(ranges, func(routed admin.Range) bool { return routed.GroupID != ownerID })]
	callAdmin(t, 204, "POST", "/ranges/move", fmt.Sprintf(`{"tenant": %q, "start": %q, "group_id": %d}`, n.Name, start, target.GroupID))
}

func waitForWaitingCount(t *testing.T, expected int) {
	t.Helper()
	require.Eventually(t, func() bool {
		metrics := requireStatus(t, 200, newRequest(t, description.AdminToken, "GET", "/metrics", "")).body
		return strings.Contains(string(metrics), fmt.Sprintf("certkv_gateway_waiting_requests %d\n", expected))
	}, waitTimeout, 20*time.Millisecond)
}

// startWait returns once the request is the only one that waits. A missed change would outlast waitTimeout.
func startWait(t *testing.T, token, target string, headers ...string) (finish func(expected int) response) {
	t.Helper()
	request, finished := newRequest(t, token, "GET", target+"wait=300", "", headers...), make(chan response, 1)
	go func() {
		received, _ := fetchResponse(request.WithContext(t.Context())) // The status shows a failure.
		finished <- received
	}()
	waitForWaitingCount(t, 1)
	return func(expected int) (received response) {
		t.Helper()
		select {
		case received = <-finished:
		case <-time.After(waitTimeout):
		}
		require.Equal(t, expected, received.status, "%s: %s", target, received.body)
		return received
	}
}

func TestChangesOfAPrefixArriveInPagesFromEveryGroup(t *testing.T) {
	n, other := createNamespace(t), createNamespace(t)
	n.putKey(t, "p/before")
	n.moveKeys(t, "p/m")
	start := n.getChanges(t, "prefix=p/")
	require.Empty(t, start.Changes)
	other.putKey(t, "p/a")
	n.putKey(t, "q")
	expected := []change{n.putKey(t, "p/a"), n.putKey(t, "p/a"), n.putKey(t, `p/b"ü`), n.putKey(t, "p/z")}
	n.callNative(t, 204, "DELETE", "/p/z", "")
	expected = append(expected, change{"p/z", expected[3].Version, true})
	for _, limit := range []int{1, 2, 1000} {
		var received []change
		for page := (changePage{Cursor: start.Cursor, HasMore: true}); page.HasMore; {
			page = n.getChanges(t, fmt.Sprintf("prefix=p/&limit=%d&cursor=%s", limit, page.Cursor))
			require.LessOrEqual(t, len(page.Changes), limit)
			received = append(received, page.Changes...)
		}
		slices.SortStableFunc(received, func(a, b change) int { return strings.Compare(a.Key, b.Key) })
		require.Equal(t, expected, received, "limit=%d", limit)
	}
}

func TestChangesRefuseInvalidInput(t *testing.T) {
	n := createNamespace(t)
	cursor := n.getChanges(t, "prefix=p").Cursor
	for target, code := range map[string]string{
		"/v1/changes?prefix=q&cursor=" + cursor: "cursor_invalid",
		"/v1/changes?prefix=p&cursor=AAAA":      "cursor_invalid",
		"/v1/changes?limit=1001":                "limit_invalid",
		"/v1/changes?prefix=%ff":                "prefix_invalid",
		"/v1/changes?wait=301":                  "wait_invalid",
		"/v1/keys/key?wait=1.5":                 "wait_invalid",
		"/v1/keys/?wait=1":                      "key_empty",
	} {
		require.Equal(t, code, requireStatus(t, 400, newRequest(t, n.Token, "GET", target, "")).header.Get("X-Certkv-Error"), target)
	}
	requireStatus(t, 400, newRequest(t, createNamespace(t).Token, "GET", "/v1/changes?prefix=p&cursor="+cursor, ""))
}

func TestWaitForAKeyEndsWithItsChange(t *testing.T) {
	n := createNamespace(t)
	n.callNative(t, 404, "GET", "/key?wait=1", "")
	finish := startWait(t, n.Token, "/v1/keys/key?")
	n.putKey(t, "key2")
	n.putKey(t, "key")
	tag := finish(200).header.Get("ETag")
	n.callNative(t, 200, "GET", "/key?wait=300", "")
	n.callNative(t, 304, "GET", "/key?wait=1", "", "If-None-Match", tag)
	n.callNative(t, 304, "GET", "/key?wait=300", "", "If-None-Match", tag, "X-Timeout-Ms", "4000")

	finish = startWait(t, n.Token, "/v1/key?key=key&", "If-None-Match", tag)
	n.moveKeys(t, "k")
	n.callNative(t, 200, "PUT", "/key", "second")
	require.Equal(t, "second", string(finish(200).body))

	finish = startWait(t, n.Token, "/v1/keys/key?", "If-None-Match", "*")
	n.callNative(t, 200, "PATCH", "/key?ttl=1", "")
	finish(404)
	waitForWaitingCount(t, 0)
}

func TestWaitForChangesEndsWithAChangeOrAMove(t *testing.T) {
	n := createNamespace(t)
	page := n.getChanges(t, "prefix=p&wait=1&cursor="+n.getChanges(t, "prefix=p").Cursor)
	require.Empty(t, page.Changes)
	finish := startWait(t, n.Token, "/v1/changes?prefix=p&cursor="+page.Cursor+"&")
	n.moveKeys(t, "r")
	n.putKey(t, "other")
	expected := n.putKey(t, "p1")
	page = decodeJSON[changePage](t, finish(200))
	require.Equal(t, []change{expected}, page.Changes)

	finish = startWait(t, n.Token, "/v1/changes?prefix=p&cursor="+page.Cursor+"&")
	n.moveKeys(t, "p5")
	require.Equal(t, "cursor_expired", finish(http.StatusGone).header.Get("X-Certkv-Error"))
}

func TestWaitChecksItsTokenAgain(t *testing.T) {
	n := createNamespace(t)
	tokensPath := "/tenants/" + n.Name + "/tokens"
	token := decodeJSON[admin.Token](t, callAdmin(t, 201, "POST", tokensPath, "{}"))
	finish := startWait(t, token.Token, "/v1/keys/key?")
	callAdmin(t, 204, "DELETE", tokensPath+"/"+token.ID, "")
	waitForStatus(t, 401, func() *http.Request { return newRequest(t, token.Token, "GET", "/v1/keys/key", "") })
	n.putKey(t, "key")
	finish(401)
}

func TestWaitEndsWhenItsClientLeaves(t *testing.T) {
	t.Run("client", func(t *testing.T) { startWait(t, createNamespace(t).Token, "/v1/keys/key?") })
	waitForWaitingCount(t, 0)
}

func TestWaitOnAStream(t *testing.T) {
	n, sender, finished := createNamespace(t), newStreamSender(t, http.DefaultTransport, description.Gateways[0]), make(chan response, 1)
	go func() { finished <- sender.send(n.Token, "GET", "/v1/keys/key?wait=60", "") }()
	waitForWaitingCount(t, 1)
	require.Equal(t, 200, sender.send(n.Token, "PUT", "/v1/keys/key", "value").status)
	require.Equal(t, "value", string((<-finished).body))
}
