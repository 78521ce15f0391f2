package conformance

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/test/history"
	"github.com/corvane/certkv/test/testcluster"
)

const connectionTimeout = time.Minute

// client sends each request of one tenant to one gateway, on a new connection.
type client struct {
	t       *testing.T
	cluster *testcluster.Cluster
	address string
	tenant  string
	token   string
}

func (c client) selectGateway(index int) client {
	c.address = strings.TrimPrefix(c.cluster.Admin.Endpoints[index], "http://")
	return c
}

func (c client) selectToken(token string) client {
	c.token = token
	return c
}

func (c client) createTenant(name string) client {
	token, err := c.cluster.Admin.CreateTenant(c.t.Context(), name)
	require.NoError(c.t, err)
	c.tenant, c.token = name, token
	return c
}

type connection struct {
	*net.TCPConn
	t      *testing.T
	reader *bufio.Reader
}

func (c client) dialGateway() connection {
	dialed, err := net.DialTimeout("tcp", c.address, connectionTimeout)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = dialed.Close() })
	require.NoError(c.t, dialed.SetDeadline(time.Now().Add(connectionTimeout)))
	return connection{dialed.(*net.TCPConn), c.t, bufio.NewReader(dialed)}
}

func (c connection) writeText(text string) {
	c.t.Helper()
	_, err := io.WriteString(c, text)
	require.NoError(c.t, err)
}

// formatHead returns a request up to its body. Each header is a whole line, such as "If-Match: *".
func (c client) formatHead(method, target string, headers ...string) string {
	lines := []string{method + " " + target + " HTTP/1.1", "Host: " + c.address}
	if c.token != "" {
		lines = append(lines, "Authorization: Bearer "+c.token)
	}
	return strings.Join(append(lines, headers...), "\r\n") + "\r\n\r\n"
}

func (c client) formatRequest(method, target, body string, headers ...string) string {
	if body != "" || method == http.MethodPut {
		headers = append([]string{"Content-Length: " + strconv.Itoa(len(body))}, headers...)
	}
	return c.formatHead(method, target, headers...) + body
}

type response struct {
	t      *testing.T
	status int
	header http.Header
	body   string
}

// readResponse also checks what the API promises of every response.
func (c connection) readResponse(method string) response {
	c.t.Helper()
	received, err := http.ReadResponse(c.reader, &http.Request{Method: method})
	require.NoError(c.t, err)
	defer received.Body.Close()
	body, err := io.ReadAll(received.Body)
	require.NoError(c.t, err)
	result := response{c.t, received.StatusCode, received.Header, string(body)}
	if result.status != http.StatusContinue {
		require.NotEmpty(c.t, result.header.Get("X-Request-Id"), "status %d has no X-Request-Id", result.status)
		require.Equal(c.t, "no-store", result.header.Get("Cache-Control"))
	}
	require.Equal(c.t, result.status == http.StatusMethodNotAllowed, result.header.Get("Allow") != "", "status %d", result.status)
	if result.status == http.StatusTooManyRequests || result.status == http.StatusServiceUnavailable {
		require.NotEmpty(c.t, result.header.Get("Retry-After"))
	}
	if result.status >= http.StatusBadRequest && method != http.MethodHead {
		code, message := result.decodeError()
		require.Regexp(c.t, `^[a-z_]+$`, code)
		require.NotEmpty(c.t, message)
		require.Equal(c.t, code, result.header.Get("X-Certkv-Error"))
	}
	require.Equal(c.t, result.status >= http.StatusBadRequest, result.header.Get("X-Certkv-Error") != "", "status %d", result.status)
	return result
}

func (c client) sendText(method, text string) response {
	c.t.Helper()
	opened := c.dialGateway()
	defer opened.Close()
	// The gateway may answer and close before it has read a refused request.
	go func() { _, _ = io.WriteString(opened, text) }()
	return opened.readResponse(method)
}

func (c client) sendRequest(method, target, body string, headers ...string) response {
	c.t.Helper()
	return c.sendText(method, c.formatRequest(method, target, body, headers...))
}

func formatTarget(key string) string {
	return "/v1/keys/" + strings.ReplaceAll(url.QueryEscape(key), "+", "%20")
}

func (c client) putKey(key, value string, headers ...string) response {
	c.t.Helper()
	return c.sendRequest(http.MethodPut, formatTarget(key), value, headers...)
}

func (c client) getKey(key string, headers ...string) response {
	c.t.Helper()
	return c.sendRequest(http.MethodGet, formatTarget(key), "", headers...)
}

func (c client) deleteKey(key string, headers ...string) response {
	c.t.Helper()
	return c.sendRequest(http.MethodDelete, formatTarget(key), "", headers...)
}

func (r response) requireStatus(expected int) response {
	r.t.Helper()
	require.Equal(r.t, expected, r.status, "%.300s", r.body)
	return r
}

func (r response) requireValue(expected string) response {
	r.t.Helper()
	r.requireStatus(http.StatusOK)
	require.True(r.t, r.body == expected, "value is %.100q (%d bytes), expected %.100q (%d bytes)", r.body, len(r.body), expected, len(expected))
	require.Equal(r.t, formatHash(expected), r.header.Get("X-Content-Hash"))
	return r
}

func (r response) decodeJSON(output any) {
	r.t.Helper()
	require.Contains(r.t, r.header.Get("Content-Type"), "application/json")
	require.NoError(r.t, json.Unmarshal([]byte(r.body), output), "%.300s", r.body)
}

func (r response) decodeError() (code, message string) {
	r.t.Helper()
	var parsed struct {
		Error struct{ Code, Message string }
	}
	r.decodeJSON(&parsed)
	return parsed.Error.Code, parsed.Error.Message
}

// requireError expects status and a message that contains each of parts, ignoring case.
func (r response) requireError(status int, parts ...string) {
	r.t.Helper()
	_, message := r.requireStatus(status).decodeError()
	for _, part := range parts {
		require.Contains(r.t, strings.ToLower(message), strings.ToLower(part))
	}
}

// head is a put's reply or a list entry.
type head struct {
	Key       string          `json:"key"`
	Version   uint64          `json:"version,string"`
	Hash      string          `json:"hash"`
	Size      int             `json:"size"`
	ExpiresAt *int64          `json:"expires_at"`
	Metadata  json.RawMessage `json:"metadata"`
}

func (h head) formatETag() string { return fmt.Sprintf(`"%d"`, h.Version) }

func (r response) requireHead() (decoded head) {
	r.t.Helper()
	r.requireStatus(http.StatusOK).decodeJSON(&decoded)
	require.Equal(r.t, decoded.formatETag(), r.header.Get("ETag"))
	return decoded
}

type page struct {
	Keys   []head  `json:"keys"`
	Cursor *string `json:"cursor"`
}

func (p page) listNames() []string {
	names := []string{}
	for _, entry := range p.Keys {
		names = append(names, entry.Key)
	}
	return names
}

func (c client) listPage(query string) (decoded page) {
	c.t.Helper()
	c.sendRequest(http.MethodGet, "/v1/keys?"+query, "").requireStatus(http.StatusOK).decodeJSON(&decoded)
	require.NotNil(c.t, decoded.Keys, "keys is null, expected an array")
	return decoded
}

// scanKeys follows the cursors, without escaping them, and changes the gateway for each page.
func (c client) scanKeys(query string) []string {
	c.t.Helper()
	current := c.listPage(query)
	names := current.listNames()
	for i := 1; current.Cursor != nil; i++ {
		require.NotEmpty(c.t, current.Keys, "an empty page has a cursor")
		require.Regexp(c.t, `^[A-Za-z0-9._~-]+$`, *current.Cursor)
		current = c.selectGateway(i % len(c.cluster.Admin.Endpoints)).listPage(query + "&cursor=" + *current.Cursor)
		names = append(names, current.listNames()...)
	}
	return names
}

func formatHash(value string) string { return history.SumValue([]byte(value)).String() }

func makeValue(size int) string { return string(history.MakeValue(1, uint64(size), size)) }

func formatChunk(content string) string { return fmt.Sprintf("%x\r\n%s\r\n", len(content), content) }
