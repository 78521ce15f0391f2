package api_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
)

// startRequest returns once the gateway has accepted the header. finish sends content, and returns the status.
func startRequest(t *testing.T, token, requestLine, content string) (finish func() int) {
	t.Helper()
	connection, err := net.Dial("tcp", strings.TrimPrefix(description.Gateways[0], "http://"))
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	reader := bufio.NewReader(connection)
	exchange := func(text string) int {
		_, err := fmt.Fprint(connection, text)
		require.NoError(t, err)
		received, err := http.ReadResponse(reader, nil)
		require.NoError(t, err)
		defer received.Body.Close()
		return received.StatusCode
	}
	require.Equal(t, http.StatusContinue, exchange(fmt.Sprintf("%s HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\n"+
		"Content-Type: application/json\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n", requestLine, token)), requestLine)
	return func() int { return exchange(fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(content), content)) }
}

func TestRequestWhoseBodyFollowsARevocationIsRefused(t *testing.T) {
	n := createNamespace(t)
	n.callNative(t, 200, "PUT", "/key", "kept")
	tokensPath, namespacePath := "/tenants/"+n.Name+"/tokens", "/client/v4/accounts/a/storage/kv/namespaces/"+n.Name
	token := decodeJSON[admin.Token](t, callAdmin(t, 201, "POST", tokensPath, "{}"))
	finishers := map[string]func() int{}
	for requestLine, content := range map[string]string{
		"PUT /v1/keys/key":                       "changed",
		"DELETE /v1/keys/key":                    "{}",
		"POST /v1/keys":                          `{"delete":[{"key":"key","version":"1"}]}`,
		"PUT " + namespacePath + "/values/key":   "changed",
		"PUT " + namespacePath + "/bulk":         `[{"key":"key","value":"changed"}]`,
		"POST " + namespacePath + "/bulk/delete": `["key"]`,
		"POST " + namespacePath + "/bulk/get":    `{"keys":["key"]}`,
	} {
		finishers[requestLine] = startRequest(t, token.Token, requestLine, content)
	}
	finishValid := startRequest(t, n.Token, "PUT /v1/keys/other", "stored")
	callAdmin(t, 204, "DELETE", tokensPath+"/"+token.ID, "")
	require.Eventually(t, func() bool {
		received, err := fetchResponse(newRequest(t, token.Token, "GET", "/v1/keys/key", ""))
		return err == nil && received.status == http.StatusUnauthorized
	}, time.Minute, 10*time.Millisecond)
	for requestLine, finish := range finishers {
		assert.Equal(t, http.StatusUnauthorized, finish(), requestLine)
	}
	require.Equal(t, http.StatusOK, finishValid())
	require.Equal(t, "kept", string(n.callNative(t, 200, "GET", "/key", "").body))
}
