// Package limits has the sizes and times that bound a tenant's request in every API.
package limits

import (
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
	MaxWaitSeconds        = 300
	// MaxExpirySeconds bounds both forms of expiry: it is the end of the year 9999.
	MaxExpirySeconds = 253402300799

	// AnswerTimeout leaves room for a last call to an index leader and for sending the response within 10 s.
	AnswerTimeout = 9 * time.Second
)

// ValidateKey checks the length and encoding of a tenant's key.
func ValidateKey(key []byte) error {
	if len(key) == 0 {
		return apierror.Invalidf("key_empty", "key is 0 bytes; expected 1 to %d", MaxKeySize)
	}
	return ValidateKeyText("key", key)
}

// ValidateKeyText checks a parameter that is compared with keys. It may be empty.
func ValidateKeyText(parameter string, text []byte) error {
	if len(text) > MaxKeySize {
		return apierror.Invalidf(parameter+"_too_long", "%s is %d bytes; the limit is %d", parameter, len(text), MaxKeySize)
	}
	if !utf8.Valid(text) {
		return apierror.Invalidf(parameter+"_invalid", "%s %q is not valid UTF-8", parameter, text)
	}
	return nil
}

// ValidateListLimit checks the size of a page.
func ValidateListLimit(limit int) error {
	if limit < 1 || limit > MaxListLimit {
		return apierror.Invalidf("limit_invalid", "limit is %d; expected 1 to %d", limit, MaxListLimit)
	}
	return nil
}

// ValidateValueSize checks the length of a value.
func ValidateValueSize(size int) error {
	if size > body.MaxSize {
		return apierror.Errorf(apierror.KindTooLarge, "value_too_large", "value is %d bytes; the limit is %d", size, body.MaxSize)
	}
	return nil
}

// ConvertExpiry returns an expiry time in Unix seconds, rounded up so that the key is absent from then on.
// A TTL can end after MaxExpirySeconds, but a restore or an import must be able to put the result again.
func ConvertExpiry(expiresAtMs int64) int64 { return min((expiresAtMs+999)/1000, MaxExpirySeconds) }

const (
	uploadBaseTimeout       = 10 * time.Second
	minUploadBytesPerSecond = 16 << 10
)

// GetUploadTimeout returns the time for byteCount bytes of a value that has an Idempotency-Key.
func GetUploadTimeout(byteCount int) time.Duration {
	return uploadBaseTimeout + time.Duration(byteCount)*time.Second/minUploadBytesPerSecond
}
