// Package apierror defines the failures that a gateway reports to its clients.
package apierror

import (
	"errors"
	"fmt"
	"net/http"
)

// Error is a failure in the form that a tenant sees.
type Error struct {
	Status  int    `json:"-"` // the HTTP status
	Code    string `json:"code"`
	Message string `json:"message"`
}

func (e *Error) Error() string { return e.Message }

// Errorf returns an *Error with a formatted message.
func Errorf(status int, code, format string, arguments ...any) error {
	return &Error{status, code, fmt.Sprintf(format, arguments...)}
}

// Invalidf returns the *Error of a malformed request.
func Invalidf(code, format string, arguments ...any) error {
	return Errorf(http.StatusBadRequest, code, format, arguments...)
}

// ErrNotFound reports that a key is absent, as a linearizable fact.
var ErrNotFound = &Error{http.StatusNotFound, "key_not_found", "the key does not exist"}

// ErrResultStored accompanies the 404 of a write if every attempt with its idempotency key gets that result.
var ErrResultStored = errors.New("the index has stored this result")

// Unavailablef promises that the request did not and will not take effect.
func Unavailablef(format string, arguments ...any) error {
	return Errorf(http.StatusServiceUnavailable, "unavailable", format, arguments...)
}

// NewWriteFailure describes a write whose time is used up.
func NewWriteFailure(mayHaveApplied bool, cause error) error {
	if mayHaveApplied {
		return Errorf(http.StatusGatewayTimeout, "outcome_unknown", "the request may or may not have taken effect: %v", cause)
	}
	return Unavailablef("the request did not take effect: %v", cause)
}

// Classify returns the *Error in err's chain. Any other error is from a request without effect.
func Classify(err error) *Error {
	if classified, ok := errors.AsType[*Error](err); ok {
		return classified
	}
	return &Error{http.StatusServiceUnavailable, "unavailable", err.Error()}
}
