package client

import (
	"context"
	"fmt"
	"iter"
	"net/http"
	"strconv"
	"time"

	"github.com/corvane/certkv/internal/transport"
)

// MaxWait is the longest wait of one request.
const MaxWait = 300 * time.Second

// Change is the last write of a key.
type Change struct {
	Key string `json:"key"`
	// Version is the new one, or after a delete or an expiry the removed one.
	Version   uint64 `json:"version,string"`
	IsDeleted bool   `json:"is_deleted"`
}

// ChangePage has the changes that follow a cursor.
type ChangePage struct {
	Changes []Change `json:"changes"`
	// Cursor follows Changes.
	Cursor string `json:"cursor"`
	// HasMore means that further changes are ready.
	HasMore bool `json:"has_more"`
}

// ChangeOptions select changes.
type ChangeOptions struct {
	Prefix string
	// Cursor is from an earlier page with that Prefix. Without one, the page is empty and has the current position.
	Cursor string
	// Wait is how long to wait for a change, up to MaxWait. It is rounded up to whole seconds.
	Wait time.Duration
	// PageSize is 1 to MaxListLimit; 0 means MaxListLimit.
	PageSize int
}

// GetChanges returns one page, or ErrCursorExpired. To copy a prefix, take a cursor, list the keys, and then follow the cursor.
func (c *Client) GetChanges(ctx context.Context, options ChangeOptions) (*ChangePage, error) {
	waitQuery, err := buildWaitQuery(options.Wait)
	if err != nil {
		return nil, err
	}
	target := "/v1/changes?prefix=" + escapeQuery(options.Prefix) + waitQuery
	if options.Cursor != "" {
		target += "&cursor=" + escapeQuery(options.Cursor)
	}
	if options.PageSize != 0 {
		target += "&limit=" + strconv.Itoa(options.PageSize)
	}
	return sendForJSON[ChangePage](ctx, c, &transport.Request{Method: http.MethodGet, Target: target, Wait: options.Wait})
}

// FollowChanges yields each page with changes after cursor, or from now on if that is empty. It ends after the first
// error, which is that of ctx or ErrCursorExpired unless the cluster fails.
func (c *Client) FollowChanges(ctx context.Context, prefix, cursor string) iter.Seq2[*ChangePage, error] {
	return func(yield func(*ChangePage, error) bool) {
		for options := (ChangeOptions{Prefix: prefix, Cursor: cursor, Wait: MaxWait}); ; {
			page, err := c.GetChanges(ctx, options)
			if err != nil {
				yield(nil, err)
				return
			}
			if len(page.Changes) > 0 && !yield(page, nil) {
				return
			}
			options.Cursor = page.Cursor
		}
	}
}

func buildWaitQuery(wait time.Duration) (string, error) {
	switch {
	case wait < 0 || wait > MaxWait:
		return "", fmt.Errorf("%w: wait is %s; expected 0 to %s", ErrInvalid, wait, MaxWait)
	case wait == 0:
		return "", nil
	}
	return "&wait=" + strconv.FormatInt(int64((wait-1)/time.Second)+1, 10), nil
}
