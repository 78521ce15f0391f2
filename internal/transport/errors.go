package transport

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"
)

// Package client documents these errors.
var (
	ErrInvalid            = errors.New("invalid request")
	ErrUnauthorized       = errors.New("token not accepted")
	ErrForbidden          = errors.New("not permitted")
	ErrNotFound           = errors.New("not found")
	ErrConflict           = errors.New("conflict")
	ErrPreconditionFailed = errors.New("precondition failed")
	ErrCursorExpired      = errors.New("cursor expired")
	ErrHistoryUnavailable = errors.New("history unavailable")
	ErrRateLimited        = errors.New("rate limited")
	ErrUnavailable        = errors.New("unavailable")
	ErrOutcomeUnknown     = errors.New("outcome unknown")
)

// Error is a gateway's error response.
type Error struct {
	StatusCode int
	// Code is the machine-readable cause, such as key_too_long. It is empty if the response is not from a gateway.
	Code       string
	Message    string
	RequestID  string
	RetryAfter time.Duration

	nextDeadline string // replaces a deadline that was refused
	isStored     bool
	response     *Response
}

// FindResponse returns the gateway's error response in err's chain, or nil. A proxy's response is not among them.
func FindResponse(err error) *Response {
	if refusal, isRefusal := errors.AsType[*Error](err); isRefusal && refusal.Code != "" {
		return refusal.response
	}
	return nil
}

// isStoredResult reports whether err is the result of all attempts of a write.
func isStoredResult(err error) bool {
	refusal, isRefusal := errors.AsType[*Error](err)
	return isRefusal && refusal.isStored || errors.Is(err, ErrPreconditionFailed)
}

func (e *Error) Error() string {
	if e.Code == "" {
		return fmt.Sprintf("%s (status %d)", e.Message, e.StatusCode)
	}
	return fmt.Sprintf("%s (status %d, %s)", e.Message, e.StatusCode, e.Code)
}

// Unwrap returns the sentinel error of the status code.
func (e *Error) Unwrap() error {
	switch e.StatusCode {
	case http.StatusUnauthorized:
		return ErrUnauthorized
	case http.StatusForbidden:
		return ErrForbidden
	case http.StatusNotFound:
		if e.Code == "" {
			return ErrInvalid // A 404 from a proxy says nothing about the key.
		}
		return ErrNotFound
	case http.StatusConflict:
		if e.nextDeadline != "" {
			return ErrUnavailable
		}
		return ErrConflict
	case http.StatusGone:
		switch e.Code {
		case "cursor_expired":
			return ErrCursorExpired
		case "history_unavailable":
			return ErrHistoryUnavailable
		}
	case http.StatusPreconditionFailed:
		return ErrPreconditionFailed
	case http.StatusTooManyRequests:
		return ErrRateLimited
	}
	if e.StatusCode >= http.StatusInternalServerError {
		return ErrUnavailable
	}
	return ErrInvalid
}

func parseError(response *Response) *Error {
	var document struct {
		Error struct{ Message string }
	}
	if json.Unmarshal(response.Body, &document) != nil || document.Error.Message == "" {
		document.Error.Message = http.StatusText(response.StatusCode)
	}
	seconds, _ := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 16)
	result := &Error{
		StatusCode: response.StatusCode, Code: response.Header.Get("X-Certkv-Error"), Message: document.Error.Message,
		RequestID: response.Header.Get("X-Request-Id"), RetryAfter: time.Duration(seconds) * time.Second,
		isStored: response.Header.Get("X-Result-Stored") != "", response: response,
	}
	if result.Code == codeDeadlineRequired || result.Code == codeDeadlineExpired {
		result.nextDeadline = response.Header.Get(deadlineHeader)
	}
	return result
}
