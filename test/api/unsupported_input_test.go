package api_test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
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

// TestEveryOperationRefusesUndeclaredInput sends each operation of api/openapi.yaml the parameters of the others.
func TestEveryOperationRefusesUndeclaredInput(t *testing.T) {
	document, err := openapi3.NewLoader().LoadFromFile("../../api/openapi.yaml")
	require.NoError(t, err)
	n := createNamespace(t)
	names := []string{"unknown", "ttl", "expires_at", "force", "key", "prefix", "limit", "all", "node", "first", "node_id"}
	for pattern, item := range document.Paths.Map() {
		if slices.Contains([]string{"/healthz", "/readyz", "/status"}, pattern) {
			continue
		}
		path := strings.NewReplacer("{key}", "key", "{name}", n.Name, "{id}", "id", "{profile}", "heap").Replace(pattern)
		for method, operation := range item.Operations() {
			token, declared := description.AdminToken, slices.Concat(item.Parameters, operation.Parameters)
			if slices.Contains(operation.Tags, "tenant") {
				token = n.Token
			}
			target := path + "?"
			if declared.GetByInAndName("query", "from_key") != nil {
				target += "from_key=source&"
			}
			for _, name := range names {
				if declared.GetByInAndName("query", name) == nil {
					refusal := requireStatus(t, 400, newRequest(t, token, method, target+name+"=true", ""))
					require.Equal(t, "query_invalid", refusal.header.Get("X-Certkv-Error"), "%s %s name=%s", method, pattern, name)
				}
			}
			if operation.RequestBody == nil {
				refusal := requireStatus(t, 400, newRequest(t, token, method, target, `{"unknown": 1}`))
				require.Regexp(t, `has a body|unknown field|^$`, string(refusal.body), "%s %s", method, pattern)
			}
		}
	}
}

func TestRoutesRefuseUndeclaredFieldsAndValues(t *testing.T) {
	n := createNamespace(t)
	n.callNative(t, 200, "PUT", "/key", "kept")
	for _, path := range []string{"", "/values/key", "/metadata/key", "/keys"} {
		n.call(t, 400, "GET", path+"?expiration_ttl=60", "")
		n.call(t, 400, "GET", path, `{"prefix": "a"}`)
		n.call(t, 400, "GET", path, "", "If-Match", `"1"`)
	}
	n.call(t, 400, "POST", "/bulk/get?type=json", `{"keys": ["key"]}`)
	n.call(t, 400, "POST", "/bulk/get", `{"keys": ["key"], "with_metadata": true}`)
	n.call(t, 400, "DELETE", "/values/key", "value")
	n.callNative(t, 400, "PATCH", "/key?ttl=60", "", "Content-Type", "text/html")
	n.callNative(t, 400, "POST", "", `{"delete": [], "prefix": "k"}`)
	n.callNative(t, 400, "POST", "", `{"delete": [{"key": "key", "version": "1", "tenant": "other"}]}`)
	for _, query := range []string{"order=size", "direction=down", "title=a"} {
		requireStatus(t, 400, newRequest(t, n.Token, "GET", namespacesPath+"?"+query, ""))
	}
	for _, field := range []string{`"jurisdiction": "eu"`, `"mode": "instant"`, `"id": "a"`} {
		content := `{"title": "new-` + n.Name + `", ` + field + `}`
		requireStatus(t, 400, newRequest(t, description.AdminToken, "POST", namespacesPath, content))
		requireStatus(t, 400, newRequest(t, description.AdminToken, "PUT", namespacesPath+"/"+n.Name, content))
	}
	callAdmin(t, 400, "DELETE", "/nodes/absent?force=yes", "")
	callAdmin(t, 400, "GET", "/locate?first=1&key=key&tenant="+n.Name, "")

	page := decodeJSON[map[string]json.RawMessage](t, n.callNative(t, 200, "GET", "", ""))
	require.JSONEq(t, `{"deleted_count": 1}`, string(n.callNative(t, 200, "POST", "", `{"delete": `+string(page["keys"])+`}`).body))
}

func TestCopyIgnoresTheTypeOfItsEmptyForm(t *testing.T) {
	const formType = "application/x-www-form-urlencoded"
	n := createNamespace(t)
	source := n.callNative(t, 200, "PUT", "/source", "value", "Content-Type", "image/png", "X-Renew-Deadline", "1")
	getCopiedType := func(headers ...string) string {
		n.callNative(t, 200, "POST", "/copy?from_key=source", "", headers...)
		return n.callNative(t, 200, "GET", "/copy", "").header.Get("Content-Type")
	}
	require.Equal(t, "image/png", getCopiedType("Content-Type", formType))
	require.Equal(t, "image/png", getCopiedType("Content-Type", formType+"; charset=UTF-8"))
	for _, libraryType := range []string{formType + "; charset=UTF-8", "application/json", "text/plain;charset=UTF-8"} {
		n.callNative(t, 200, "PATCH", "/source?ttl=3600", "", "Content-Type", libraryType)
	}
	require.Equal(t, "text/html", getCopiedType("Content-Type", "text/html"))
	deadline := source.header.Get("X-Write-Deadline")
	require.Equal(t, formType, getCopiedType("Content-Type", formType, "Idempotency-Key", "a", "X-Write-Deadline", deadline))
	require.Equal(t, "image/png", getCopiedType("Content-Type", formType, "Idempotency-Key", "b", "X-Write-Deadline", deadline, "User-Agent", "curl/8.5.0"))

	// Release 33871786 stores the form type, like the call with key "a". A retry that ignores it has the same fingerprint.
	n.callNative(t, 200, "POST", "/copy?from_key=source", "", "Content-Type", formType, "Idempotency-Key", "a")
}

func TestWorkersKVAcceptsFloatingPointParameters(t *testing.T) {
	n := createNamespace(t)
	n.call(t, 200, "PUT", "/values/a?expiration_ttl=3600.0", "value")
	n.call(t, 200, "PUT", "/values/b?expiration=4000000000.5", "value")
	require.NotEmpty(t, n.call(t, 200, "GET", "/values/a", "").header.Get("Expiration"))
	require.Equal(t, "4000000001", n.call(t, 200, "GET", "/values/b", "").header.Get("Expiration"))
	require.Contains(t, string(n.call(t, 200, "GET", "/keys?limit=1.0", "").body), `"count":1,`)
	requireStatus(t, 200, newRequest(t, n.Token, "GET", namespacesPath+"?page=1.0&per_page=5.0", ""))
	for _, invalid := range []string{"0.5", "NaN", "Inf", "1e30", "0x10p0", "-1.0"} {
		n.call(t, 400, "PUT", "/values/a?expiration_ttl="+invalid, "value")
	}
}
