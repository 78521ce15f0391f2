package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"

	"github.com/corvane/certkv/internal/transport"
)

// Each deleted key counts as a request. One deletion uses at most maxChargeSeconds of the tenant's rate limit, so that
// the retries of the next request outlast its charge.
const maxChargeSeconds = 10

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

func (c *Client) deleteListedKeys(ctx context.Context, options ListOptions) (deletedCount int64, err error) {
	getChunkSize := sync.OnceValue(func() int {
		if usage, err := c.GetUsage(ctx); err == nil && usage.RequestsPerSecond > 0 {
			return maxChargeSeconds * int(min(usage.RequestsPerSecond, MaxListLimit))
		}
		return MaxListLimit
	})
	for {
		page, err := c.ListPage(ctx, options)
		if err != nil {
			return deletedCount, err
		}
		for isFirstChunk := true; isFirstChunk || len(page.Entries) > 0; isFirstChunk = false {
			chunkSize := len(page.Entries)
			if chunkSize > maxChargeSeconds {
				chunkSize = min(chunkSize, getChunkSize())
			}
			count, err := c.deleteVersions(ctx, page.Entries[:chunkSize])
			if deletedCount, page.Entries = deletedCount+count, page.Entries[chunkSize:]; err != nil {
				return deletedCount, err
			}
		}
		if options.Cursor = page.Cursor; options.Cursor == "" {
			return deletedCount, nil
		}
	}
}

// deleteVersions names each version, because a delayed attempt that named only the prefix could delete later puts.
func (c *Client) deleteVersions(ctx context.Context, entries []Entry) (deletedCount int64, err error) {
	versions := make([]map[string]string, len(entries))
	for index, entry := range entries {
		versions[index] = map[string]string{"key": entry.Key, "version": fmt.Sprint(entry.Version)}
	}
	content, _ := json.Marshal(map[string]any{"delete": versions}) // strings always encode
	var result struct {
		DeletedCount int64 `json:"deleted_count"`
	}
	err = c.send(ctx, &transport.Request{
		Method: http.MethodPost, Target: "/v1/keys", Header: transport.Header{{Name: "Content-Type", Value: "application/json"}}, Body: content,
		Decode: func(response *transport.Response) error { return json.Unmarshal(response.Body, &result) },
	})
	return result.DeletedCount, err
}
