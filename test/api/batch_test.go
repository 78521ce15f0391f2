package api_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/encoding/batch"
	"github.com/corvane/certkv/test/batchclient"
)

// encodeFrames takes requests whose header and body are separated by "|".
func encodeFrames(requests ...string) string {
	var content []byte
	for index, request := range requests {
		header, value, _ := strings.Cut(request, "|")
		content = batch.AppendFrame(content, batch.Frame{ID: uint16(index), Header: []byte(header + "\r\n"), Body: []byte(value)})
	}
	return string(content)
}

// decodeFrames returns the responses and their statuses by id.
func decodeFrames(t *testing.T, received response) (responses []response, statuses []int) {
	t.Helper()
	frames, err := batch.SplitFrames(received.body)
	require.NoError(t, err)
	responses, statuses = make([]response, len(frames)), make([]int, len(frames))
	for _, frame := range frames {
		decoded, err := batchclient.DecodeResponse(frame)
		require.NoError(t, err)
		require.NoError(t, decoded.Body.Close())
		responses[frame.ID], statuses[frame.ID] = response{decoded.StatusCode, decoded.Header, frame.Body}, decoded.StatusCode
	}
	return responses, statuses
}

func sendBatch(t *testing.T, token string, requests ...string) ([]response, []int) {
	t.Helper()
	return decodeFrames(t, requireStatus(t, 200, newRequest(t, token, "POST", batch.Path, encodeFrames(requests...))))
}

func TestBatchedOperationsHaveTheirOwnResults(t *testing.T) {
	token, otherToken := createNamespace(t).Token, createNamespace(t).Token
	requireStatus(t, 200, newRequest(t, otherToken, "PUT", "/v1/keys/other", "v"))
	requireStatus(t, 200, newRequest(t, token, "PUT", "/v1/keys/large", strings.Repeat("x", batch.MaxValueBytes+1)))
	etag := requireStatus(t, 200, newRequest(t, token, "PUT", "/v1/keys/a", "\x00\xff\r\n")).header.Get("ETag")
	cases := []struct {
		status  int
		request string
	}{
		{200, "GET /v1/keys/a"},
		{200, "PUT /v1/key?key=..&ttl=99\r\ncontent-type: text/x\r\nX-Metadata: [1]|new"},
		{200, "HEAD /v1/keys/large"},
		{421, "GET /v1/keys/large"},
		{206, "GET /v1/keys/a\r\nRange: bytes=1-2"},
		{304, "GET /v1/keys/a\r\nIf-None-Match: " + etag},
		{412, "PUT /v1/keys/a\r\nif-none-match: *|v"},
		{409, "DELETE /v1/keys/a\r\nX-Write-Deadline: none"},
		{204, "DELETE /v1/keys/absent"},
		{400, "GET /v1/keys/other\r\nAuthorization: Bearer " + otherToken},
		{400, "DELETE /v1/keys/a\r\nIf-Match : 1"},
		{400, "DELETE /v1/keys/a HTTP/1.1"},
		{400, "GET /v1/keys"},
		{400, "POST /v1/batch"},
	}
	var requests []string
	for _, testCase := range cases {
		requests = append(requests, testCase.request)
	}
	responses, _ := sendBatch(t, token, requests...)
	requestIDs := map[string]bool{}
	for index, received := range responses {
		require.Equal(t, cases[index].status, received.status, "%s: %s", requests[index], received.body)
		requestIDs[received.header.Get("X-Request-Id")] = true
	}
	require.Len(t, requestIDs, len(cases))
	require.Equal(t, "\x00\xff\r\n", string(responses[0].body))
	stored := requireStatus(t, 200, newRequest(t, token, "GET", "/v1/key?key=..", ""))
	require.Equal(t, []string{"new", "text/x", "[1]"}, []string{string(stored.body), stored.header.Get("Content-Type"), stored.header.Get("X-Metadata")})
}

func setRateLimit(t *testing.T, tenantName, token string, limit int) {
	t.Helper()
	field := fmt.Sprintf(`"requests_per_second":%d`, limit)
	callAdmin(t, 200, "PATCH", "/tenants/"+tenantName, "{"+field+"}")
	require.Eventually(t, func() bool {
		received, err := fetchResponse(newRequest(t, token, "GET", "/v1/usage", ""))
		return err == nil && strings.Contains(string(received.body), field)
	}, waitTimeout, pollInterval)
}

func TestRepeatedGetOfLargeValueIsChargedOnce(t *testing.T) {
	tenant := createNamespace(t)
	requireStatus(t, 200, newRequest(t, tenant.Token, "PUT", "/v1/keys/large", strings.Repeat("x", batch.MaxValueBytes+1)))
	setRateLimit(t, tenant.Name, tenant.Token, 5)
	_, statuses := sendBatch(t, tenant.Token, slices.Repeat([]string{"GET /v1/keys/large"}, batch.MaxOperations)...)
	for _, status := range statuses {
		if status == http.StatusMisdirectedRequest {
			requireStatus(t, 200, newRequest(t, tenant.Token, "GET", "/v1/keys/large", ""))
		}
	}
	slices.Sort(statuses)
	require.Equal(t, []int{421, 429}, slices.Compact(statuses))
}

func TestRateLimitCountsEachBatchedOperation(t *testing.T) {
	tenant := createNamespace(t)
	setRateLimit(t, tenant.Name, tenant.Token, 5)
	_, statuses := sendBatch(t, tenant.Token, slices.Repeat([]string{"GET /v1/keys/absent"}, batch.MaxOperations)...)
	slices.Sort(statuses)
	require.Equal(t, []int{404, 429}, slices.Compact(statuses))
}

// sendRawBatch declares declaredSize bytes, and ends its output if content has fewer.
func sendRawBatch(t *testing.T, token, protocol, content string, declaredSize int) response {
	t.Helper()
	connection, err := net.Dial("tcp", strings.TrimPrefix(description.Gateways[0], "http://"))
	require.NoError(t, err)
	defer connection.Close()
	_, err = fmt.Fprintf(connection, "POST /v1/batch %s\r\nHost: h\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", protocol, token, declaredSize, content)
	require.NoError(t, err)
	if len(content) < declaredSize {
		require.NoError(t, connection.(*net.TCPConn).CloseWrite())
	}
	received, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer received.Body.Close()
	require.True(t, protocol == "HTTP/1.1" || received.TransferEncoding == nil)
	receivedBody, err := io.ReadAll(received.Body)
	require.NoError(t, err)
	return response{received.StatusCode, received.Header, receivedBody}
}

func TestTruncatedOrOversizedBatchStartsNoOperation(t *testing.T) {
	token := createNamespace(t).Token
	content := encodeFrames("PUT /v1/keys/a|first", "PUT /v1/keys/b|other")
	for size := range len(content) {
		require.Equal(t, 400, sendRawBatch(t, token, "HTTP/1.1", content[:size], len(content)).status)
		if size != len(content)/2 {
			requireStatus(t, 400, newRequest(t, token, "POST", batch.Path, content[:size]))
		}
	}
	largestPut := "PUT /v1/keys/a|" + strings.Repeat("x", batch.MaxValueBytes)
	requireStatus(t, 400, newRequest(t, token, "POST", batch.Path, encodeFrames(largestPut+"x")))
	requireStatus(t, 400, newRequest(t, token, "POST", batch.Path, strings.Repeat(content, batch.MaxOperations)))
	requireStatus(t, 413, newRequest(t, token, "POST", batch.Path, strings.Repeat(encodeFrames(largestPut), 8)))
	requireStatus(t, 401, newRequest(t, "unknown", "POST", batch.Path, content))

	gets := encodeFrames("GET /v1/keys/a", "GET /v1/keys/b")
	_, statuses := decodeFrames(t, sendRawBatch(t, token, "HTTP/1.0", gets, len(gets)))
	require.Equal(t, []int{404, 404}, statuses)
}

func TestProxiesCarryBatches(t *testing.T) {
	runWithEachProxy(t, findFreeAddress(t), description.Gateways[0], func(t *testing.T, proxy httpsEndpoint) {
		token := createNamespace(t).Token
		_, statuses := decodeFrames(t, proxy.call(200, token, "POST", batch.Path, encodeFrames("PUT /v1/keys/a|v", "GET /v1/keys/b")))
		require.Equal(t, []int{200, 404}, statuses)

		tlsConfig := proxy.client.Transport.(*http.Transport).TLSClientConfig
		tenant, err := client.New(client.Config{Endpoints: []string{"https://" + proxy.address}, Token: token, TLSConfig: tlsConfig})
		require.NoError(t, err)
		defer tenant.Close()
		buildValue := func(index int) []byte { return bytes.Repeat([]byte{byte(index)}, index*index) }
		var keys []string
		var puts errgroup.Group
		for index := range 200 {
			keys = append(keys, fmt.Sprint(index))
			puts.Go(func() error {
				_, err := tenant.Put(t.Context(), fmt.Sprint(index), buildValue(index), &client.PutOptions{IfAbsent: true})
				return err
			})
		}
		require.NoError(t, puts.Wait())
		items, err := tenant.GetMany(t.Context(), append(keys, "absent"))
		require.NoError(t, err)
		require.Nil(t, items[len(keys)])
		for index := range keys {
			require.Equal(t, buildValue(index), items[index].Value)
		}
	})
}

func TestBatchOfAnAdminActsForItsTenantAndIsLogged(t *testing.T) {
	tenant := createNamespace(t)
	tenantID := decodeJSON[admin.Tenant](t, callAdmin(t, 200, "GET", "/tenants/"+tenant.Name, "")).ID
	request := newRequest(t, description.AdminToken, "POST", batch.Path, encodeFrames("PUT /v1/keys/a|v"), "X-Tenant-Id", tenantID)
	_, statuses := decodeFrames(t, requireStatus(t, 200, request))
	require.Equal(t, []int{200}, statuses)
	requireStatus(t, 200, newRequest(t, tenant.Token, "GET", "/v1/keys/a", ""))
	logged, err := os.ReadFile(filepath.Join(cluster.Directory, "logs", "gateway-0.log"))
	require.NoError(t, err)
	require.Regexp(t, "admin token used on tenant data.*"+tenant.Name, string(logged))
}

func TestTokenThatEndsDuringTheUploadOfABatchStartsNoOperation(t *testing.T) {
	tenant, content := createNamespace(t), encodeFrames("PUT /v1/keys/a|v")
	connection, err := net.Dial("tcp", strings.TrimPrefix(description.Gateways[0], "http://"))
	require.NoError(t, err)
	defer connection.Close()
	_, err = fmt.Fprintf(connection, "POST /v1/batch HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n",
		tenant.Token, len(content))
	require.NoError(t, err)
	responses := bufio.NewReader(connection)
	readStatus := func() int {
		received, err := http.ReadResponse(responses, nil)
		require.NoError(t, err)
		require.NoError(t, received.Body.Close())
		return received.StatusCode
	}
	require.Equal(t, http.StatusContinue, readStatus())
	callAdmin(t, 200, "DELETE", "/tenants/"+tenant.Name, "")
	require.Eventually(t, func() bool {
		received, err := fetchResponse(newRequest(t, tenant.Token, "GET", "/v1/usage", ""))
		return err == nil && received.status == http.StatusUnauthorized
	}, waitTimeout, pollInterval)
	_, err = io.WriteString(connection, content)
	require.NoError(t, err)
	require.Equal(t, http.StatusUnauthorized, readStatus())
}
