package gateway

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

// newUnavailableError promises that the request did not and will not take effect.
func newUnavailableError(format string, arguments ...any) error {
	return Errorf(http.StatusServiceUnavailable, "unavailable", format, arguments...)
}

func newWriteFailure(mayHaveApplied bool, cause error) error {
	if mayHaveApplied {
		return Errorf(http.StatusGatewayTimeout, "outcome_unknown", "the request may or may not have taken effect: %v", cause)
	}
	return newUnavailableError("the request did not take effect: %v", cause)
}

func newPastExpiryError(expiresAt int64) error {
	return Invalidf("expires_at_invalid", "expires_at is %d; expected Unix seconds in the future", expiresAt)
}

// Classify returns the *Error in err's chain. Any other error is from a request without effect.
func Classify(err error) *Error {
	if classified, ok := errors.AsType[*Error](err); ok {
		return classified
	}
	return &Error{http.StatusServiceUnavailable, "unavailable", err.Error()}
}
