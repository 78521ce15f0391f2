// Package client is the Go client of certkv's tenant API.
//
// It spreads requests over gateways, fails over between them, gives every write an idempotency key and a deadline so
// that it takes effect once, and checks every whole value against its hash.
package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"
	"unicode/utf8"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/corvane/certkv/internal/transport"
)

// Limits of the API.
const (
	MaxKeyBytes      = 1024
	MaxValueBytes    = 25 << 20
	MaxMetadataBytes = 1024
	MaxListLimit     = 1000
)

// Errors to test for with errors.Is. A write that fails with any error but ErrOutcomeUnknown did not take effect.
var (
	// ErrInvalid means that the request is malformed or exceeds a limit.
	ErrInvalid = transport.ErrInvalid
	// ErrUnauthorized means that the token is unknown, revoked or expired.
	ErrUnauthorized = transport.ErrUnauthorized
	// ErrForbidden means that the token does not permit the request, or the tenant's quota is exhausted.
	ErrForbidden = transport.ErrForbidden
	// ErrNotFound means that the key is absent.
	ErrNotFound = transport.ErrNotFound
	// ErrConflict means that a request contradicts the state of the key, the tenant or the cluster.
	ErrConflict = transport.ErrConflict
	// ErrPreconditionFailed means that a write's condition did not hold.
	ErrPreconditionFailed = transport.ErrPreconditionFailed
	// ErrCursorExpired means that the changes after a cursor are no longer known. Take a new one, and list the keys again.
	ErrCursorExpired = transport.ErrCursorExpired
	// ErrHistoryUnavailable means that the tenant's history does not cover the requested time.
	ErrHistoryUnavailable = transport.ErrHistoryUnavailable
	// ErrRateLimited means that the tenant was still over its request rate at the last attempt.
	ErrRateLimited = transport.ErrRateLimited
	// ErrUnavailable means that no gateway served the request within the retry timeout.
	ErrUnavailable = transport.ErrUnavailable
	// ErrOutcomeUnknown means that a write may have taken effect, or may still do so.
	ErrOutcomeUnknown = transport.ErrOutcomeUnknown
	// ErrNotModified means that the key still has the version in GetOptions.IfNotVersion.
	ErrNotModified = errors.New("not modified")
	// ErrCorruptValue means that the bytes received in the last attempt did not match their hash.
	ErrCorruptValue = errors.New("value does not match its hash")
)

// Config says how to reach a cluster. Only Endpoints and Token are required.
type Config = transport.Config

// Error is a gateway's error response. Retrieve it with errors.As.
type Error = transport.Error

// OutcomeUnknownError is the form of ErrOutcomeUnknown that has the write's retry token. Retrieve it with errors.As.
type OutcomeUnknownError = transport.OutcomeUnknownError

// Entry describes one version of a key.
type Entry struct {
	Key string `json:"key"`
	// Version increases with each write of the key. It is never 0.
	Version uint64 `json:"version,string"`
	// Hash is the BLAKE3-256 of the whole value, in hexadecimal.
	Hash string `json:"hash"`
	// Size is the length of the whole value in bytes.
	Size int64 `json:"size"`
	// ExpiresAt is in Unix seconds, or 0 if the key does not expire.
	ExpiresAt   int64           `json:"expires_at,omitempty"`
	Metadata    json.RawMessage `json:"metadata,omitempty"`
	ContentType string          `json:"content_type,omitempty"`
	// Value is nil unless the entry is from a list with ListOptions.HasValues, and Size is at most 32 KiB.
	Value []byte `json:"value,omitzero"`
}

// GetExpiryTime returns ExpiresAt as a time, which is zero if the key does not expire.
func (e *Entry) GetExpiryTime() time.Time {
	if e.ExpiresAt == 0 {
		return time.Time{}
	}
	return time.Unix(e.ExpiresAt, 0)
}

// Usage is what a tenant stores, and its limits. A limit of 0 means none.
type Usage struct {
	KeyCount          uint64 `json:"key_count"`
	ValueBytes        uint64 `json:"value_bytes"`
	HistoryBytes      uint64 `json:"history_bytes"`
	QuotaBytes        uint64 `json:"quota_bytes"`
	RequestsPerSecond uint32 `json:"requests_per_second"`
	// Requests has the billed totals since the tenant's creation. Only GetUsageWithRequests sets it.
	Requests *RequestCounts `json:"requests,omitempty"`
	// ByteHours is the sum of ValueBytes and HistoryBytes over time. Only GetUsageWithRequests sets it.
	ByteHours uint64 `json:"byte_hours,omitempty"`
}

// RequestCounts counts a tenant's requests, and the bytes of their bodies and of their responses' bodies.
type RequestCounts struct {
	ReadCount     uint64 `json:"read_count"`
	WriteCount    uint64 `json:"write_count"`
	ListCount     uint64 `json:"list_count"`
	ReceivedBytes uint64 `json:"received_bytes"`
	SentBytes     uint64 `json:"sent_bytes"`
	// ReadKeyCount and WrittenKeyCount are ReadCount and WriteCount with a bulk request counted once for each key.
	ReadKeyCount    uint64 `json:"read_key_count"`
	WrittenKeyCount uint64 `json:"written_key_count"`
}

// Client acts for the tenant of one token. It is safe for concurrent use and keeps connections open, so share one.
type Client struct {
	transport *transport.Transport
	tenantID  string
}

// New checks config and returns a client. It opens no connection.
func New(config Config) (*Client, error) {
	sender, err := transport.New(config)
	if err != nil {
		return nil, err
	}
	return &Client{transport: sender}, nil
}

// ForTenant returns a client that acts for the tenant with the given id, and shares the connections of c, whose
// token must be an edge token or an admin token.
func (c *Client) ForTenant(tenantID string) *Client {
	return &Client{transport: c.transport.Fork(), tenantID: tenantID}
}

// Close closes idle connections.
func (c *Client) Close() { c.transport.Close() }

// GetUsage returns the tenant's usage and limits.
func (c *Client) GetUsage(ctx context.Context) (*Usage, error) {
	return getJSON[Usage](ctx, c, "/v1/usage")
}

// GetUsageWithRequests is GetUsage with Usage.Requests and Usage.ByteHours. It also needs the root group.
func (c *Client) GetUsageWithRequests(ctx context.Context) (*Usage, error) {
	usage, err := getJSON[Usage](ctx, c, "/v1/usage?requests=true")
	if err == nil && usage.Requests == nil {
		return nil, errors.New("the gateway ignored requests=true; finish the cluster's upgrade")
	}
	return usage, err
}

func (c *Client) send(ctx context.Context, request *transport.Request) error {
	request.IsIdempotent, request.UsesDeadlines, request.MaxResponseBytes = true, true, MaxValueBytes
	if c.tenantID != "" {
		request.Header.Set("X-Tenant-Id", c.tenantID)
	}
	return c.transport.Send(ctx, request)
}

func getJSON[Result any](ctx context.Context, c *Client, target string) (*Result, error) {
	return sendForJSON[Result](ctx, c, &transport.Request{Method: http.MethodGet, Target: target})
}

func sendForJSON[Result any](ctx context.Context, c *Client, request *transport.Request) (*Result, error) {
	var result *Result
	request.Decode = func(response *transport.Response) (err error) {
		result, err = decodeJSON[Result](response)
		return err
	}
	if err := c.send(ctx, request); err != nil {
		return nil, err
	}
	return result, nil
}

// decodeJSON takes less than half the time of encoding/json for a list page. Metadata may be any JSON that a tenant stored.
func decodeJSON[Result any](response *transport.Response) (*Result, error) {
	result := new(Result)
	return result, jsonv2.Unmarshal(response.Body, result, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
}

// ValidateKey returns ErrInvalid unless key is 1 to MaxKeyBytes bytes of UTF-8.
func ValidateKey(key string) error {
	if key == "" || len(key) > MaxKeyBytes {
		return fmt.Errorf("%w: key is %d bytes; expected 1 to %d", ErrInvalid, len(key), MaxKeyBytes)
	}
	if !utf8.ValidString(key) {
		return fmt.Errorf("%w: key %q is not UTF-8", ErrInvalid, key)
	}
	return nil
}

// buildKeyTarget puts the key in the query, where no proxy rewrites ".." or "//".
func buildKeyTarget(key string) (string, error) {
	return "/v1/key?key=" + escapeQuery(key), ValidateKey(key)
}

func escapeQuery(text string) string { return strings.ReplaceAll(url.QueryEscape(text), "+", "%20") }
