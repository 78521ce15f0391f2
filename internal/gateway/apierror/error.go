// Package apierror defines the failures that a gateway reports to its clients.
package apierror

import (
	"errors"
	"fmt"
)

// Kind is what a failure means to its client. Each front end maps it to a status of its protocol.
type Kind string

// The kinds of failures. Only after KindOutcomeUnknown may the request have taken effect.
const (
	KindInvalid           Kind = "invalid"
	KindUnauthenticated   Kind = "unauthenticated"
	KindForbidden         Kind = "forbidden"
	KindNotFound          Kind = "not found"
	KindMethodUnsupported Kind = "method unsupported"
	KindConflict          Kind = "conflict"
	KindGone              Kind = "gone"
	KindConditionFailed   Kind = "condition failed"
	KindTooLarge          Kind = "too large"
	KindRangeEmpty        Kind = "range empty"
	KindNotBatchable      Kind = "not batchable"
	KindKeyReused         Kind = "idempotency key reused"
	KindRateLimited       Kind = "rate limited"
	KindUnavailable       Kind = "unavailable"
	KindOutcomeUnknown    Kind = "outcome unknown"
)

// Error is a failure in the form that a tenant sees.
type Error struct {
	Kind    Kind   `json:"-"`
	Code    string `json:"code"`
	Message string `json:"message"`
}

func (e *Error) Error() string { return e.Message }

// Errorf returns an *Error with a formatted message.
func Errorf(kind Kind, code, format string, arguments ...any) error {
	return &Error{kind, code, fmt.Sprintf(format, arguments...)}
}

// Invalidf returns the *Error of a malformed request.
func Invalidf(code, format string, arguments ...any) error {
	return Errorf(KindInvalid, code, format, arguments...)
}

// ErrNotFound reports that a key is absent, as a linearizable fact.
var ErrNotFound = &Error{KindNotFound, "key_not_found", "the key does not exist"}

// ErrResultStored accompanies the KindNotFound or KindConflict of a write if every attempt with its idempotency key gets that result.
var ErrResultStored = errors.New("the index has stored this result")

// Unavailablef promises that the request did not and will not take effect.
func Unavailablef(format string, arguments ...any) error {
	return Errorf(KindUnavailable, "unavailable", format, arguments...)
}

// NewWriteFailure describes a write whose time is used up.
func NewWriteFailure(mayHaveApplied bool, cause error) error {
	if mayHaveApplied {
		return Errorf(KindOutcomeUnknown, "outcome_unknown", "the request may or may not have taken effect: %v", cause)
	}
	return Unavailablef("the request did not take effect: %v", cause)
}

// Classify returns the *Error in err's chain. Any other error is from a request without effect.
func Classify(err error) *Error {
	if classified, ok := errors.AsType[*Error](err); ok {
		return classified
	}
	return &Error{KindUnavailable, "unavailable", err.Error()}
}
