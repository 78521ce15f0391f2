package httpapi

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/encoding/batch"
	"github.com/corvane/certkv/internal/gateway/gatewaytest"
	"github.com/corvane/certkv/internal/gateway/workerskv"
	"github.com/corvane/certkv/test/batchclient"
)

const readOnlyMessage = "token " + gatewaytest.ReadOnlyToken + " is read-only"

// The fake cluster answers no write and no list, so a request that passes authorization does not get 403.
func TestReadOnlyTokenChangesNothingOnAnyRoute(t *testing.T) {
	t.Parallel()
	namespaces := workerskv.PathPrefix + "accounts/any/storage/kv/namespaces"
	namespace := namespaces + "/" + gatewaytest.Tenants[0]
	const adminMessage = "expected an admin token"
	tests := []struct{ method, target, content, refusal string }{
		{"GET", "/v1/keys/key", "", ""},
		{"HEAD", "/v1/keys/key", "", ""},
		{"PUT", "/v1/keys/key", "value", readOnlyMessage},
		{"POST", "/v1/keys/key?from_key=source", "", readOnlyMessage},
		{"POST", "/v1/keys/key?from_hash=" + strings.Repeat("0", 64), "", readOnlyMessage},
		{"PATCH", "/v1/keys/key?ttl=60", "", readOnlyMessage},
		{"DELETE", "/v1/keys/key", "", readOnlyMessage},
		{"GET", "/v1/key?key=key", "", ""},
		{"HEAD", "/v1/key?key=key", "", ""},
		{"PUT", "/v1/key?key=key", "value", readOnlyMessage},
		{"POST", "/v1/key?key=key&from_key=source", "", readOnlyMessage},
		{"PATCH", "/v1/key?key=key&ttl=60", "", readOnlyMessage},
		{"DELETE", "/v1/key?key=key", "", readOnlyMessage},
		{"GET", "/v1/keys", "", ""},
		{"POST", "/v1/keys", `{"delete":[{"key":"key","version":"1"}]}`, readOnlyMessage},
		{"DELETE", "/v1/keys?all=true", "", readOnlyMessage},
		{"GET", "/v1/usage", "", ""},
		{"GET", "/v1/admin/locate?tenant=first&key=key", "", adminMessage},
		{"DELETE", "/v1/admin/tenants/first", "", adminMessage},

		{"GET", namespaces, "", ""},
		{"POST", namespaces, `{"title":"new"}`, adminMessage},
		{"GET", namespace, "", ""},
		{"PUT", namespace, `{"title":"new"}`, adminMessage},
		{"DELETE", namespace, "", adminMessage},
		{"GET", namespace + "/values/key", "", ""},
		{"PUT", namespace + "/values/key", "value", readOnlyMessage},
		{"DELETE", namespace + "/values/key", "", readOnlyMessage},
		{"GET", namespace + "/metadata/key", "", ""},
		{"GET", namespace + "/keys", "", ""},
		{"PUT", namespace + "/bulk", `[{"key":"key","value":"value"}]`, readOnlyMessage},
		{"DELETE", namespace + "/bulk", `["key"]`, readOnlyMessage},
		{"POST", namespace + "/bulk/delete", `["key"]`, readOnlyMessage},
		{"POST", namespace + "/bulk/get", `{"keys":["key"]}`, ""},
	}
	_, address := startServer(t)
	connections, isTested := make([]net.Conn, len(tests)), map[string]bool{}
	for index, test := range tests {
		connections[index] = sendReadOnlyRequest(t, address, test.method, test.target, test.content)
		path, _, _ := strings.Cut(test.target, "?")
		isTested[test.method+" "+path] = true
	}
	for index, test := range tests {
		response, err := http.ReadResponse(bufio.NewReader(connections[index]), &http.Request{Method: test.method})
		require.NoError(t, err)
		content, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		expected := []int{http.StatusForbidden}
		if test.refusal == "" {
			expected = []int{http.StatusOK, http.StatusServiceUnavailable}
		}
		require.Contains(t, expected, response.StatusCode, "%s %s: %s", test.method, test.target, content)
		require.Contains(t, string(content), test.refusal, "%s %s", test.method, test.target)
	}
	for _, path := range []string{keyPathPrefix + "key", keyQueryPath, listPath, usagePath} {
		for _, input := range getTenantRoute([]byte(path)) {
			require.True(t, isTested[input.Method+" "+path], "the table lacks %s %s", input.Method, path)
		}
	}
}

func TestReadOnlyTokenChangesNothingInABatch(t *testing.T) {
	var content []byte
	var expectedStatuses []int
	for _, target := range []string{"/v1/keys/" + gatewaytest.ValueKey, "/v1/key?key=" + gatewaytest.ValueKey} {
		// The get finds a value that is too large for a frame.
		for method, status := range map[string]int{"GET": 421, "HEAD": 200, "PUT": 403, "DELETE": 403} {
			header := fmt.Appendf(nil, "%s %s\r\n", method, target)
			content = batch.AppendFrame(content, batch.Frame{ID: uint16(len(expectedStatuses)), Header: header})
			expectedStatuses = append(expectedStatuses, status)
		}
	}
	_, address := startServer(t)
	connection := sendReadOnlyRequest(t, address, http.MethodPost, batch.Path, string(content))
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	statuses := make([]int, len(expectedStatuses))
	for range statuses {
		frame, err := batch.ReadFrame(response.Body)
		require.NoError(t, err)
		result, err := batchclient.DecodeResponse(frame)
		require.NoError(t, err)
		require.NoError(t, result.Body.Close())
		statuses[frame.ID] = result.StatusCode
	}
	require.Equal(t, expectedStatuses, statuses)
}

func sendReadOnlyRequest(t *testing.T, address, method, target, content string) net.Conn {
	connection := connect(t, address)
	_, err := fmt.Fprintf(connection, "%s %s HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s",
		method, target, gatewaytest.ReadOnlyToken, len(content), content)
	require.NoError(t, err)
	return connection
}
