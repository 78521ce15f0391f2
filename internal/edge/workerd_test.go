package edge

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
)

// startRawRequest sends text, which starts with a request's header.
func (f *fixture) startRawRequest(text string) *net.TCPConn {
	connection, err := net.Dial("tcp", strings.TrimPrefix(f.workerdURL, "http://"))
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = connection.Close() })
	_, err = io.WriteString(connection, text)
	require.NoError(f.t, err)
	return connection.(*net.TCPConn)
}

func readStatusLine(t *testing.T, connection net.Conn) string {
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(testTimeout)))
	line, err := bufio.NewReader(connection).ReadString('\n')
	require.NoError(t, err)
	return line
}

func TestRefusalFollowsTheWholeBody(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	const size = client.MaxValueBytes + 2
	for expectedStatus, header := range map[string]string{
		"401": "PUT /key HTTP/1.1\r\n", "413": "PUT /key HTTP/1.1\r\nX-Tenant-Id: 1\r\n", "400": "PUT /key?expiration_ttl=-1 HTTP/1.1\r\nX-Tenant-Id: 1\r\n",
	} {
		for framing, end := range map[string]string{
			fmt.Sprintf("Content-Length: %d\r\n\r\n", size): "x", fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n", size): "x\r\n0\r\n\r\n",
		} {
			connection := f.startRawRequest(header + "Host: test\r\n" + framing + strings.Repeat("x", size-1))
			require.NoError(t, connection.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
			_, err := connection.Read(make([]byte, 1))
			require.ErrorIs(t, err, os.ErrDeadlineExceeded, "the response precedes the last byte")
			_, err = io.WriteString(connection, end)
			require.NoError(t, err)
			require.Contains(t, readStatusLine(t, connection), " "+expectedStatus+" ")
		}
	}
	require.Empty(t, f.takeRequests())
}

func TestIncompleteOrAmbiguousBodyStoresNothing(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for _, rest := range []string{
		"Content-Length: 10\r\n\r\nshort", "Content-Length: 100000\r\n\r\n" + strings.Repeat("x", 50000),
		"Transfer-Encoding: chunked\r\n\r\n5\r\nshort\r\n", "Transfer-Encoding: chunked\r\n\r\n9\r\nshort",
		"Transfer-Encoding: identity\r\n\r\nvalue", "Transfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\nIf-None-Match: *\r\n\r\n", "\r\nvalue",
	} {
		version := "1.1"
		if rest == "\r\nvalue" { // Only HTTP/1.0 ends a body with the connection.
			version = "1.0"
		}
		connection := f.startRawRequest("PUT /key HTTP/" + version + "\r\nHost: test\r\nX-Tenant-Id: 1\r\n" + rest)
		require.NoError(t, connection.CloseWrite())
		response, err := io.ReadAll(connection)
		require.NoError(t, err)
		require.NotContains(t, string(response), " 200 ")
	}
	require.Empty(t, f.takeRequests())
}

func TestChunkedBodyOfEverySizeIsStored(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for _, size := range []int{1, includedBytes, includedBytes + 1, 1 << 20, client.MaxValueBytes} {
		content := strings.Repeat("x", size)
		connection := f.startRawRequest(fmt.Sprintf("PUT /key HTTP/1.1\r\nHost: test\r\nX-Tenant-Id: 1\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", size, content))
		require.Contains(t, readStatusLine(t, connection), " 200 ")
		require.Len(t, f.getCached("").content, size)
	}
}

func TestKeyInTheStatusLineStaysText(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.setIntercept(func(request *http.Request, response *httptest.ResponseRecorder) {
		refuseRequest(response, 403, "forbidden", "key "+request.URL.Query().Get("key")+" is refused")
	})
	actual := f.sendRequest("", "GET", f.workerdURL+"/Zo%C3%AB%0D%0ACF-KV-Metadata:%201%0D%0A%0D%0A%25s", "")
	require.Equal(t, `key Zo\u00eb  CF-KV-Metadata: 1    %s is refused`, actual.reason)
}

func TestOnlyAGatewayReportsAnAbsentKey(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	require.Equal(t, 404, f.getCached("").status)
	for _, test := range []struct {
		status         int
		code           string
		expectedStatus int
	}{{404, "", 503}, {410, "", 503}, {410, "history_unavailable", 502}} {
		f.setIntercept(func(_ *http.Request, response *httptest.ResponseRecorder) {
			refuseRequest(response, test.status, test.code, "gone")
		})
		require.Equal(t, test.expectedStatus, f.sendRequest("", "GET", f.workerdURL+"/key", "").status)
	}
}

func TestEachListenerRefusesTheOtherProtocol(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	require.Contains(t, f.sendRequest("", "GET", f.nativeURL+"/healthz", "", workerdMarkerHeader, "1").reason, "--listen")
	require.Contains(t, f.sendRequest("", "PUT", f.workerdURL+"/v1/keys/key", "value").reason, "--api-listen")
	for _, path := range []string{"/v1/admin/status", "/v1/batch", "/v1/stream", "/debug/pprof/", "/client/v4/accounts"} {
		require.Equal(t, 400, f.sendRequest("", "GET", f.nativeURL+path, "").status, path)
	}
	require.Empty(t, f.takeRequests())
}

func TestBulkGetHasASizeLimit(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.setValue("1", "a", strings.Repeat("x", client.MaxValueBytes))
	f.setValue("1", "b", "x")
	getBulk := func(keys string) result {
		return f.sendRequest("", "POST", f.workerdURL+"/bulk/get", `{"keys":[`+keys+`]}`)
	}
	require.Len(t, getBulk(`"a","absent"`).content, client.MaxValueBytes+len(`{"a":"","absent":null}`))
	require.Equal(t, 413, getBulk(`"a","b"`).status)
	f.setValue("1", "a", "line\n")
	require.Equal(t, `{"a":"line\n","b":"x"}`, getBulk(`"a","b"`).content, "the large cached value no longer counts")
}
