package client

import (
	"context"
	"iter"
	"strconv"
)

// ListOptions select keys. The zero value selects all.
type ListOptions struct {
	Prefix string
	// StartAfter skips keys up to and including this one. It is ignored once Cursor is set.
	StartAfter string
	// Cursor continues the scan that returned it.
	Cursor string
	// PageSize is 1 to MaxListLimit; 0 means MaxListLimit.
	PageSize int
}

// Page is one page of a scan.
type Page struct {
	Entries []Entry `json:"keys"`
	// Cursor is empty when the scan is complete.
	Cursor string `json:"cursor"`
}

// ListPage returns one page of keys in byte order.
func (c *Client) ListPage(ctx context.Context, options ListOptions) (*Page, error) {
	target := "/v1/keys?prefix=" + escapeQuery(options.Prefix)
	if options.Cursor != "" {
		target += "&cursor=" + escapeQuery(options.Cursor)
	} else if options.StartAfter != "" {
		target += "&start_after=" + escapeQuery(options.StartAfter)
	}
	if options.PageSize != 0 {
		target += "&limit=" + strconv.Itoa(options.PageSize)
	}
	page, err := getJSON[Page](ctx, c, target)
	if err != nil {
		return nil, err
	}
	for index := range page.Entries {
		if entry := &page.Entries[index]; string(entry.Metadata) == "null" {
			entry.Metadata = nil
		}
	}
	return page, nil
}

// List iterates over the selected keys in byte order, and ends after the first error.
// It yields each key that exists for the whole scan exactly once.
func (c *Client) List(ctx context.Context, options ListOptions) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		for next := options; ; {
			page, err := c.ListPage(ctx, next)
			if err != nil {
				yield(Entry{}, err)
				return
			}
			for _, entry := range page.Entries {
				if !yield(entry, nil) {
					return
				}
			}
			next.Cursor = page.Cursor
			if next.Cursor == "" {
				return
			}
		}
	}
}
