package api_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/body"
)

const formType = "multipart/form-data; boundary=boundary"

// encodeForm takes pairs of field name and content.
func encodeForm(fields ...string) string {
	var form strings.Builder
	for index := 0; index < len(fields); index += 2 {
		fmt.Fprintf(&form, "--boundary\r\nContent-Disposition: form-data; name=%q\r\n\r\n%s\r\n", fields[index], fields[index+1])
	}
	return form.String() + "--boundary--\r\n"
}

func encodePairs(count int, getValue func(index int) string) string {
	pairs := make([]map[string]string, count)
	for index := range pairs {
		pairs[index] = map[string]string{"key": fmt.Sprint("key-", index), "value": getValue(index)}
	}
	encoded, _ := json.Marshal(pairs)
	return string(encoded)
}

func getResult(t *testing.T, received response) string {
	t.Helper()
	return string(decodeJSON[struct{ Result json.RawMessage }](t, received).Result)
}

func makeChunked(request *http.Request) *http.Request {
	request.ContentLength, request.Body = -1, io.NopCloser(request.Body)
	return request
}

func TestFormMetadata(t *testing.T) {
	n := createNamespace(t)
	for expected, fields := range map[string][]string{
		`{"a":[1]}`:                  {"metadata", ` { "a": [ 1 ] }`, "value", "v"},
		`null`:                       {"value", "v", "metadata", "null"},
		`{"a":{"b":"1"},"c":["2"]}`:  {"metadata[a][b]", "1", "value", "v", "metadata[c][]", "2"},
		`{"a":{"b":["1", "2", ""]}}`: {"value", "v", "metadata.a.b", "1", "metadata.a.b", "2", "metadata.a.b", ""},
	} {
		n.call(t, 200, "PUT", "/values/key", encodeForm(fields...), "Content-Type", formType)
		require.JSONEq(t, expected, getResult(t, n.call(t, 200, "GET", "/metadata/key", "")))
		require.Equal(t, "v", string(n.call(t, 200, "GET", "/values/key", "").body))
	}
}

func TestInvalidFormStoresNothing(t *testing.T) {
	n := createNamespace(t)
	for _, form := range []string{
		encodeForm("metadata", "{}"),
		encodeForm("value", "1", "value", "2"),
		encodeForm("value", "v", "other", "x"),
		encodeForm("value", "v", "metadata", "{"),
		encodeForm("value", "v", "metadata", `"`+strings.Repeat("x", 1023)+`"`),
		encodeForm("value", "v", "metadata", "{}", "metadata[a]", "1"),
		encodeForm("value", "v", "metadata[a]", "1", "metadata[a][b]", "2"),
		encodeForm("value", "v", "metadata[a][][b]", "1"),
		encodeForm("value", "v") + strings.Repeat("x", 200_000),
	} {
		n.call(t, 400, "PUT", "/values/key", form, "Content-Type", formType)
	}
	complete := encodeForm("value", "v", "metadata", "{}")
	for length := range len(strings.TrimSuffix(complete, "\r\n")) {
		n.call(t, 400, "PUT", "/values/key", complete[:length], "Content-Type", formType)
	}
	n.call(t, 404, "GET", "/values/key", "")
}

func TestFormValueSizeLimit(t *testing.T) {
	n, largest := createNamespace(t), strings.Repeat("x", body.MaxSize)
	for _, prepare := range []func(*http.Request) *http.Request{makeChunked, func(request *http.Request) *http.Request { return request }} {
		requireStatus(t, 200, prepare(n.newRequest(t, "PUT", "/values/key", encodeForm("value", largest, "metadata", "1"), "Content-Type", formType)))
		requireStatus(t, 413, prepare(n.newRequest(t, "PUT", "/values/key", encodeForm("value", largest+"x"), "Content-Type", formType)))
		require.True(t, largest == string(n.call(t, 200, "GET", "/values/key", "").body))
	}
}

func TestRoutesMatchExactly(t *testing.T) {
	n := createNamespace(t)
	n.Token = description.AdminToken
	for _, path := range []string{"/", "/values", "/values/", "/bulk/", "//"} {
		n.call(t, 400, "DELETE", path, "")
	}
	n.call(t, 405, "DELETE", "/keys", "")
	for _, key := range []string{"a//b", "a/../b", "a+b", "a%252Fb"} {
		n.call(t, 200, "PUT", "/values/"+key, key)
	}
	require.JSONEq(t, `[{"name":"a%2Fb"},{"name":"a+b"},{"name":"a/../b"},{"name":"a//b"}]`, getResult(t, n.call(t, 200, "GET", "/keys", "")))
	n.call(t, 400, "DELETE", "/values/a+b?c", "")
	n.Name = "absent"
	n.call(t, 400, "GET", "/values/key", "")
	n.call(t, 404, "GET", "", "")
}

func TestWriteOfOneKeyHonorsNativeHeaders(t *testing.T) {
	n := createNamespace(t)
	n.call(t, 200, "PUT", "/values/key", "first", "If-None-Match", "*")
	n.call(t, 412, "PUT", "/values/key", "second", "If-None-Match", "*")
	n.call(t, 412, "DELETE", "/values/key", "", "If-Match", `"0"`)
	n.call(t, 400, "PUT", "/values/key", "st", "Content-Range", "bytes 3-4/5")
	require.Equal(t, "first", string(n.call(t, 200, "GET", "/values/key", "").body))
}

func TestTokenPermissions(t *testing.T) {
	n, other := createNamespace(t), createNamespace(t)
	other.Token = n.Token
	n.Token = decodeJSON[admin.Token](t, callAdmin(t, 201, "POST", "/tenants/"+n.Name+"/tokens", `{"read_only": true}`)).Token
	for _, write := range [][3]string{
		{"PUT", "/values/key", "v"}, {"DELETE", "/values/key"}, {"PUT", "/bulk", `[{"key":"k","value":"v"}]`},
		{"DELETE", "/bulk", `["k"]`}, {"POST", "/bulk/delete", `["k"]`}, {"DELETE"},
	} {
		n.call(t, 403, write[0], write[1], write[2])
		other.call(t, 403, write[0], write[1], write[2])
	}
	n.call(t, 200, "POST", "/bulk/get", `{"keys":["k"]}`)
	other.call(t, 403, "POST", "/bulk/get", `{"keys":["k"]}`)
	n.Token = "unknown"
	n.call(t, 401, "GET", "/keys", "")
}

func TestInvalidBulkPutChangesNothing(t *testing.T) {
	n := createNamespace(t)
	for _, rest := range []string{
		`,{"key":"","value":"v"}]`, `,{"key":"k"}]`, `,{"key":"k","value":1}]`, `,{"key":"k","value":"\ud800"}]`, `,{"key":"k","value":"!","base64":true}]`,
		`,{"key":"k","value":"v","expiration":1}]`, `,{"key":"k","value":"v","expiration_ttl":-1}]`, `,null]`, ``, `][]`,
	} {
		n.call(t, 400, "PUT", "/bulk", `[{"key":"valid","value":"v"}`+rest)
	}
	for _, format := range []string{
		`{"key":"k","value":"%s\ud800"}`, `{"key":"k","value":"%s\x"}`, "{\"key\":\"k\",\"value\":\"%s\xff\"}", "{\"key\":\"k\",\"value\":\"%s\n\",\"base64\":true}",
		`{"key":"%s","value":"v"}`, `{"key":"k","value":"v","metadata":"%s"}`, `{"key":"k","value":"v","unknown":"%s\x"}`, `{"key":"k","value":"%s}`,
	} {
		n.call(t, 400, "PUT", "/bulk", `[{"key":"valid","value":"v"},`+fmt.Sprintf(format, strings.Repeat("QUJD", 1000))+"]")
	}
	n.call(t, 400, "PUT", "/bulk", encodePairs(10_001, func(int) string { return "" }))
	require.JSONEq(t, `[]`, getResult(t, n.call(t, 200, "GET", "/keys", "")))
}

func TestBulkPutKeepsLastValueOfKey(t *testing.T) {
	n := createNamespace(t)
	pairs := "[" + strings.Repeat(`{"key":"k","value":"old"},`, 200) + `{"key":"k","value":"bmV3","base64":true}]`
	requireStatus(t, 200, makeChunked(n.newRequest(t, "PUT", "/bulk", pairs)))
	require.Equal(t, "new", string(n.call(t, 200, "GET", "/values/k", "").body))
	n.call(t, 200, "PUT", "/bulk", "[]")
	n.call(t, 200, "PUT", "/bulk", `[{"key":"k","value":""}]`)
	require.JSONEq(t, `{"values":{"k":""}}`, getResult(t, n.call(t, 200, "POST", "/bulk/get", `{"keys":["k"]}`)))
}

func TestBulkGetNeverAltersValues(t *testing.T) {
	n, escaped := createNamespace(t), strings.Repeat("\x00\"", 100_000)
	for key, value := range map[string]string{"json": `{"a": 1}`, "binary": "\xff", "escaped": escaped, "large": strings.Repeat("x", body.MaxSize)} {
		n.call(t, 200, "PUT", "/values/"+key, value)
	}
	require.JSONEq(t, `{"values":{"json":{"a":1}}}`, getResult(t, n.call(t, 200, "POST", "/bulk/get", `{"keys":["json","json"],"type":"json"}`)))
	type result struct{ Values map[string]string }
	require.True(t, escaped == decodeJSON[struct{ Result result }](t, n.call(t, 200, "POST", "/bulk/get", `{"keys":["escaped"]}`)).Result.Values["escaped"])
	n.call(t, 400, "POST", "/bulk/get", `{"keys":["binary"]}`)
	n.call(t, 400, "POST", "/bulk/get", `{"keys":["escaped"],"type":"json"}`)
	n.call(t, 413, "POST", "/bulk/get", `{"keys":["large","json"]}`)
}

// Each value is read from a storage node, from the cache as it is stored, and from the cache as it is encoded.
func TestLargeValuesSurviveBulkPutAndGet(t *testing.T) {
	n := createNamespace(t)
	for _, kind := range contents {
		for _, isRawCached := range []bool{false, true} {
			value := kind.generateValue(1<<20 + 1) // a put does not cache it
			n.call(t, 200, "PUT", "/bulk", "["+string(kind.encodeRecord("k", value, ""))+"]")
			if isRawCached || kind.alphabet == nil {
				require.True(t, bytes.Equal(value, n.call(t, 200, "GET", "/values/k", "").body), "content is %s", kind.name)
			}
			for round := 0; round < 2 && kind.alphabet != nil; round++ {
				type result struct{ Values map[string]string }
				actual := decodeJSON[struct{ Result result }](t, n.call(t, 200, "POST", "/bulk/get", `{"keys":["k"]}`)).Result.Values["k"]
				require.True(t, string(value) == actual, "content is %s", kind.name)
				require.Contains(t, string(n.call(t, 400, "POST", "/bulk/get", `{"keys":["k"],"type":"json"}`).body), "is not JSON")
			}
		}
	}
	quoted := `"` + strings.Repeat("é", 100<<10) + `"`
	n.call(t, 200, "PUT", "/values/k", quoted)
	for range 2 {
		require.True(t, `{"values":{"k":`+quoted+`}}` == getResult(t, n.call(t, 200, "POST", "/bulk/get", `{"keys":["k"],"type":"json"}`)))
		n.call(t, 200, "POST", "/bulk/get", `{"keys":["k"]}`)
	}
}

// Together the requests need more than a tenant's share of the memory budget, and the last, of unknown length, needs most of it.
func TestBulkRequestsReleaseTheirMemory(t *testing.T) {
	n := createNamespace(t)
	pairs := encodePairs(4, func(index int) string { return strings.Repeat(fmt.Sprint(index), 5<<20) })
	n.call(t, 200, "PUT", "/bulk", pairs)
	var calls errgroup.Group
	for range 6 {
		for _, request := range []*http.Request{n.newRequest(t, "PUT", "/bulk", pairs), n.newRequest(t, "POST", "/bulk/get", `{"keys":["key-0","key-1","key-2","key-3"]}`)} {
			calls.Go(func() error {
				received, err := fetchResponse(request)
				// A slow machine may refuse a request that has waited too long for memory.
				if err == nil && received.status != http.StatusOK && !strings.Contains(string(received.body), "has no memory") {
					err = fmt.Errorf("%s has status %d: %.200s", request.Method, received.status, received.body)
				}
				return err
			})
		}
	}
	require.NoError(t, calls.Wait())
	requireStatus(t, 200, makeChunked(n.newRequest(t, "PUT", "/bulk", "[]")))
}

func TestBulkKeysCountAgainstRateLimit(t *testing.T) {
	n := createNamespace(t)
	callAdmin(t, 200, "PATCH", "/tenants/"+n.Name, `{"requests_per_second": 5}`)
	require.Eventually(t, func() bool {
		received, err := fetchResponse(newRequest(t, n.Token, "GET", "/v1/usage", ""))
		return err == nil && strings.Contains(string(received.body), `"requests_per_second":5`)
	}, waitTimeout, pollInterval)
	n.call(t, 200, "PUT", "/bulk", encodePairs(1000, func(int) string { return "v" }))
	require.NotEmpty(t, n.call(t, 429, "GET", "/keys", "").header.Get("Retry-After"))
}
