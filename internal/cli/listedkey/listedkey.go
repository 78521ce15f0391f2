// Package listedkey reads the keys of a listing with their stored attributes.
package listedkey

import (
	"context"

	"github.com/corvane/certkv/client"
)

// DefaultContentType is what a get returns for a key without a content type.
const DefaultContentType = "application/octet-stream"

const maxAttemptCount = 4

// GetItem returns the current value of a listed key. Its attributes are from a list entry with the value's hash,
// because only a list distinguishes a stored DefaultContentType from none.
func GetItem(ctx context.Context, tenant *client.Client, listed client.Entry) (*client.Item, error) {
	for attemptCount := 1; ; attemptCount++ {
		item, err := tenant.Get(ctx, listed.Key, nil)
		if err != nil {
			return nil, err
		}
		if item.Version != listed.Version || item.Hash != listed.Hash {
			if item.ContentType != DefaultContentType {
				return item, nil
			}
			page, err := tenant.ListPage(ctx, client.ListOptions{Prefix: listed.Key, PageSize: 1})
			if err != nil {
				return nil, err
			} else if len(page.Entries) == 0 || page.Entries[0].Key != listed.Key {
				return nil, client.ErrNotFound
			}
			listed = page.Entries[0]
		}
		if item.Hash == listed.Hash {
			item.Entry = listed
			return item, nil
		}
		if attemptCount == maxAttemptCount { // The key changes between any two requests, so the next version decides.
			if listed.ContentType != DefaultContentType {
				item.ContentType = ""
			}
			return item, nil
		}
	}
}
