package conformance

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/test/testcluster"
)

// pendingRequest is written at once, and its response is checked after all others were written.
type pendingRequest struct {
	text      string
	check     func(connection)
	isClosing bool
}

func (c client) listReadVariants(key, value string) []pendingRequest {
	formatGet := func(headers ...string) string { return c.formatHead(http.MethodGet, formatTarget(key), headers...) }
	checkValue := func(opened connection) { opened.readResponse(http.MethodGet).requireValue(value) }
	checkStatus := func(method string, status int) func(connection) {
		return func(opened connection) { opened.readResponse(method).requireStatus(status) }
	}
	return []pendingRequest{
		{text: formatGet(), check: checkValue},
		{text: formatGet("Content-Length: 0"), check: checkValue},
		{text: formatGet() + formatGet(), check: func(opened connection) { checkValue(opened); checkValue(opened) }},
		{text: formatGet("Connection: close"), check: checkValue, isClosing: true},
		{text: strings.Replace(formatGet(), "HTTP/1.1", "HTTP/1.0", 1), check: checkValue, isClosing: true},
		{text: formatGet() + "\r\n", check: checkValue, isClosing: true},
		{text: formatGet(), check: func(connection) {}, isClosing: true},
		{text: formatGet("If-None-Match: *"), check: checkStatus(http.MethodGet, http.StatusNotModified)},
		{text: formatGet("Range: bytes=0-0"), check: checkStatus(http.MethodGet, http.StatusPartialContent)},
		{text: c.formatHead(http.MethodHead, formatTarget(key)), check: checkStatus(http.MethodHead, http.StatusOK)},
		{text: c.formatHead(http.MethodGet, formatTarget("absent")), check: checkStatus(http.MethodGet, http.StatusNotFound)},
		{text: c.selectToken("wrong").formatHead(http.MethodGet, formatTarget(key)), check: checkStatus(http.MethodGet, http.StatusUnauthorized)},
	}
}

// A gateway answers the requests of many connections together. Each must get its own tenant's response,
// also while the client of another leaves a large response unread or disconnects.
func checkConcurrentConnections(c client) {
	var variants []pendingRequest
	for i, size := range []int{10, 200, 3000, 20_000, 100_000, 1 << 20} {
		tenant, value := c.createTenant(fmt.Sprintf("%s-%d", c.tenant, i)), makeValue(size)
		tenant.putKey("key", value).requireHead()
		variants = append(variants, tenant.listReadVariants("key", value)...)
	}
	connections := make([]connection, 150)
	for i := range connections {
		connections[i] = c.dialGateway()
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 20 {
		requests := make([]pendingRequest, len(connections))
		for i, opened := range connections {
			requests[i] = variants[random.IntN(len(variants))]
			require.NoError(c.t, opened.SetDeadline(time.Now().Add(connectionTimeout))) // A connection may last for many rounds.
			opened.writeText(requests[i].text)
		}
		for _, i := range random.Perm(len(connections)) {
			requests[i].check(connections[i])
			if requests[i].isClosing {
				require.NoError(c.t, connections[i].Close())
				connections[i] = c.dialGateway()
			}
		}
	}
}

// A request that arrives just as an otherwise idle gateway goes to sleep must wake it. Any other traffic
// would hide a lost wakeup, so this test has a cluster of its own.
func TestIdleGatewayReadsEveryRequest(t *testing.T) {
	testcluster.RequireFullSuite(t)
	testcluster.RunIsolated(t, func() {
		c := startClient(t)
		request := c.formatHead(http.MethodGet, "/healthz")
		first, second := c.dialGateway(), c.dialGateway()
		for end := time.Now().Add(10 * time.Second); time.Now().Before(end); {
			first.writeText(request)
			for start, delay := time.Now(), rand.N(400*time.Microsecond); time.Since(start) < delay; {
				continue // time.Sleep is too coarse.
			}
			second.writeText(request)
			for _, opened := range []connection{first, second} {
				require.NoError(t, opened.SetReadDeadline(time.Now().Add(maxReplyTime)))
				opened.readResponse(http.MethodGet).requireStatus(http.StatusOK)
			}
		}
	})
}
