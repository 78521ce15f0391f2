package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"net/textproto"
	"strconv"
	"time"
	"unicode/utf8"

	"golang.org/x/net/http/httpguts"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/encoding/attribute"
	"github.com/corvane/certkv/internal/transport"
)

// PutOptions modify a put. A put replaces the content type, metadata and expiry along with the value.
type PutOptions struct {
	ContentType string
	// Metadata is JSON of up to MaxMetadataBytes.
	Metadata json.RawMessage
	// TTL is rounded up to whole seconds. At most one of TTL and ExpiresAt may be set.
	TTL time.Duration
	// ExpiresAt is in Unix seconds.
	ExpiresAt int64
	// IfVersion, unless nil, makes the put fail with ErrPreconditionFailed unless the key has this version.
	// No key has version 0.
	IfVersion *uint64
	// IfAbsent makes the put fail with ErrPreconditionFailed if the key exists.
	IfAbsent bool
	// IdempotencyKey replaces the random one. The put takes effect once if this Client repeats it within 60 s of
	// ErrOutcomeUnknown, or any client within 60 s of its start.
	IdempotencyKey string
	// RetryToken, from the last OutcomeUnknownError of the same put, repeats that put in any process and at any time
	// without a second effect. It replaces IdempotencyKey.
	RetryToken string
	// OnRetryToken receives the token before an attempt can take effect, and again if it changes, for a program that
	// must repeat the put after a crash. An error ends the call.
	OnRetryToken func(token string) error
}

// DeleteOptions modify a delete. The fields mean the same as in PutOptions.
type DeleteOptions struct {
	IfVersion      *uint64
	IdempotencyKey string
	RetryToken     string
}

// Put stores value under key. When it returns nil, the value is durable in at least two failure domains.
// options may be nil.
func (c *Client) Put(ctx context.Context, key string, value []byte, options *PutOptions) (*Entry, error) {
	if options == nil {
		options = &PutOptions{}
	}
	if len(value) > MaxValueBytes {
		return nil, fmt.Errorf("%w: value is %d bytes; the limit is %d", ErrInvalid, len(value), MaxValueBytes)
	}
	target, err := buildKeyTarget(key)
	if err != nil {
		return nil, err
	}
	query, err := options.buildExpiryQuery()
	if err != nil {
		return nil, err
	}
	header, err := options.buildHeader()
	if err != nil {
		return nil, err
	}
	header.Set("X-Content-Hash", body.Sum(value).String())
	entry := &Entry{Key: key, ContentType: options.ContentType, Metadata: options.Metadata}
	err = c.send(ctx, &transport.Request{
		Method: http.MethodPut, Target: target + query, Header: header, Body: value,
		RetryToken: options.RetryToken, OnRetryToken: options.OnRetryToken,
		Decode: func(response *transport.Response) error { return json.Unmarshal(response.Body, entry) },
	})
	if err != nil {
		return nil, err
	}
	return entry, nil
}

// Delete removes key. It succeeds if the key is absent. options may be nil.
func (c *Client) Delete(ctx context.Context, key string, options *DeleteOptions) error {
	if options == nil {
		options = &DeleteOptions{}
	}
	target, err := buildKeyTarget(key)
	if err != nil {
		return err
	}
	header, err := (&PutOptions{IfVersion: options.IfVersion, IdempotencyKey: options.IdempotencyKey}).buildHeader()
	if err != nil {
		return err
	}
	return c.send(ctx, &transport.Request{Method: http.MethodDelete, Target: target, Header: header, RetryToken: options.RetryToken})
}

func (o *PutOptions) buildExpiryQuery() (string, error) {
	switch {
	case o.TTL < 0:
		return "", fmt.Errorf("%w: ttl is %s; expected a positive duration", ErrInvalid, o.TTL)
	case o.TTL > 0 && o.ExpiresAt != 0:
		return "", fmt.Errorf("%w: ttl is %s and expires_at is %d; expected only one of them", ErrInvalid, o.TTL, o.ExpiresAt)
	case o.TTL > 0:
		return "&ttl=" + strconv.FormatInt(int64((o.TTL-1)/time.Second)+1, 10), nil
	case o.ExpiresAt != 0:
		return "&expires_at=" + strconv.FormatInt(o.ExpiresAt, 10), nil
	}
	return "", nil
}

func (o *PutOptions) buildHeader() (transport.Header, error) {
	if !attribute.IsHeaderText(o.ContentType) || !httpguts.ValidHeaderFieldValue(o.IdempotencyKey) {
		return nil, fmt.Errorf("%w: content type %q or idempotency key %q has a control character or is not UTF-8", ErrInvalid, o.ContentType, o.IdempotencyKey)
	}
	if o.IdempotencyKey != "" && textproto.TrimString(o.IdempotencyKey) == "" { // It would arrive as no key.
		return nil, fmt.Errorf("%w: idempotency key %q is blank", ErrInvalid, o.IdempotencyKey)
	}
	header := transport.Header{{Name: "Idempotency-Key", Value: cmp.Or(o.IdempotencyKey, attribute.SingleCallKeyPrefix+rand.Text())}}
	if o.ContentType != "" {
		header.Set("Content-Type", o.ContentType)
	}
	if o.IfVersion != nil {
		header.Set("If-Match", formatETag(*o.IfVersion))
	}
	if o.IfAbsent {
		header.Set("If-None-Match", "*")
	}
	if len(o.Metadata) > 0 {
		metadata, err := EncodeMetadata(o.Metadata)
		if err != nil {
			return nil, err
		}
		header.Set("X-Metadata", metadata)
	}
	return header, nil
}

// EncodeMetadata returns metadata as Put sends it, or ErrInvalid if it is not JSON or is too long.
// The gateway returns non-ASCII characters as \u escapes, which can take metadata past the limit;
// they are then turned back into UTF-8, so that whatever Get returned can be put again.
func EncodeMetadata(metadata json.RawMessage) (string, error) {
	var compact bytes.Buffer
	if err := json.Compact(&compact, metadata); err != nil || !utf8.Valid(metadata) {
		return "", fmt.Errorf("%w: metadata %.80q is not UTF-8 JSON", ErrInvalid, metadata)
	}
	encoded := attribute.EncodeMetadata(compact.String())
	if storedBytes := len(attribute.DecodeMetadata([]byte(encoded))); storedBytes > MaxMetadataBytes {
		return "", fmt.Errorf("%w: metadata is %d bytes; the limit is %d", ErrInvalid, storedBytes, MaxMetadataBytes)
	}
	return encoded, nil
}
