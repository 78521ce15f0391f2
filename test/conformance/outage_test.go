package conformance

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/test/testcluster"
)

// maxReplyTime is the API's 10 s, plus time for a loaded machine to schedule the test.
const maxReplyTime = 12 * time.Second

func startClient(t *testing.T) client {
	return client{t: t, cluster: testcluster.Start(t)}.selectGateway(0).createTenant("outage")
}

func TestOutageOfControlNodes(t *testing.T) {
	testcluster.RunIsolated(t, func() {
		c := startClient(t)
		c.putKeys("a", "b", "c")
		cursor := *c.listPage("limit=1").Cursor
		first := c.putKey("repeated", "first", "Idempotency-Key: first").requireHead()
		firstTime := time.Now()
		c.putKey("repeated", "second").requireHead()

		c.cluster.KillNodes(c.cluster.ListNodes(testcluster.Control)...)
		start := time.Now()
		responses := c.sendTogether(4, func(i int) string {
			return []string{
				c.formatRequest(http.MethodPut, formatTarget("refused"), "value"),
				c.formatRequest(http.MethodGet, formatTarget("absent"), ""),
				c.formatRequest(http.MethodGet, "/v1/keys", ""),
				// The gateway cannot know whether this token has just been created.
				c.selectToken(c.token[:len(c.token)-4]+"AAAA").formatRequest(http.MethodGet, formatTarget("a"), ""),
			}[i]
		})
		require.Less(t, time.Since(start), maxReplyTime)
		require.Contains(t, []int{http.StatusServiceUnavailable, http.StatusGatewayTimeout}, responses[0].status)
		for _, refusal := range responses[1:] {
			refusal.requireError(http.StatusServiceUnavailable)
		}

		// Cursors and idempotency keys outlive every process.
		c.cluster.KillNodes(c.cluster.ListNodes()...)
		c.cluster.StartNodes(c.cluster.ListNodes()...)
		c.waitForStatus(http.StatusOK, func() response { return c.getKey("a") })
		require.Equal(t, []string{"b", "c"}, c.listPage("limit=2&cursor="+cursor).listNames())
		if responses[0].status == http.StatusServiceUnavailable {
			c.getKey("refused").requireError(http.StatusNotFound)
		}
		if testcluster.IsFullSuite {
			time.Sleep(time.Until(firstTime.Add(57 * time.Second)))
		}
		repeated := c.waitForStatus(http.StatusOK, func() response { return c.putKey("repeated", "first", "Idempotency-Key: first") })
		require.Equal(t, first, repeated.requireHead(), "repeated after %s", time.Since(firstTime))
		c.getKey("repeated").requireValue("second")
	})
}

// A key whose every copy is unavailable is refused and named to the operator, and never reported absent.
func TestOutageOfEveryCopy(t *testing.T) {
	testcluster.RequireFullSuite(t)
	testcluster.RunIsolated(t, func() {
		c := startClient(t)
		value := strings.Repeat("v", wire.MaxCachedValueSize+1) // The index leader would serve a smaller one.
		c.putKey("key", value).requireHead()
		c.cluster.Reconcile()
		var location admin.Location
		c.sendAdmin(http.MethodGet, "locate?tenant=outage&key=key", "").decodeJSON(&location)
		var holders []string
		for _, located := range location.Copies {
			holders = append(holders, located.Node)
		}
		c.cluster.KillNodes(holders...)
		start := time.Now()
		c.selectGateway(1).getKey("key").requireError(http.StatusServiceUnavailable)
		require.Less(t, time.Since(start), maxReplyTime)
		c.cluster.WaitUntil("the key is reported missing", func(ctx context.Context) error {
			var missing admin.MissingList
			err := c.cluster.Admin.Call(ctx, http.MethodGet, "/v1/admin/missing", nil, &missing)
			if err != nil || len(missing.Keys) != 1 || missing.Keys[0] != (admin.MissingKey{Tenant: c.tenant, Key: "key", Hash: formatHash(value)}) {
				return fmt.Errorf("missing is %+v: %w", missing, err)
			}
			return nil
		})
		c.sendAdmin(http.MethodDelete, "nodes/"+holders[0], "").requireError(http.StatusConflict, "last copy")
		c.cluster.StartNodes(holders[0])
		c.waitForStatus(http.StatusOK, func() response { return c.selectGateway(1).getKey("key") }).requireValue(value)
		c.cluster.WaitForStatus("no body is missing", func(status *admin.Status) error {
			if status.MissingBodyCount != 0 {
				return fmt.Errorf("missing_body_count is %d", status.MissingBodyCount)
			}
			return nil
		})
	})
}

// The gateway's read deadlines pass while it is paused. Status 400 would tell the client that a valid
// request must not be repeated.
func TestPausedGatewayRefusesNoValidRequest(t *testing.T) {
	testcluster.RequireFullSuite(t)
	testcluster.RunIsolated(t, func() {
		c := startClient(t)
		request := c.formatRequest(http.MethodPut, formatTarget("key"), makeValue(20_000))
		connections := map[int]connection{}
		for _, splitIndex := range []int{0, 10, 1000, 15_000} {
			connections[splitIndex] = c.dialGateway()
			connections[splitIndex].writeText(request[:splitIndex])
		}
		time.Sleep(500 * time.Millisecond)
		gateway := c.cluster.ListNodes(testcluster.Gateway)[0]
		c.cluster.PauseNodes(gateway)
		time.Sleep(15 * time.Second)
		c.cluster.ResumeNodes(gateway)
		for splitIndex, opened := range connections {
			_, _ = io.WriteString(opened, request[splitIndex:]) // The gateway may have closed the connection.
			if _, err := opened.reader.Peek(1); err == nil {
				reply := opened.readResponse(http.MethodPut)
				assert.NotEqual(t, http.StatusBadRequest, reply.status, "paused after %d bytes: %s", splitIndex, reply.body)
			}
		}
	})
}

func TestIndexLeaderSuppliesASmallValue(t *testing.T) {
	testcluster.RequireFullSuite(t)
	testcluster.RunIsolated(t, func() {
		c := startClient(t)
		value := strings.Repeat("v", wire.MaxCachedValueSize)
		c.putKey("key", value).requireHead()
		c.cluster.KillNodes(c.cluster.ListNodes(testcluster.Storage)...)
		c.selectGateway(1).getKey("key").requireValue(value)
		c.putKey("key", "uncertified").requireError(http.StatusServiceUnavailable)
	})
}
