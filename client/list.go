package client

import (
	"context"
	"iter"
	"slices"
	"strconv"
	"strings"
)

// ListOptions select keys. The zero value selects all.
type ListOptions struct {
	Prefix string
	// Delimiter groups the keys that contain it after Prefix by their text up to and including it.
	Delimiter string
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
	// Prefixes are the groups that ListOptions.Delimiter formed.
	Prefixes []string `json:"prefixes,omitempty"`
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
	if options.Delimiter != "" {
		target += "&delimiter=" + escapeQuery(options.Delimiter)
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
// It yields each key that exists for the whole scan exactly once. A common prefix is an Entry with only a Key.
func (c *Client) List(ctx context.Context, options ListOptions) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		for next := options; ; {
			page, err := c.ListPage(ctx, next)
			if err != nil {
				yield(Entry{}, err)
				return
			}
			for _, prefix := range page.Prefixes {
				page.Entries = append(page.Entries, Entry{Key: prefix})
			}
			slices.SortFunc(page.Entries, func(a, b Entry) int { return strings.Compare(a.Key, b.Key) })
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
