package writepath

import (
	"bytes"
	"encoding/json"
	"unicode/utf8"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/encoding/attribute"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/limits"
)

// Attributes are stored with a value. A put replaces all of them.
type Attributes struct {
	ContentType string
	Metadata    []byte // JSON, or empty
	// At most one of these is not 0.
	TTLSeconds int64
	ExpiresAt  int64 // Unix seconds
}

func (a *Attributes) fillPut(put *wire.Put, hash []byte, size int) {
	put.Body.Hash, put.Body.Size, put.ContentType, put.Metadata = hash, uint32(size), a.ContentType, bytes.Clone(a.Metadata)
	put.TtlMs, put.ExpiresAtMs = a.TTLSeconds*1000, a.ExpiresAt*1000
}

// removeNullMetadata reports whether the metadata was null, which means none. It follows identifyWrite, so that
// the fingerprint equals that of release 77eb4b2.
func removeNullMetadata(put *wire.Put) bool {
	isNull := string(put.Metadata) == "null"
	if isNull {
		put.Metadata = nil
	}
	return isNull
}

// Validate checks the attributes against the limits.
func (a *Attributes) Validate() error {
	switch {
	case len(a.ContentType) > limits.MaxContentTypeSize:
		return apierror.Invalidf("content_type_too_long", "Content-Type is %d bytes; the limit is %d", len(a.ContentType), limits.MaxContentTypeSize)
	case !attribute.IsHeaderText(a.ContentType):
		return apierror.Invalidf("content_type_invalid", "Content-Type %q is not a valid header value", a.ContentType)
	case len(a.Metadata) > limits.MaxMetadataSize:
		return apierror.Invalidf("metadata_too_long", "metadata (X-Metadata) is %d bytes; the limit is %d", len(a.Metadata), limits.MaxMetadataSize)
	case len(a.Metadata) > 0 && (!utf8.Valid(a.Metadata) || !json.Valid(a.Metadata)):
		return apierror.Invalidf("metadata_invalid", "metadata (X-Metadata) %q is not UTF-8 JSON", a.Metadata)
	case a.TTLSeconds != 0 && a.ExpiresAt != 0:
		return apierror.Invalidf("expiry_conflict", "ttl is %d and expires_at is %d; expected only one of them", a.TTLSeconds, a.ExpiresAt)
	case a.TTLSeconds < 0 || a.TTLSeconds > limits.MaxExpirySeconds:
		return apierror.Invalidf("ttl_invalid", "ttl is %d; expected 1 to %d seconds", a.TTLSeconds, limits.MaxExpirySeconds)
	case a.ExpiresAt < 0 || a.ExpiresAt > limits.MaxExpirySeconds:
		return apierror.Invalidf("expires_at_invalid", "expires_at is %d; expected Unix seconds in the future, at most %d", a.ExpiresAt, limits.MaxExpirySeconds)
	}
	return nil
}

func newPastExpiryError(expiresAt int64) error {
	return apierror.Invalidf("expires_at_invalid", "expires_at is %d; expected Unix seconds in the future", expiresAt)
}

// Options apply to puts and deletes.
type Options struct {
	Condition      *wire.Condition
	IdempotencyKey []byte
	// Deadline is a result of IssueDeadline, "none" to get ErrDeadlineRequired, or empty.
	Deadline []byte
	// With an IdempotencyKey, Attempt only extends the retention of the result.
	Attempt ClientAttempt
}

// ClientAttempt is what a client says about its earlier attempts of a write.
type ClientAttempt int

// The values of ClientAttempt.
const (
	AttemptUnmarked ClientAttempt = iota
	AttemptFirst
	AttemptRetry
	// AttemptRetryAfterAnswer is a retry whose first attempt this gateway has answered.
	AttemptRetryAfterAnswer
)
