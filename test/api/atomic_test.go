package api_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/client/admin"
)

func (n namespace) enableAtomicWrites(t testing.TB) namespace {
	operator, err := admin.New(client.Config{Endpoints: description.Gateways, Token: description.AdminToken})
	require.NoError(t, err)
	defer operator.Close()
	_, err = operator.UpdateTenant(t.Context(), n.Name, admin.UpdateTenantRequest{HasAtomicWrites: new(true)})
	require.NoError(t, err)
	return n
}

func (n namespace) writeAtomically(t *testing.T, expected int, content string, headers ...string) response {
	t.Helper()
	return requireStatus(t, expected, newRequest(t, n.Token, "POST", "/v1/atomic", content, headers...))
}

func TestAtomicWriteHasEveryEffectOrNone(t *testing.T) {
	n := createNamespace(t).enableAtomicWrites(t)
	checked, removed := n.putKey(t, "checked"), n.putKey(t, "removed")
	cursor := n.getChanges(t, "").Cursor
	formatBody := func(version string) string {
		return fmt.Sprintf(`{"checks": [{"key": "text", "version": null}, {"key": "checked", "version": %s}], "deletes": ["removed"], "puts": [
			{"key": "text", "value": "é", "metadata": {"a": 1}, "ttl": 3600, "content_type": "text/plain"}, {"key": "bytes", "value": "/wA=", "base64": true}]}`, version)
	}
	failure := n.writeAtomically(t, 412, formatBody("null"))
	require.JSONEq(t, `[{"key": "checked", "version": null}]`, string(decodeJSON[map[string]json.RawMessage](t, failure)["failed_checks"]))
	require.Empty(t, n.getChanges(t, "cursor="+cursor).Changes)

	content := formatBody(`"` + checked.Version + `"`)
	version := decodeJSON[change](t, n.writeAtomically(t, 200, content, "Idempotency-Key", "once")).Version
	require.Equal(t, version, decodeJSON[change](t, n.writeAtomically(t, 200, content, "Idempotency-Key", "once")).Version)
	n.writeAtomically(t, 422, `{"deletes": ["other"]}`, "Idempotency-Key", "once")
	removed.IsDeleted = true
	require.ElementsMatch(t, []change{{Key: "text", Version: version}, {Key: "bytes", Version: version}, removed}, n.getChanges(t, "cursor="+cursor).Changes)
	require.Equal(t, "\xff\x00", string(n.callNative(t, 200, "GET", "/bytes", "").body))
	read := n.callNative(t, 200, "GET", "/text", "")
	require.Equal(t, []string{"é", "text/plain", `{"a":1}`}, []string{string(read.body), read.header.Get("Content-Type"), read.header.Get("X-Metadata")})
	require.NotEmpty(t, read.header.Get("X-Expires-At"))
}

func buildAtomicWrite(keyCount, valueBytes int) (write client.AtomicWrite) {
	for index := range keyCount {
		write.Puts = append(write.Puts, client.AtomicPut{Key: formatKey(index), Value: []byte(buildRandomValue(valueBytes))})
	}
	return write
}

func TestAtomicWriteAtItsLimits(t *testing.T) {
	store := createNamespace(t).enableAtomicWrites(t).connect(t, description.Gateways...)
	for _, keyCount := range []int{1, client.MaxAtomicKeyCount} {
		write := buildAtomicWrite(keyCount, client.MaxAtomicValueBytes/keyCount)
		result, err := store.WriteAtomically(t.Context(), write, nil)
		require.NoError(t, err)
		for _, put := range write.Puts {
			item, err := store.Get(t.Context(), put.Key, nil)
			require.NoError(t, err)
			require.Equal(t, []any{put.Value, result.Version}, []any{item.Value, item.Version})
			write.Checks = append(write.Checks, client.Check{Key: put.Key, Version: item.Version})
		}
		write.Checks[keyCount-1].Version++
		_, err = store.WriteAtomically(t.Context(), write, nil)
		failure, _ := errors.AsType[*client.CheckError](err)
		require.ErrorIs(t, err, client.ErrPreconditionFailed)
		require.Equal(t, write.Checks[keyCount-1:], failure.FailedChecks)
	}
}

func TestInvalidAtomicWriteChangesNothing(t *testing.T) {
	n := createNamespace(t).enableAtomicWrites(t)
	const put = `{"key": "a", "value": "1"}`
	formatKeys := func(count int) string {
		var text []byte
		for index := range count {
			text = fmt.Appendf(text, `,"%d"`, index)
		}
		return string(text[1:])
	}
	for content, code := range map[string]string{
		``: "body_invalid", `{}`: "key_count_invalid", `{"put": [` + put + `]}`: "body_invalid", `{"puts": [{"key": "a"}]}`: "body_invalid",
		`{"puts": [` + put + `], "puts": []}`:                                  "body_invalid",
		`{"puts": [` + put + `], "deletes": ["a"]}`:                            "key_repeated",
		`{"puts": [` + put + `], "deletes": [""]}`:                             "key_empty",
		`{"puts": [` + put + `], "deletes": ["\ud800"]}`:                       "body_invalid",
		`{"puts": [` + put + `], "deletes": [` + formatKeys(100) + `]}`:        "key_count_invalid",
		`{"deletes": [` + formatKeys(100_000) + `]}`:                           "key_count_invalid",
		`{"puts": [` + put + `], "checks": [{"key": "a"}]}`:                    "body_invalid",
		`{"puts": [` + put + `], "checks": [{"key": "a", "version": "0"}]}`:    "body_invalid",
		`{"puts": [` + put + `, {"key": "b", "value": "!", "base64": true}]}`:  "body_invalid",
		`{"puts": [` + put + `, {"key": "b", "value": "", "ttl": 0}]}`:         "body_invalid",
		`{"checks": [{"key": "a", "version": 1}, {"key": "a", "version": 1}]}`: "key_repeated",
	} {
		requireErrorCode(t, code, n.writeAtomically(t, 400, content))
	}
	n.writeAtomically(t, 413, `{"puts": [`+put+`, {"key": "b", "value": "`+strings.Repeat("x", 1<<20)+`"}]}`)
	n.writeAtomically(t, 400, `{"puts": [`+put+`]}`, "If-None-Match", "*")
	n.callNative(t, 404, "GET", "/a", "")
}

func TestEnablingAtomicWritesGathersTheTenant(t *testing.T) {
	n := createNamespace(t)
	const content = `{"puts": [{"key": "a", "value": "new"}], "deletes": ["z"]}`
	n.moveKeys(t, "m")
	n.putKey(t, "z")
	requireErrorCode(t, "atomic_writes_disabled", n.writeAtomically(t, 409, content))
	n.enableAtomicWrites(t)
	tenantID := n.getID(t)
	for _, routed := range decodeJSON[admin.RangeList](t, callAdmin(t, 200, "GET", "/ranges", "")).Ranges {
		require.False(t, strings.HasPrefix(routed.Start, tenantID) && routed.Start != tenantID, "a range starts at %s", routed.Start)
	}
	n.callNative(t, 200, "GET", "/z", "")
	n.writeAtomically(t, 200, content)
	n.callNative(t, 404, "GET", "/z", "")

	var refusedCount int
	for _, group := range decodeJSON[admin.Status](t, callAdmin(t, 200, "GET", "/status", "")).Groups {
		move := fmt.Sprintf(`{"tenant": %q, "start": "m", "group_id": %d}`, n.Name, group.ID)
		received, err := fetchResponse(newRequest(t, description.AdminToken, "POST", "/v1/admin/ranges/move", move))
		if require.NoError(t, err); strings.Contains(string(received.body), "has atomic writes") {
			refusedCount++
		}
	}
	require.Equal(t, 2, refusedCount)
}

func TestAtomicWriteCountsEachKeyAndRespectsTheQuota(t *testing.T) {
	n := createNamespace(t).enableAtomicWrites(t)
	const content = `{"checks": [{"key": "a", "version": null}, {"key": "c", "version": null}], "puts": [{"key": "a", "value": "1"}], "deletes": ["b"]}`
	n.writeAtomically(t, 200, content, "Idempotency-Key", "first")
	require.Eventually(t, func() bool {
		for _, usage := range decodeJSON[admin.UsagePage](t, callAdmin(t, 200, "GET", "/usage", "")).Tenants {
			if usage.Name == n.Name && usage.Requests.WriteCount > 0 {
				return usage.Requests.WriteCount == 2 && usage.Requests.ReadCount == 1
			}
		}
		return false
	}, waitTimeout, pollInterval)

	callAdmin(t, 200, "PATCH", "/tenants/"+n.Name, `{"quota_bytes": 1}`)
	require.Eventually(t, func() bool {
		return decodeJSON[client.Usage](t, requireStatus(t, 200, newRequest(t, n.Token, "GET", "/v1/usage", ""))).QuotaBytes == 1
	}, waitTimeout, 10*time.Millisecond)
	n.writeAtomically(t, 403, `{"puts": [{"key": "b", "value": "1"}], "deletes": ["a"]}`)
	n.writeAtomically(t, 200, content, "Idempotency-Key", "first")
	n.callNative(t, 200, "GET", "/a", "")
	n.writeAtomically(t, 200, `{"deletes": ["a", "b"]}`)
}
