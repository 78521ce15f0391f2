package api_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/encoding/attribute"
)

type versionPage struct {
	Versions []struct {
		Version     string `json:"version"`
		WrittenAt   *int64 `json:"written_at"`
		WrittenAtMs *int64 `json:"written_at_ms"`
		IsDeleted   bool   `json:"is_deleted"`
		Size        int    `json:"size"`
	} `json:"versions"`
	Cursor string `json:"cursor"`
}

func (n namespace) updateTenant(t testing.TB, status int, fields string) {
	t.Helper()
	requireStatus(t, status, newRequest(t, description.AdminToken, "PATCH", "/v1/admin/tenants/"+n.Name, "{"+fields+"}"))
}

func (n namespace) listVersions(t testing.TB, query string) versionPage {
	t.Helper()
	return decodeJSON[versionPage](t, requireStatus(t, 200, newRequest(t, n.Token, "GET", "/v1/versions?"+query, "")))
}

// takeTime returns an as_of after every earlier write, and before every later one. The read makes it so on any clock.
func (n namespace) takeTime(t testing.TB) string {
	t.Helper()
	asOf := attribute.FormatUnixMs(time.Now().UnixMilli() + 50)
	n.callNative(t, 200, "GET", "?limit=1&as_of="+asOf, "")
	return asOf
}

func TestReadsOfThePast(t *testing.T) {
	n, large := createNamespace(t), strings.Repeat("large", 400_000)
	n.callNative(t, 200, "PUT", "/key", large, "Content-Type", "text/plain", "X-Metadata", "[1]")
	requireErrorCode(t, "history_unavailable", n.callNative(t, 410, "GET", fmt.Sprint("/key?as_of=", time.Now().Unix()), ""))
	requireStatus(t, 410, newRequest(t, n.Token, "GET", "/v1/versions?key=key", ""))
	n.updateTenant(t, 200, `"history": "1h"`)
	first := n.takeTime(t)
	n.callNative(t, 200, "PUT", "/key", "second")
	n.callNative(t, 200, "PUT", "/dir/later", "value")
	second := n.takeTime(t)
	n.callNative(t, 204, "DELETE", "/key", "")

	past := n.callNative(t, 200, "GET", "/key?as_of="+first, "")
	require.True(t, string(past.body) == large)
	require.Equal(t, []string{"text/plain", "[1]"}, []string{past.header.Get("Content-Type"), past.header.Get("X-Metadata")})
	require.Equal(t, "arg", string(n.callNative(t, 206, "GET", "/key?as_of="+first, "", "Range", "bytes=1-3").body))
	require.Equal(t, "6", n.callNative(t, 200, "HEAD", "/key?as_of="+second, "").header.Get("X-Content-Size"))
	n.callNative(t, 404, "GET", "/dir/later?as_of="+first, "")
	n.callNative(t, 404, "GET", "/key?as_of="+n.takeTime(t), "")
	require.NotContains(t, string(n.callNative(t, 200, "GET", "?as_of="+first, "").body), "later")
	require.Regexp(t, `"key":"key".*"prefixes":\["dir/"\]`, string(n.callNative(t, 200, "GET", "?delimiter=/&as_of="+second, "").body))
	for _, target := range []string{"/key?as_of=0", "/absent?as_of=1700000000", "?as_of=1700000000"} {
		requireErrorCode(t, "history_unavailable", n.callNative(t, 410, "GET", target, ""))
	}

	newer := n.listVersions(t, "key=key&limit=2")
	older := n.listVersions(t, "key=key&limit=2&cursor="+newer.Cursor)
	require.True(t, newer.Versions[0].IsDeleted && newer.Versions[1].Size == len("second") && older.Cursor == "")
	require.True(t, len(older.Versions) == 1 && older.Versions[0].WrittenAt == nil && older.Versions[0].Size == len(large))
	require.Equal(t, "second", string(n.callNative(t, 200, "GET", "/key?as_of="+attribute.FormatUnixMs(*newer.Versions[1].WrittenAtMs), "").body))
	require.Empty(t, n.listVersions(t, "key=absent").Versions)
	require.Contains(t, string(requireStatus(t, 200, newRequest(t, n.Token, "GET", "/v1/usage", "")).body), `"history_bytes":2000`)

	n.updateTenant(t, 200, `"history": "0s"`)
	n.callNative(t, 410, "GET", "/key?as_of="+second, "")
}

func TestCopyOfThePastIsAConditionalWrite(t *testing.T) {
	n := createNamespace(t)
	n.updateTenant(t, 200, `"history": "1h"`)
	old := n.callNative(t, 200, "PUT", "/key", "first", "X-Metadata", "[1]").header.Get("ETag")
	first := n.takeTime(t)
	current := n.callNative(t, 200, "PUT", "/key", "second").header.Get("ETag")
	second := n.takeTime(t)
	n.callNative(t, 412, "POST", "/key?from_key=key&as_of="+first, "", "If-Match", old)
	n.callNative(t, 404, "POST", "/key?from_key=absent&as_of="+first, "")
	n.callNative(t, 410, "POST", "/key?from_key=key&as_of=1", "")
	for range 2 {
		n.callNative(t, 200, "POST", "/key?from_key=key&as_of="+first, "", "If-Match", current, "Idempotency-Key", "once")
	}
	n.callNative(t, 422, "POST", "/key?from_key=key&as_of="+second, "", "If-Match", current, "Idempotency-Key", "once")
	restored := n.callNative(t, 200, "GET", "/key", "")
	require.Equal(t, []string{"first", "[1]"}, []string{string(restored.body), restored.header.Get("X-Metadata")})
}

func TestBadInputOfHistoryIsRefused(t *testing.T) {
	n := createNamespace(t)
	for _, period := range []string{"-1s", "1500ms", "9000h"} {
		n.updateTenant(t, 400, `"history": "`+period+`"`)
	}
	n.updateTenant(t, 200, `"history": "1h"`)
	for _, asOf := range []string{"", "-1", "1e9", "10m", "1.", ".5", "1.x", "99999999999999999999", fmt.Sprint(time.Now().UnixMilli())} {
		requireErrorCode(t, "as_of_invalid", n.callNative(t, 400, "GET", "/key?as_of="+asOf, ""))
		requireErrorCode(t, "as_of_invalid", n.callNative(t, 400, "GET", "?as_of="+asOf, ""))
	}
	n.callNative(t, 400, "GET", "/key?as_of=1&wait=1", "")
	n.callNative(t, 400, "POST", "/key?as_of=1&increment=1", "")
	n.callNative(t, 400, "DELETE", "?prefix=a&as_of=1", "")
	n.callNative(t, 400, "POST", "/key?as_of=1&from_hash="+strings.Repeat("0", 64), "")
	for _, query := range []string{"", "key=", "key=a&limit=1001", "key=a&cursor=x", "key=a&cursor=" + strings.Repeat("_", 21) + "w", "key=a&as_of=1"} {
		requireStatus(t, 400, newRequest(t, n.Token, "GET", "/v1/versions?"+query, ""))
	}
}

func TestHistoryYieldsToTheQuota(t *testing.T) {
	n := createNamespace(t)
	n.updateTenant(t, 200, `"history": "1h", "quota_bytes": 10000`)
	oldest := n.takeTime(t)
	for number := range 30 {
		n.callNative(t, 200, "PUT", "/key", fmt.Sprintf("%01000d", number))
	}
	require.Eventually(t, func() bool { return len(n.listVersions(t, "key=key").Versions) <= 9 }, time.Minute, 50*time.Millisecond)
	n.callNative(t, 410, "GET", "/key?as_of="+oldest, "")
	require.GreaterOrEqual(t, len(n.listVersions(t, "key=key").Versions), 5)
}
