package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSDKRetryUndoesNoLaterWrite(t *testing.T) {
	sendAttempt := func(expected int, retryCount, method, path, body string) map[string]string {
		t.Helper()
		request := newRequest(t, description.AdminToken, method, "/client/v4/accounts/any/storage/kv/namespaces"+path, body)
		request.Header.Set("X-Stainless-Retry-Count", retryCount)
		type result struct{ Values map[string]string }
		return decodeJSON[struct{ Result result }](t, requireStatus(t, expected, request)).Result.Values
	}
	sendAttempt(200, "0", "POST", "", `{"title": "sdk-retry"}`)
	for _, write := range [][3]string{
		{"PUT", "/sdk-retry/values/key", "single"},
		{"PUT", "/sdk-retry/bulk", `[{"key": "key", "value": "bulk"}]`},
		{"DELETE", "/sdk-retry/values/key", ""},
		{"POST", "/sdk-retry/bulk/delete", `["key"]`},
	} {
		for _, retryCount := range []string{"0", "1"} {
			sendAttempt(200, retryCount, write[0], write[1], write[2])
		}
		later := "after " + write[0] + write[1]
		sendAttempt(200, "1", "PUT", "/sdk-retry/values/key", later) // Its first attempt did not arrive.
		sendAttempt(504, "2", write[0], write[1], write[2])
		require.Equal(t, later, sendAttempt(200, "1", "POST", "/sdk-retry/bulk/get", `{"keys": ["key"]}`)["key"])
		sendAttempt(200, "0", write[0], write[1], write[2])
	}
	sendAttempt(504, "1", "DELETE", "/sdk-retry", "")
	sendAttempt(200, "0", "DELETE", "/sdk-retry", "")
}
