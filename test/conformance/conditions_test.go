package conformance

import (
	"fmt"
	"net/http"
	"time"

	"github.com/stretchr/testify/require"
)

func checkVersions(c client) {
	var lastVersion uint64
	for i := range 9 {
		version := c.selectGateway(i%3).putKey("key", "the same value").requireHead().Version
		require.Greater(c.t, version, lastVersion)
		if lastVersion = version; i%2 == 0 {
			c.deleteKey("key").requireStatus(http.StatusNoContent)
		}
	}
}

func checkWriteConditions(c client) {
	for _, header := range []string{`If-Match: "1"`, "If-Match: *"} {
		c.putKey("key", "refused", header).requireError(http.StatusPreconditionFailed)
		c.deleteKey("key", header).requireError(http.StatusPreconditionFailed)
	}
	c.deleteKey("key", "If-None-Match: *").requireStatus(http.StatusNoContent)
	first := c.putKey("key", "first", "If-None-Match: *").requireHead()
	second := c.putKey("key", "second", "If-Match: "+first.formatETag()).requireHead()
	for _, header := range []string{"If-None-Match: *", "If-Match: " + first.formatETag(), `If-Match: "0"`, `If-Match: "other"`, "If-Match: W/" + second.formatETag()} {
		c.putKey("key", "refused", header).requireError(http.StatusPreconditionFailed)
		c.deleteKey("key", header).requireError(http.StatusPreconditionFailed)
	}
	require.Equal(c.t, second.formatETag(), c.getKey("key").requireValue("second").header.Get("ETag"))
	third := c.putKey("key", "third", "If-Match: *").requireHead()
	c.deleteKey("key", "If-Match: "+first.formatETag()+", "+third.formatETag()).requireStatus(http.StatusNoContent)
	c.putKey("key", "refused", "If-Match: "+third.formatETag()).requireError(http.StatusPreconditionFailed)
	c.getKey("key").requireError(http.StatusNotFound)
}

// sendTogether writes every request, across the gateways, before it reads any response.
func (c client) sendTogether(count int, formatPut func(index int) string) (responses []response) {
	var connections []connection
	for i := range count {
		connections = append(connections, c.selectGateway(i%3).dialGateway())
	}
	for i, opened := range connections {
		opened.writeText(formatPut(i))
	}
	for _, opened := range connections {
		responses = append(responses, opened.readResponse(http.MethodPut))
	}
	return responses
}

func checkConditionsAreAtomic(c client) {
	condition := "If-None-Match: *"
	for range 5 {
		formatPut := func(i int) string {
			return c.formatRequest(http.MethodPut, formatTarget("key"), fmt.Sprint(i), condition)
		}
		successCount := 0
		for i, reply := range c.sendTogether(12, formatPut) {
			if reply.status != http.StatusPreconditionFailed {
				successCount++
				condition = "If-Match: " + reply.requireHead().formatETag()
				c.getKey("key").requireValue(fmt.Sprint(i))
			}
		}
		require.Equal(c.t, 1, successCount)
	}
}

func checkReadConditions(c client) {
	old, current := c.putKey("key", "old").requireHead(), c.putKey("key", "current").requireHead()
	for _, tags := range []string{current.formatETag(), "W/" + current.formatETag(), old.formatETag() + ", " + current.formatETag(), "*"} {
		unchanged := c.getKey("key", "If-None-Match: "+tags).requireStatus(http.StatusNotModified)
		require.Equal(c.t, current.formatETag(), unchanged.header.Get("ETag"))
	}
	c.getKey("key", "If-None-Match: "+old.formatETag()).requireValue("current")
	c.getKey("absent", "If-None-Match: *").requireError(http.StatusNotFound)
}

func checkIdempotency(c client) {
	const header = "Idempotency-Key: first"
	target := formatTarget("key") + "?ttl=1000"
	responses := c.sendTogether(9, func(int) string { return c.formatRequest(http.MethodPut, target, "first", header) })
	first := responses[0].requireHead()
	for _, reply := range responses {
		require.Equal(c.t, first, reply.requireHead())
	}
	c.putKey("key", "second").requireHead()
	time.Sleep(1100 * time.Millisecond) // A recomputed expires_at would now differ.
	require.Equal(c.t, first, c.selectGateway(1).sendRequest(http.MethodPut, target, "first", header).requireHead())
	for _, different := range []response{
		c.sendRequest(http.MethodPut, target, "other", header),
		c.sendRequest(http.MethodPut, target+"0", "first", header),
		c.sendRequest(http.MethodPut, target, "first", header, "X-Metadata: 1"),
		c.sendRequest(http.MethodPut, target, "first", header, "Content-Type: text/plain"),
		c.sendRequest(http.MethodPut, target, "first", header, "If-Match: *"),
		c.deleteKey("key", header),
	} {
		different.requireError(http.StatusUnprocessableEntity, "Idempotency-Key")
	}
	c.getKey("key").requireValue("second")

	// The scope is one key of one tenant.
	c.putKey("other", "other", header).requireHead()
	c.createTenant("idempotency-other").putKey("key", "other", header).requireHead()

	// A repeat gets the first result, although a new request would now get another.
	c.putKey("key", "refused", "Idempotency-Key: refused", "If-None-Match: *").requireError(http.StatusPreconditionFailed)
	c.deleteKey("key", "Idempotency-Key: delete").requireStatus(http.StatusNoContent)
	c.putKey("key", "refused", "Idempotency-Key: refused", "If-None-Match: *").requireError(http.StatusPreconditionFailed)
	created := c.putKey("key", "third", "Idempotency-Key: create", "If-None-Match: *").requireHead()
	require.Equal(c.t, created, c.putKey("key", "third", "Idempotency-Key: create", "If-None-Match: *").requireHead())
	c.selectGateway(2).deleteKey("key", "Idempotency-Key: delete").requireStatus(http.StatusNoContent)
	c.getKey("key").requireValue("third")

	// The first result stands even when its expires_at has passed.
	expiresAt := time.Now().Unix() + 5
	target = fmt.Sprintf("%s?expires_at=%d", formatTarget("expiring"), expiresAt)
	expiring := c.sendRequest(http.MethodPut, target, "value", header).requireHead()
	time.Sleep(time.Until(time.Unix(expiresAt+1, 0)))
	require.Equal(c.t, expiring, c.sendRequest(http.MethodPut, target, "value", header).requireHead())
}
