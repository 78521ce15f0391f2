package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/corvane/certkv/client/internal/transport"
)

// DeletePrefix deletes the keys that start with prefix, which must not be empty. It is not atomic: a key that is put
// meanwhile may remain, and after an error some keys may be gone. The count omits attempts whose response was lost.
func (c *Client) DeletePrefix(ctx context.Context, prefix string) (deletedCount int64, err error) {
	if prefix == "" {
		return 0, fmt.Errorf("%w: prefix is empty; expected at least 1 byte", ErrInvalid)
	}
	return c.deleteListedKeys(ctx, ListOptions{Prefix: prefix})
}

// DeleteAll is DeletePrefix for all of the tenant's keys.
func (c *Client) DeleteAll(ctx context.Context) (deletedCount int64, err error) {
	return c.deleteListedKeys(ctx, ListOptions{})
}

// deleteListedKeys names each version, because a delayed attempt that named only the prefix could delete later puts.
func (c *Client) deleteListedKeys(ctx context.Context, options ListOptions) (deletedCount int64, err error) {
	for {
		page, err := c.ListPage(ctx, options)
		if err != nil {
			return deletedCount, err
		}
		versions := make([]map[string]string, len(page.Entries))
		for index, entry := range page.Entries {
			versions[index] = map[string]string{"key": entry.Key, "version": fmt.Sprint(entry.Version)}
		}
		content, _ := json.Marshal(map[string]any{"delete": versions}) // strings always encode
		var result struct {
			DeletedCount int64 `json:"deleted_count"`
		}
		err = c.send(ctx, &transport.Request{
			Method: http.MethodPost, Target: "/v1/keys", Header: http.Header{"Content-Type": {"application/json"}}, Body: content,
			Decode: func(response *transport.Response) error { return json.Unmarshal(response.Body, &result) },
		})
		deletedCount += result.DeletedCount
		if options.Cursor = page.Cursor; err != nil || options.Cursor == "" {
			return deletedCount, err
		}
	}
}
