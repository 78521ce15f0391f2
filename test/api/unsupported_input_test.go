package api_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWritesRefuseInputThatTheyCannotApply(t *testing.T) {
	n := createNamespace(t)
	version := n.callNative(t, 200, "PUT", "/key", "kept").header.Get("ETag")
	for name, value := range map[string]string{"If-Match": `"1"`, "If-None-Match": "*", "Idempotency-Key": "a", "X-Write-Deadline": "none"} {
		for _, refusal := range []response{
			n.callNative(t, 400, "DELETE", "?prefix=k", "", name, value),
			n.call(t, 400, "PUT", "/bulk", `[{"key": "key", "value": ""}]`, name, value),
			n.call(t, 400, "POST", "/bulk/delete", `["key"]`, name, value),
		} {
			require.Contains(t, string(refusal.body), name)
		}
	}
	n.callNative(t, 400, "DELETE", "?prefix=k", `{"delete": []}`)
	n.callNative(t, 400, "POST", "", `{"delete": [{"key": "key", "version": `+version+`}]}`, "If-None-Match", "*")
	n.callNative(t, 400, "DELETE", "/key?ttl=60", "")
	n.callNative(t, 400, "POST", "/key?from_key=key", "", "X-Content-Hash", strings.Repeat("0", 64))
	n.call(t, 400, "DELETE", "/values/key?expiration_ttl=60", "")
	n.call(t, 400, "DELETE", "/values/key", "", "X-Write-Deadline", "none")
	for _, name := range []string{"X-Write-Deadline", "X-Content-Hash", "X-Metadata"} {
		n.call(t, 400, "PUT", "/values/key", "", name, "0")
	}
	require.Equal(t, version, n.callNative(t, 200, "GET", "/key", "").header.Get("ETag"))
}
