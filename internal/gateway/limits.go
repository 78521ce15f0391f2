package gateway

import (
	"encoding/json"
	"net/http"
	"time"
	"unicode/utf8"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/encoding/attribute"
	"github.com/corvane/certkv/internal/gateway/apierror"
)

// Limits of the tenant API.
const (
	MaxKeySize            = 1024
	MaxMetadataSize       = attribute.MaxMetadataBytes
	MaxContentTypeSize    = attribute.MaxContentTypeBytes
	MaxIdempotencyKeySize = 256
	MaxListLimit          = 1000
	// MaxExpirySeconds bounds both forms of expiry: it is the end of the year 9999.
	MaxExpirySeconds = 253402300799

	// answerTimeout leaves room for minLeaderCallTimeout and for sending the response within 10 s.
	answerTimeout = 9 * time.Second
)

// ValidateKey checks the length and encoding of a tenant's key.
func ValidateKey(key []byte) error {
	if len(key) == 0 {
		return apierror.Invalidf("key_empty", "key is 0 bytes; expected 1 to %d", MaxKeySize)
	}
	return validateKeyText("key", key)
}

func validateKeyText(parameter string, text []byte) error {
	if len(text) > MaxKeySize {
		return apierror.Invalidf(parameter+"_too_long", "%s is %d bytes; the limit is %d", parameter, len(text), MaxKeySize)
	}
	if !utf8.Valid(text) {
		return apierror.Invalidf(parameter+"_invalid", "%s %q is not valid UTF-8", parameter, text)
	}
	return nil
}

// ValidateValueSize checks the length of a value.
func ValidateValueSize(size int) error {
	if size > body.MaxSize {
		return apierror.Errorf(http.StatusRequestEntityTooLarge, "value_too_large", "value is %d bytes; the limit is %d", size, body.MaxSize)
	}
	return nil
}

// Validate checks the attributes against the limits.
func (a *Attributes) Validate() error {
	switch {
	case len(a.ContentType) > MaxContentTypeSize:
		return apierror.Invalidf("content_type_too_long", "Content-Type is %d bytes; the limit is %d", len(a.ContentType), MaxContentTypeSize)
	case !attribute.IsHeaderText(a.ContentType):
		return apierror.Invalidf("content_type_invalid", "Content-Type %q is not a valid header value", a.ContentType)
	case len(a.Metadata) > MaxMetadataSize:
		return apierror.Invalidf("metadata_too_long", "metadata (X-Metadata) is %d bytes; the limit is %d", len(a.Metadata), MaxMetadataSize)
	case len(a.Metadata) > 0 && (!utf8.Valid(a.Metadata) || !json.Valid(a.Metadata)):
		return apierror.Invalidf("metadata_invalid", "metadata (X-Metadata) %q is not UTF-8 JSON", a.Metadata)
	case a.TTLSeconds != 0 && a.ExpiresAt != 0:
		return apierror.Invalidf("expiry_conflict", "ttl is %d and expires_at is %d; expected only one of them", a.TTLSeconds, a.ExpiresAt)
	case a.TTLSeconds < 0 || a.TTLSeconds > MaxExpirySeconds:
		return apierror.Invalidf("ttl_invalid", "ttl is %d; expected 1 to %d seconds", a.TTLSeconds, MaxExpirySeconds)
	case a.ExpiresAt < 0 || a.ExpiresAt > MaxExpirySeconds:
		return apierror.Invalidf("expires_at_invalid", "expires_at is %d; expected Unix seconds in the future, at most %d", a.ExpiresAt, MaxExpirySeconds)
	}
	return nil
}

func newPastExpiryError(expiresAt int64) error {
	return apierror.Invalidf("expires_at_invalid", "expires_at is %d; expected Unix seconds in the future", expiresAt)
}
