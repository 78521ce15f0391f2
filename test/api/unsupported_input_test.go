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
	for _, name := range []string{"X-Write-Deadline", "X-Content-Hash", "X-Metadata", "Content-Digest", "Content-Range"} {
		n.call(t, 400, "PUT", "/bulk", `[{"key": "key", "value": ""}]`, name, "0")
		n.call(t, 400, "PUT", "/values/key", "", name, "0")
	}
	n.callNative(t, 400, "DELETE", "/key", "", "X-Content-Hash", strings.Repeat("0", 64))
	n.call(t, 400, "PUT", "/bulk?expiration_ttl=1", `[{"key": "key", "value": ""}]`)
	n.call(t, 400, "GET", "/keys?prefx=a", "")
	form := "--b\r\nContent-Disposition: form-data; name=value\r\nContent-Transfer-Encoding: base64\r\n\r\naGk=\r\n--b--\r\n"
	n.call(t, 400, "PUT", "/values/key", form, "Content-Type", "multipart/form-data; boundary=b")
	for _, target := range []string{"/v1/admin/tenants/" + n.Name, "/client/v4/accounts/a/storage/kv/namespaces/" + n.Name} {
		requireStatus(t, 400, newRequest(t, description.AdminToken, "DELETE", target, "", "Idempotency-Key", "a"))
		requireStatus(t, 400, newRequest(t, description.AdminToken, "DELETE", target+"?prefix=a", ""))
		requireStatus(t, 400, newRequest(t, description.AdminToken, "DELETE", target, `["key"]`))
	}
	require.Equal(t, version, n.callNative(t, 200, "GET", "/key", "").header.Get("ETag"))
}

func TestCopiesApplyTheirOwnMetadata(t *testing.T) {
	n := createNamespace(t)
	n.callNative(t, 200, "PUT", "/source", "value")
	for _, query := range []string{"from_key=source", "from_hash=" + n.callNative(t, 200, "GET", "/source", "").header.Get("X-Content-Hash")} {
		n.callNative(t, 200, "POST", "/copy?"+query, "", "X-Metadata", `"`+query+`"`)
		require.Equal(t, `"`+query+`"`, n.callNative(t, 200, "GET", "/copy", "").header.Get("X-Metadata"))
	}
}
