package api_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

type sdkResult struct {
	Values           map[string]string
	UnsuccessfulKeys []string `json:"unsuccessful_keys"`
}

func sendAttempt(t *testing.T, expected int, retryCount, method, path, body string) sdkResult {
	t.Helper()
	request := newRequest(t, description.AdminToken, method, "/client/v4/accounts/any/storage/kv/namespaces"+path, body)
	request.Header.Set("X-Stainless-Retry-Count", retryCount)
	return decodeJSON[struct{ Result sdkResult }](t, requireStatus(t, expected, request)).Result
}

func TestSDKRetryUndoesNoLaterWrite(t *testing.T) {
	sendAttempt(t, 200, "0", "POST", "", `{"title": "sdk-retry"}`)
	for _, write := range [][3]string{
		{"PUT", "/sdk-retry/values/key", "single"},
		{"PUT", "/sdk-retry/bulk", `[{"key": "key", "value": "bulk"}]`},
		{"DELETE", "/sdk-retry/values/key", ""},
		{"POST", "/sdk-retry/bulk/delete", `["key"]`},
	} {
		for _, retryCount := range []string{"0", "1"} {
			sendAttempt(t, 200, retryCount, write[0], write[1], write[2])
		}
		later := "after " + write[0] + write[1]
		sendAttempt(t, 200, "1", "PUT", "/sdk-retry/values/key", later) // Its first attempt did not arrive.
		sendAttempt(t, 504, "2", write[0], write[1], write[2])
		sendAttempt(t, 504, "0", write[0], write[1], write[2]) // It may be the delayed first attempt of the retry.
		require.Equal(t, later, sendAttempt(t, 200, "1", "POST", "/sdk-retry/bulk/get", `{"keys": ["key"]}`).Values["key"])
		sendAttempt(t, 200, "0", write[0], write[1], write[2])
	}
	sendAttempt(t, 504, "1", "DELETE", "/sdk-retry", "")
	sendAttempt(t, 200, "0", "DELETE", "/sdk-retry", "")
}

func TestSDKRetryIsNotRefusedBecauseOfItsFirstAttempt(t *testing.T) {
	n := createNamespace(t)
	target := "/client/v4/accounts/any/storage/kv/namespaces/" + n.Name + "/values/"
	putIfAbsent := func(expected int, key, retryCount string, headers ...string) {
		headers = append(headers, "If-None-Match", "*", "X-Stainless-Retry-Count", retryCount)
		requireStatus(t, expected, newRequest(t, n.Token, "PUT", target+key, "value", headers...))
	}
	putIfAbsent(200, "lock", "0")
	putIfAbsent(504, "lock", "1")
	putIfAbsent(412, "lock", "0")
	putIfAbsent(412, "lock", "1", "Idempotency-Key", "other call")
	requireStatus(t, 504, newRequest(t, n.Token, "PUT", target+"expired?expiration=1", "value", "X-Stainless-Retry-Count", "1"))
}

// startLimitedClient returns a function that repeats an attempt of a rate-limited tenant. That returns the first status
// that is 429 if isLimited, and otherwise the first other one.
func startLimitedClient(t *testing.T) func(isLimited bool, method, value, retryCount string) int {
	n := createNamespace(t)
	callAdmin(t, 200, "PATCH", "/tenants/"+n.Name, `{"requests_per_second": 1}`)
	target := "/client/v4/accounts/any/storage/kv/namespaces/" + n.Name + "/values/key"
	return func(isLimited bool, method, value, retryCount string) (status int) {
		require.Eventually(t, func() bool {
			received, err := http.DefaultClient.Do(newRequest(t, n.Token, method, target, value, "X-Stainless-Retry-Count", retryCount))
			if err != nil {
				return false
			}
			status = received.StatusCode
			return received.Body.Close() == nil && (status == http.StatusTooManyRequests) == isLimited
		}, waitTimeout, pollInterval)
		return status
	}
}

func TestRetryOfAnAnsweredAttemptRefusesNoLaterCall(t *testing.T) {
	repeatAttempt := startLimitedClient(t)
	repeatAttempt(true, "DELETE", "", "0")
	require.Equal(t, 200, repeatAttempt(false, "DELETE", "", "1"))
	require.Equal(t, 200, repeatAttempt(false, "PUT", "", "0"))
	require.Equal(t, 200, repeatAttempt(false, "DELETE", "", "0"))
}

func TestRefusedCallDoesNotUnprotectOneWithAnotherValue(t *testing.T) {
	repeatAttempt := startLimitedClient(t)
	repeatAttempt(true, "PUT", "other", "0")
	require.Equal(t, 200, repeatAttempt(false, "PUT", "first", "1"))
	require.Equal(t, 200, repeatAttempt(false, "PUT", "later", "0"))
	require.Equal(t, 504, repeatAttempt(false, "PUT", "first", "0"))
}

func TestSDKRetryChangesNoNamespace(t *testing.T) {
	sendAttempt(t, 200, "0", "POST", "", `{"title": "rename-retry"}`)
	sendAttempt(t, 200, "0", "PUT", "/rename-retry", `{"title": "rename-retry first"}`)
	sendAttempt(t, 200, "0", "PUT", "/rename-retry", `{"title": "rename-retry later"}`)
	sendAttempt(t, 504, "1", "PUT", "/rename-retry", `{"title": "rename-retry first"}`)
	sendAttempt(t, 200, "0", "DELETE", "/rename-retry", "")
	sendAttempt(t, 504, "1", "POST", "", `{"title": "rename-retry"}`)
}

func TestSupersededKeyDoesNotStopTheRetryOfABulkPut(t *testing.T) {
	sendAttempt(t, 200, "0", "POST", "", `{"title": "bulk-retry"}`)
	var pairs []string
	for index := range 2000 {
		pairs = append(pairs, fmt.Sprintf(`{"key": "%d", "value": "bulk"}`, index))
	}
	sendAttempt(t, 200, "0", "PUT", "/bulk-retry/bulk", "["+pairs[0]+"]")
	sendAttempt(t, 200, "0", "PUT", "/bulk-retry/values/0", "later")
	unsuccessfulKeys := sendAttempt(t, 504, "1", "PUT", "/bulk-retry/bulk", "["+strings.Join(pairs, ",")+"]").UnsuccessfulKeys
	require.Len(t, unsuccessfulKeys, 1)
	require.Equal(t, "0", unsuccessfulKeys[0])
}
