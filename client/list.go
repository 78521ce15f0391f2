package client

import (
	"context"
	"fmt"
	"iter"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/transport"
)

// ListOptions select keys. The zero value selects all.
type ListOptions struct {
	Prefix string
	// Delimiter groups the keys that contain it after Prefix by their text up to and including it.
	Delimiter string
	// StartAfter skips keys up to and including this one. It is ignored once Cursor is set.
	StartAfter string
	// Start is the lowest key, and End the first key that is too high, in either order. Empty means no bound.
	Start, End string
	// IsReverse lists in descending order. It excludes StartAfter.
	IsReverse bool
	// HasValues sets Entry.Value for each value of up to 32 KiB. Each counts as a read, and a page may be short.
	HasValues bool
	// AsOf, unless zero, lists the keys of that time from the tenant's history. All pages are then one snapshot.
	AsOf time.Time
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

// ListPage returns one page of keys in byte order, or its reverse.
func (c *Client) ListPage(ctx context.Context, options ListOptions) (*Page, error) {
	target := "/v1/keys?prefix=" + escapeQuery(options.Prefix) + buildAsOfQuery(options.AsOf)
	if options.Cursor != "" {
		target += "&cursor=" + escapeQuery(options.Cursor)
	} else if options.StartAfter != "" {
		target += "&start_after=" + escapeQuery(options.StartAfter)
	}
	for _, parameter := range [][2]string{{"&delimiter=", options.Delimiter}, {"&start=", options.Start}, {"&end=", options.End}} {
		if parameter[1] != "" {
			target += parameter[0] + escapeQuery(parameter[1])
		}
	}
	if options.IsReverse {
		target += "&reverse=true"
	}
	if options.HasValues {
		target += "&values=true"
	}
	if options.PageSize != 0 {
		target += "&limit=" + strconv.Itoa(options.PageSize)
	}
	var page *Page
	err := c.send(ctx, &transport.Request{Method: http.MethodGet, Target: target, Decode: func(response *transport.Response) (err error) {
		page, err = decodePage(response)
		return err
	}})
	if err != nil {
		return nil, err
	}
	return page, nil
}

func decodePage(response *transport.Response) (*Page, error) {
	page, err := decodeJSON[Page](response)
	if err != nil {
		return nil, err
	}
	for index := range page.Entries {
		entry := &page.Entries[index]
		if string(entry.Metadata) == "null" {
			entry.Metadata = nil
		}
		if entry.Value != nil && body.Sum(entry.Value).String() != entry.Hash {
			return nil, fmt.Errorf("%w: key %q has hash %s, expected %s", ErrCorruptValue, entry.Key, body.Sum(entry.Value), entry.Hash)
		}
	}
	return page, nil
}

// List iterates over the selected keys in the order of ListPage, and ends after the first error.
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
			if options.IsReverse {
				slices.Reverse(page.Entries)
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
