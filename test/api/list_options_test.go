package api_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/client/admin"
)

func TestListOptionsCombineAcrossGroups(t *testing.T) {
	keys := []string{"a", "d", "d\x00", "d/", "d/a/", "d/a/1", "d/a/2", "d/b/1", "d/c", "e/a/1", "e/a/10", "é/1"}
	n, random := createNamespace(t), rand.New(rand.NewPCG(1, 2))
	tenant := n.newClient(t, keys...)
	n.moveKeys(t, "d/a/2")
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	bounds := append([]string{"", "", "", "", "", "", "d/a", "d/a/15", "z"}, keys...)
	for range 300 {
		options := client.ListOptions{
			Prefix: pick("", "", "d", "d/", "e/"), Delimiter: pick("", "/"), Start: pick("", pick(bounds...)), End: pick("", pick(bounds...)),
			IsReverse: random.IntN(3) > 0, HasValues: random.IntN(2) > 0, PageSize: []int{1, 2, 1000}[random.IntN(3)],
		}
		expected := slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
			return !strings.HasPrefix(key, options.Prefix) || key < options.Start || options.End != "" && key >= options.End
		})
		if options.Delimiter != "" {
			expected = groupKeys(expected, options)
		}
		if options.IsReverse {
			slices.Reverse(expected)
		}
		var actual []string
		for entry, err := range tenant.List(t.Context(), options) {
			require.NoError(t, err)
			actual = append(actual, entry.Key)
			require.Equal(t, map[bool]string{true: entry.Key}[options.HasValues && entry.Version != 0], string(entry.Value))
		}
		require.True(t, slices.Equal(expected, actual), "keys are %q, expected %q; options=%+v", actual, expected, options)
	}
}

func TestPagesWithValuesEndAt4MiBAndAreBilledAsReads(t *testing.T) {
	const valueCount, maxListedSize = 150, 32 << 10
	n := createNamespace(t)
	tenant, values := n.newClient(t), map[string]string{"empty": "", "large": buildRandomValue(maxListedSize + 1)}
	for index := range valueCount {
		values[fmt.Sprintf("%03d", index)] = buildRandomValue([]int{maxListedSize, maxListedSize, maxListedSize, 100}[index%4])
		values[fmt.Sprintf("%03d", index/10*10)+"/grouped"] = ""
	}
	for key, value := range values { // The gateway has not cached a small value under the key of its copy.
		_, putErr := tenant.Put(t.Context(), "source", []byte(value), nil)
		_, err := tenant.Copy(t.Context(), "source", key, nil)
		require.NoError(t, cmp.Or(putErr, err))
	}
	require.NoError(t, tenant.Delete(t.Context(), "source", nil))
	for _, isReverse := range []bool{false, true} {
		options := client.ListOptions{IsReverse: isReverse, Delimiter: "/"}
		expected := listEntryKeys(t, tenant, options)
		var actual []string
		options.HasValues = true
		for entry, err := range tenant.List(t.Context(), options) {
			require.NoError(t, err)
			if actual = append(actual, entry.Key); entry.Key == "large" || entry.Version == 0 {
				require.Nil(t, entry.Value)
			} else {
				require.True(t, entry.Value != nil && string(entry.Value) == values[entry.Key], "key %s has another value", entry.Key)
			}
		}
		require.Equal(t, expected, actual)
	}
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(decodeJSON[admin.UsagePage](t, callAdmin(t, 200, "GET", "/usage", "")).Tenants, func(usage admin.TenantUsage) bool {
			return usage.Name == n.Name && usage.Requests.ReadCount == 2*(valueCount+1) && usage.Requests.ListCount == 6
		})
	}, waitTimeout, pollInterval)
	size := len(n.callNative(t, 200, "GET", "?values=true", "").body)
	require.True(t, 4<<20-64<<10 < size && size <= 4<<20, "the page is %d bytes", size)
}

func TestListOfThePastHasItsValuesInEitherOrder(t *testing.T) {
	n := createNamespace(t)
	n.updateTenant(t, 200, `"history": "1h"`)
	n.newClient(t, "a", "b", "c/1", "d", "e", "f")
	asOf := n.takeTime(t)
	n.callNative(t, 200, "PUT", "/b", "later")
	n.callNative(t, 200, "PUT", "/bb", "later")
	n.callNative(t, 204, "DELETE", "/d", "")
	n.moveKeys(t, "c")
	for query, expected := range map[string][]string{"&reverse=true&end=f": {"e", "d", "c/1", "b", "a"}, "&start=b&delimiter=/": {"b", "d", "e", "f"}} {
		var values []string
		for page := (client.Page{}); values == nil || page.Cursor != ""; {
			page = decodeJSON[client.Page](t, n.callNative(t, 200, "GET", "?limit=2&values=true&as_of="+asOf+query+"&cursor="+page.Cursor, ""))
			for _, entry := range page.Entries {
				values = append(values, string(entry.Value))
			}
		}
		require.Equal(t, expected, values, query)
	}
}

func TestListRefusesContradictoryOptions(t *testing.T) {
	n := createNamespace(t)
	n.newClient(t, "a", "b")
	getCursor := func(query string) string {
		var page struct{ Cursor string }
		require.NoError(t, json.Unmarshal(n.callNative(t, 200, "GET", query, "").body, &page))
		return page.Cursor
	}
	for _, query := range []string{
		"reverse=1", "values=yes", "reverse=true&start_after=a", "start=%FF", "end=" + strings.Repeat("k", 1025),
		"reverse=true&cursor=" + getCursor("?limit=1"), "cursor=" + getCursor("?limit=1&reverse=true"),
	} {
		n.callNative(t, 400, "GET", "?"+query, "")
	}
	n.callNative(t, 400, "DELETE", "?prefix=a&end=b", "") // It would delete more than its caller means.
}
