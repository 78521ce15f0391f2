package conformance

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/test/history"
)

const chunkedHeader = "Transfer-Encoding: chunked"

func (c client) formatChunkedPut(key, value string, chunkSize int) string {
	var text strings.Builder
	text.WriteString(c.formatHead(http.MethodPut, formatTarget(key), chunkedHeader))
	for start := 0; start < len(value); start += chunkSize {
		text.WriteString(formatChunk(value[start:min(len(value), start+chunkSize)]))
	}
	return text.String() + formatChunk("")
}

func checkChunkedUploads(c client) {
	for _, sizes := range [][2]int{{0, 1}, {5, 1}, {100_000, 777}, {32 << 10, 32 << 10}, {history.MaxValueSize, 1 << 20}} {
		value := makeValue(sizes[0])
		require.Equal(c.t, len(value), c.sendText(http.MethodPut, c.formatChunkedPut("key", value, sizes[1])).requireHead().Size)
		c.selectGateway(1).getKey("key").requireValue(value)
	}
	start := c.formatHead(http.MethodPut, formatTarget("key"), chunkedHeader)
	c.sendText(http.MethodPut, start+"2;name=value\r\nab\r\n0\r\nX-Trailer: 1\r\n\r\n").requireHead()
	c.sendText(http.MethodPut, c.formatChunkedPut("key", makeValue(history.MaxValueSize+1), 1<<20)).requireError(http.StatusRequestEntityTooLarge, "26214400")
	for _, malformed := range []string{"zz\r\nab\r\n0\r\n\r\n", "1\r\nab\r\n0\r\n\r\n", "-1\r\n\r\n", "ffffffffffffffffff\r\n"} {
		c.sendText(http.MethodPut, start+formatChunk("valid")+malformed).requireError(http.StatusBadRequest)
	}
	c.getKey("key").requireValue("ab")
}

func checkExpectContinue(c client) {
	const expect = "Expect: 100-continue"
	value := makeValue(1 << 20)
	for framing, body := range map[string]string{"Content-Length: 1048576": value, chunkedHeader: formatChunk(value) + formatChunk("")} {
		opened := c.dialGateway()
		opened.writeText(c.formatHead(http.MethodPut, formatTarget("key"), expect, framing))
		opened.readResponse(http.MethodPut).requireStatus(http.StatusContinue)
		opened.writeText(body)
		require.Equal(c.t, formatHash(value), opened.readResponse(http.MethodPut).requireHead().Hash)
	}
	c.sendText(http.MethodPut, c.formatHead(http.MethodPut, formatTarget("key"), expect, "Content-Length: 26214401")).
		requireError(http.StatusRequestEntityTooLarge, "26214401")
	c.sendText(http.MethodPut, c.selectToken("wrong").formatHead(http.MethodPut, formatTarget("key"), expect, "Content-Length: 1")).
		requireError(http.StatusUnauthorized)
	c.getKey("key").requireValue(value)
}

// listIncompletePuts returns requests that end at each place where a parser could mistake the end for the body's.
func (c client) listIncompletePuts() (requests []string) {
	for _, sizes := range [][2]int{{10, 0}, {10, 9}, {100_000, 8192}, {100_000, 99_999}, {5 << 20, 1 << 20}} {
		requests = append(requests, c.formatHead(http.MethodPut, formatTarget("key"), fmt.Sprintf("Content-Length: %d", sizes[0]))+makeValue(sizes[1]))
	}
	chunked := c.formatHead(http.MethodPut, formatTarget("key"), chunkedHeader)
	for _, body := range []string{"", "5", "5\r\n", "5\r\nab", "5\r\nabcde", formatChunk("abcde"), formatChunk(makeValue(100_000)), formatChunk("abcde") + "0"} {
		requests = append(requests, chunked+body)
	}
	// The received part of this bulk put is valid JSON.
	bulkHead := c.formatHead(http.MethodPut, c.formatNamespaceTarget("bulk"), "Content-Length: 20000")
	requests = append(requests, bulkHead+`[{"key":"key","value":"new"}]`+strings.Repeat(" ", 9000))
	return append(requests, strings.TrimSuffix(c.formatHead(http.MethodPut, formatTarget("key")), "\r\n"))
}

// requireClosedWithoutSuccess waits until the gateway closes the connection.
func (c connection) requireClosedWithoutSuccess(request string) {
	c.t.Helper()
	received, err := io.ReadAll(c.reader)
	require.NotErrorIs(c.t, err, os.ErrDeadlineExceeded, "the connection is still open after %.250q", request)
	require.NotContains(c.t, string(received), "HTTP/1.1 2", "after %.250q", request)
}

func checkInterruptedUploads(c client) {
	c.putKey("key", "original").requireHead()
	for _, request := range c.listIncompletePuts() {
		opened := c.dialGateway()
		opened.writeText(request)
		require.NoError(c.t, opened.CloseWrite())
		opened.requireClosedWithoutSuccess(request)
		c.getKey("key").requireValue("original")
	}
}

func (c client) formatNamespaceTarget(resource string) string {
	return "/client/v4/accounts/account/storage/kv/namespaces/" + c.tenant + "/" + resource
}

func checkUnframedUploads(c client) {
	for _, target := range []string{formatTarget("key"), c.formatNamespaceTarget("values/key")} {
		c.putKey("key", "original").requireHead()
		for _, head := range []string{
			c.formatHead(http.MethodPut, target, "Transfer-Encoding: identity"),
			strings.Replace(c.formatHead(http.MethodPut, target), "HTTP/1.1", "HTTP/1.0", 1),
		} {
			opened := c.dialGateway()
			opened.writeText(head + "new")
			received, err := io.ReadAll(opened.reader)
			require.NoError(c.t, err)
			require.Regexp(c.t, "(?s)^HTTP/1.1 400 .*expected Content-Length", string(received))
			c.getKey("key").requireValue("original")
		}
		for _, method := range []string{http.MethodGet, http.MethodHead, http.MethodPost, http.MethodDelete} {
			opened := c.dialGateway()
			opened.writeText(c.formatHead(method, target+"-other", "Transfer-Encoding: identity") +
				c.formatHead(http.MethodDelete, target, "Connection: close"))
			_, err := io.ReadAll(opened.reader)
			require.NoError(c.t, err)
			c.getKey("key").requireValue("original")
		}
		// In HTTP/1.1, a request without either header has an empty body.
		c.sendText(http.MethodPut, c.formatHead(http.MethodPut, target)).requireStatus(http.StatusOK)
		c.getKey("key").requireValue("")
	}
}

func checkStalledClients(c client) {
	large := makeValue(history.MaxValueSize)
	c.putKey("large", large).requireHead()
	download := c.dialGateway()
	require.NoError(c.t, download.SetReadBuffer(4096))
	download.writeText(c.formatRequest(http.MethodGet, formatTarget("large"), ""))
	requests, connections := c.listIncompletePuts(), []connection{}
	for _, request := range requests {
		opened := c.dialGateway()
		opened.writeText(request)
		connections = append(connections, opened)
	}
	c.putKey("other", large).requireHead()
	for i, opened := range connections {
		opened.requireClosedWithoutSuccess(requests[i])
	}
	c.getKey("key").requireError(http.StatusNotFound)
	// A write fails once the gateway has given up the download that nobody reads.
	for err := error(nil); err == nil; time.Sleep(200 * time.Millisecond) {
		_, err = download.Write([]byte("\r\n"))
		require.NotErrorIs(c.t, err, os.ErrDeadlineExceeded, "the stalled download is still open")
	}
}

// A body that the gateway does not need must never be read as the connection's next request.
func checkConnectionReuse(c client) {
	c.putKey("key", "original").requireHead()
	embedded := c.formatRequest(http.MethodDelete, formatTarget("key"), "")
	for _, paddingBytes := range []int{0, 8192, 100_000} {
		body := strings.Repeat("\r\n", paddingBytes/2) + embedded
		for _, first := range [][2]string{
			{http.MethodPut, formatTarget("key") + "?ttl=0"}, {http.MethodGet, formatTarget("key")}, {http.MethodDelete, formatTarget("absent")},
			{http.MethodGet, "/v1/keys"}, {http.MethodGet, "/healthz"},
		} {
			for _, request := range []string{
				c.formatRequest(first[0], first[1], body), c.formatHead(first[0], first[1], chunkedHeader) + formatChunk(body) + formatChunk(""),
			} {
				opened := c.dialGateway()
				go func() {
					_, _ = io.WriteString(opened, request+c.formatRequest(http.MethodGet, formatTarget("key"), ""))
				}()
				opened.readResponse(first[0])
				// The gateway may close the connection, or answer the real second request.
				if _, err := opened.reader.Peek(1); err == nil {
					second := opened.readResponse(http.MethodGet)
					require.Equal(c.t, "original", second.body, "status %d after %.200q with %d bytes of padding", second.status, request, paddingBytes)
				}
				c.getKey("key").requireValue("original")
			}
		}
	}

	opened := c.dialGateway()
	opened.writeText(c.formatRequest(http.MethodPut, formatTarget("pipelined"), "value") +
		c.formatRequest(http.MethodHead, formatTarget("pipelined"), "") + c.formatRequest(http.MethodGet, formatTarget("pipelined"), ""))
	opened.readResponse(http.MethodPut).requireHead()
	opened.readResponse(http.MethodHead).requireStatus(http.StatusOK)
	opened.readResponse(http.MethodGet).requireValue("value")
}

// The gateway starts a put that arrives whole before the HTTP server has seen its request.
func checkWholePuts(c client) {
	opened := c.dialGateway()
	for _, size := range []int{1, 0, 1 << 10, 8<<10 + 1, 15 << 10} {
		value := makeValue(size)
		opened.writeText(c.formatRequest(http.MethodPut, formatTarget("key"), value, `X-Metadata: {"size":1}`))
		require.Equal(c.t, formatHash(value), opened.readResponse(http.MethodPut).requireHead().Hash)
		opened.writeText(c.formatRequest(http.MethodGet, formatTarget("key"), ""))
		require.JSONEq(c.t, `{"size":1}`, opened.readResponse(http.MethodGet).requireValue(value).header.Get("X-Metadata"))
	}
	opened.writeText(c.formatRequest(http.MethodPut, formatTarget("key"), "value", "Connection: close"))
	opened.readResponse(http.MethodPut).requireHead()
	_, err := opened.reader.Peek(1)
	require.ErrorIs(c.t, err, io.EOF)
	request := c.formatRequest(http.MethodPut, formatTarget("refused"), "value")
	for _, host := range []string{"", "user@host", "[", "%zz"} {
		c.sendText(http.MethodPut, strings.Replace(request, c.address, host, 1)).requireStatus(http.StatusBadRequest)
		c.getKey("refused").requireStatus(http.StatusNotFound)
	}
}
