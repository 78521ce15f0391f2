package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/transport"
)

// Item is a value with its description.
type Item struct {
	Entry
	// Value is the whole value, or the requested range of it.
	Value []byte
}

// GetOptions modify a get. Nil and the zero value read the whole value.
type GetOptions struct {
	// IfNotVersion, unless 0, makes the get fail with ErrNotModified if the key has this version.
	IfNotVersion uint64
	// Offset and Length select a range of bytes; a Length of 0 means the rest. The gateway verifies a range
	// against the value's hash, but the client cannot.
	Offset, Length int64
	// Wait delays the answer, for up to MaxWait, until the key has another version than IfNotVersion or is absent.
	// Without IfNotVersion, it waits until the key exists. It is rounded up to whole seconds.
	Wait time.Duration
	// CacheTTL lets an edge process answer with a value that was current that long ago, in whole seconds. A gateway
	// returns the latest.
	CacheTTL time.Duration
	// AsOf, unless zero, reads the version of that time from the tenant's history. It excludes Wait.
	AsOf time.Time
}

func (o *GetOptions) buildHeader() (transport.Header, error) {
	header := transport.Header{}
	if o.IfNotVersion != 0 {
		header.Set("If-None-Match", formatETag(o.IfNotVersion))
	}
	switch {
	case o.Offset < 0 || o.Length < 0 || o.Offset > MaxValueBytes:
		return nil, fmt.Errorf("%w: offset is %d and length is %d; expected 0 to %d", ErrInvalid, o.Offset, o.Length, MaxValueBytes)
	case o.Length > 0:
		header.Set("Range", fmt.Sprintf("bytes=%d-%d", o.Offset, o.Offset+min(o.Length, MaxValueBytes)-1))
	case o.Offset > 0:
		header.Set("Range", fmt.Sprintf("bytes=%d-", o.Offset))
	}
	return header, nil
}

// Get returns the value of key, or ErrNotFound.
func (c *Client) Get(ctx context.Context, key string, options *GetOptions) (*Item, error) {
	if options == nil {
		options = &GetOptions{}
	}
	header, err := options.buildHeader()
	if err != nil {
		return nil, err
	}
	target, err := buildKeyTarget(key)
	if err != nil {
		return nil, err
	}
	waitQuery, err := buildWaitQuery(options.Wait)
	if err != nil {
		return nil, err
	}
	if seconds := int64(options.CacheTTL / time.Second); seconds > 0 {
		target += "&cache_ttl=" + strconv.FormatInt(seconds, 10)
	}
	var item *Item
	request := &transport.Request{Method: http.MethodGet, Target: target + waitQuery + buildAsOfQuery(options.AsOf), Header: header, Wait: options.Wait}
	request.Decode = func(response *transport.Response) (err error) {
		if response.StatusCode != http.StatusNotModified {
			item, err = decodeItem(key, response, options)
		}
		return err
	}
	err = c.send(ctx, request)
	if err == nil && item == nil {
		return nil, ErrNotModified
	}
	return item, err
}

func decodeItem(key string, response *transport.Response, options *GetOptions) (*Item, error) {
	entry, err := parseEntry(key, response)
	if err != nil {
		return nil, err
	}
	item := &Item{Entry: *entry, Value: response.Body}
	if response.StatusCode == http.StatusPartialContent && int64(len(item.Value)) < item.Size {
		if options.Offset == 0 && options.Length == 0 {
			return nil, errors.New("status is 206, but no range was requested")
		}
		return item, nil
	}
	if actual := body.Sum(item.Value).String(); actual != item.Hash {
		return nil, fmt.Errorf("%w: hash is %s, expected %s", ErrCorruptValue, actual, item.Hash)
	}
	// A server may answer a range request with the whole value.
	item.Value = item.Value[min(options.Offset, int64(len(item.Value))):]
	if options.Length > 0 {
		item.Value = item.Value[:min(options.Length, int64(len(item.Value)))]
	}
	return item, nil
}

// Head describes the current version of key without reading its value, or returns ErrNotFound.
func (c *Client) Head(ctx context.Context, key string) (*Entry, error) {
	target, err := buildKeyTarget(key)
	if err != nil {
		return nil, err
	}
	var entry *Entry
	err = c.send(ctx, &transport.Request{Method: http.MethodHead, Target: target, Decode: func(response *transport.Response) (err error) {
		entry, err = parseEntry(key, response)
		return err
	}})
	return entry, err
}

func parseEntry(key string, response *transport.Response) (*Entry, error) {
	header := response.Header
	entry := &Entry{Key: key, Hash: header.Get("X-Content-Hash"), ContentType: header.Get("Content-Type")}
	var err error
	if entry.Version, err = strconv.ParseUint(strings.Trim(header.Get("ETag"), `W/"`), 10, 64); err != nil {
		return nil, fmt.Errorf("parse ETag: %w", err)
	}
	if entry.Size, err = strconv.ParseInt(header.Get("X-Content-Size"), 10, 64); err != nil {
		return nil, fmt.Errorf("parse X-Content-Size: %w", err)
	}
	if expiry := header.Get("X-Expires-At"); expiry != "" {
		if entry.ExpiresAt, err = strconv.ParseInt(expiry, 10, 64); err != nil {
			return nil, fmt.Errorf("parse X-Expires-At: %w", err)
		}
	}
	if metadata := header.Get("X-Metadata"); metadata != "" {
		entry.Metadata = json.RawMessage(metadata)
	}
	return entry, nil
}

func formatETag(version uint64) string { return `"` + strconv.FormatUint(version, 10) + `"` }
