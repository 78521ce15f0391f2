package client

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/corvane/certkv/internal/encoding/atomicjson"
	"github.com/corvane/certkv/internal/transport"
)

// The limits of an AtomicWrite. A key that is both checked and written counts once.
const (
	MaxAtomicKeyCount   = atomicjson.MaxKeyCount
	MaxAtomicValueBytes = atomicjson.MaxValueBytes
)

// Check requires that Key has Version, or is absent if that is 0.
type Check = atomicjson.Check

// AtomicPut is one put of an AtomicWrite. The attributes mean the same as in PutOptions.
type AtomicPut struct {
	Key         string
	Value       []byte
	ContentType string
	Metadata    json.RawMessage
	TTL         time.Duration
}

// AtomicWrite names a key at most once in Checks, and at most once in Puts and Deletes together.
type AtomicWrite struct {
	Checks  []Check
	Puts    []AtomicPut
	Deletes []string
}

// AtomicOptions modify an atomic write. The fields mean the same as in PutOptions.
type AtomicOptions struct {
	IdempotencyKey string
	RetryToken     string
	OnRetryToken   func(token string) error
}

// CheckError is the form of ErrPreconditionFailed that WriteAtomically returns. Retrieve it with errors.As.
type CheckError struct {
	FailedChecks []Check
	cause        error
}

func (e *CheckError) Error() string { return e.cause.Error() }

// Unwrap returns the gateway's error.
func (e *CheckError) Unwrap() error { return e.cause }

// WriteAtomically applies all puts and deletes if all checks hold, and otherwise none. Every put gets the returned
// version. It fails with ErrConflict unless the tenant has atomic writes. options may be nil.
func (c *Client) WriteAtomically(ctx context.Context, write AtomicWrite, options *AtomicOptions) (*WriteResult, error) {
	options = cmp.Or(options, &AtomicOptions{})
	content, encodeErr := write.encodeBody()
	header, err := (&PutOptions{IdempotencyKey: options.IdempotencyKey, ContentType: "application/json"}).buildHeader()
	if err := cmp.Or(encodeErr, err); err != nil {
		return nil, err
	}
	result, err := sendForJSON[WriteResult](ctx, c, &transport.Request{
		Method: http.MethodPost, Target: atomicjson.Path, Header: header, Body: content,
		RetryToken: options.RetryToken, OnRetryToken: options.OnRetryToken,
	})
	var failure atomicjson.Failure
	if response := transport.FindResponse(err); errors.Is(err, ErrPreconditionFailed) && response != nil && json.Unmarshal(response.Body, &failure) == nil {
		return nil, &CheckError{failure.FailedChecks, err}
	}
	return result, err
}

func (w *AtomicWrite) encodeBody() ([]byte, error) {
	request, valueBytes := atomicjson.Request{Checks: w.Checks, Deletes: w.Deletes}, 0
	for _, put := range w.Puts {
		// A gateway refuses a large body before its upload ends, which would leave the outcome unknown.
		if valueBytes += len(put.Value); valueBytes > MaxAtomicValueBytes {
			return nil, fmt.Errorf("%w: the values exceed %d bytes together", ErrInvalid, MaxAtomicValueBytes)
		}
		encoded := atomicjson.Put{Key: put.Key, Value: new(base64.StdEncoding.EncodeToString(put.Value)), IsBase64: true, ContentType: put.ContentType}
		if len(put.Metadata) > 0 {
			encoded.Metadata = []byte(put.Metadata)
		}
		if put.TTL < 0 {
			return nil, fmt.Errorf("%w: ttl of key %q is %s; expected a positive duration", ErrInvalid, put.Key, put.TTL)
		} else if put.TTL > 0 {
			encoded.TTLSeconds = new(int64((put.TTL-1)/time.Second) + 1)
		}
		request.Puts = append(request.Puts, encoded)
	}
	content, err := request.Encode()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return content, nil
}
