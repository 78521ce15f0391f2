package admin

import (
	"cmp"
	"context"
	"net/url"
	"slices"
)

// MaxMissingKeys is the number of keys, or of unconfirmed keys, at which a search for missing keys ends.
const MaxMissingKeys = 20_000

// ListMissing returns the keys whose body no reachable node holds. It reads all keys of each tenant that has such a key.
func (c *Client) ListMissing(ctx context.Context) (*MissingList, error) {
	list, err := get[MissingList](ctx, c, "/missing")
	for err == nil && list.Cursor != "" && max(len(list.Keys), len(list.UnconfirmedKeys)) < MaxMissingKeys {
		previous := list
		list, err = get[MissingList](ctx, c, "/missing?"+url.Values{"cursor": {previous.Cursor}}.Encode())
		if err == nil {
			list.Keys = SortMissingKeys(append(previous.Keys, list.Keys...))
			list.UnconfirmedKeys = SortMissingKeys(append(previous.UnconfirmedKeys, list.UnconfirmedKeys...))
		}
	}
	return list, err
}

// SortMissingKeys orders keys by tenant and key, and removes repetitions.
func SortMissingKeys(keys []MissingKey) []MissingKey {
	slices.SortStableFunc(keys, func(a, b MissingKey) int {
		return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.Key, b.Key), cmp.Compare(a.Hash, b.Hash))
	})
	return slices.Compact(keys)
}
