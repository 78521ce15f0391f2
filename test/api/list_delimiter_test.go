package api_test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
)

// groupKeys is the definition of a delimited list of sortedKeys.
func groupKeys(sortedKeys []string, options client.ListOptions) (entries []string) {
	for _, key := range sortedKeys {
		if rest, hasPrefix := strings.CutPrefix(key, options.Prefix); hasPrefix && key > options.StartAfter {
			entries = append(entries, options.Prefix+strings.SplitAfter(rest, options.Delimiter)[0])
		}
	}
	return slices.Compact(entries)
}

func TestDelimitedListGroupsTheKeysAfterAnyStart(t *testing.T) {
	keys := []string{"d", "d/", "d/a/", "d/a/1", "d/a/2", "d/b/1", "d/c", "e/a/1", "e/a/10"}
	tenant := createNamespace(t).newClient(t, keys...)
	for _, prefix := range []string{"", "d/", "e/"} {
		for _, startAfter := range append([]string{"", "d/a", "d/a/15", "d/b/", "z"}, keys...) {
			for _, pageSize := range []int{1, 2, 1000} {
				options := client.ListOptions{Prefix: prefix, StartAfter: startAfter, Delimiter: "/", PageSize: pageSize}
				require.Equal(t, groupKeys(keys, options), listEntryKeys(t, tenant, options), "options=%+v", options)
			}
		}
	}
}

// The clients omit start_after once they have a cursor.
func TestDelimitedListAdvancesWithStartAfterBesideTheCursor(t *testing.T) {
	const query = "?prefix=d/&delimiter=/&limit=1&start_after=d/a/1"
	n := createNamespace(t)
	n.newClient(t, "d/a/1", "d/a/2", "d/b/1")
	var page struct {
		Prefixes []string
		Cursor   string
	}
	require.NoError(t, json.Unmarshal(n.callNative(t, 200, "GET", query, "").body, &page))
	require.Equal(t, []string{"d/a/"}, page.Prefixes)
	require.JSONEq(t, `{"keys": [], "prefixes": ["d/b/"], "cursor": null}`, string(n.callNative(t, 200, "GET", query+"&cursor="+page.Cursor, "").body))
}
