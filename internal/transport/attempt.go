package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"time"
)

type attemptResult struct {
	err            error
	isRetryable    bool
	mayHaveApplied bool
	// isGatewayFault means that another gateway may do better at once.
	isGatewayFault bool
	// isOverload means that the gateway had no time for the request.
	isOverload bool
	retryAfter time.Duration
}

func (t *Transport) attempt(ctx context.Context, gateway *endpoint, request *Request) attemptResult {
	baseURL := gateway.baseURL
	if err := t.checkResponsive(ctx, baseURL, request); err != nil {
		return classifyConnectionFailure(baseURL, err, false)
	}
	started := startExchange(ctx, t.config.StallTimeout+request.Wait)
	response, err := t.runExchange(started, gateway, request)
	connectionCount := started.CountConnections()
	started.finish()
	if refusal, isRefused := errors.AsType[reservationError](err); isRefused {
		return attemptResult{err: refusal.error, mayHaveApplied: true}
	}
	if err == nil {
		err = checkSender(response)
	}
	if err == nil && response.StatusCode >= http.StatusBadRequest {
		result := classifyResponse(parseError(response))
		result.mayHaveApplied = result.mayHaveApplied || connectionCount > 1
		return result
	}
	if err == nil && request.Decode != nil {
		err = request.Decode(response)
	}
	if err == nil {
		return attemptResult{}
	}
	return classifyConnectionFailure(baseURL, err, connectionCount > 0)
}

func classifyConnectionFailure(baseURL string, err error, mayHaveApplied bool) attemptResult {
	_, isCertificateError := errors.AsType[*tls.CertificateVerificationError](err)
	return attemptResult{
		err:         fmt.Errorf("gateway %s is %w: %w", baseURL, ErrUnavailable, err),
		isRetryable: !isCertificateError, isGatewayFault: true, mayHaveApplied: mayHaveApplied,
	}
}

// checkSender refuses a redirect, and a definite result that is not from a gateway, such as a proxy's maintenance page.
func checkSender(response *Response) error {
	switch status := response.StatusCode; {
	case status >= http.StatusBadRequest && status != http.StatusPreconditionFailed:
	case status/100 == 3 && status != http.StatusNotModified:
		return fmt.Errorf("status %d redirects to %q, and redirects are not followed", status, response.Header.Get("Location"))
	case response.Header.Get("X-Certkv") == "":
		return fmt.Errorf("a response with status %d lacks the header X-Certkv, so it is not from a gateway", status)
	}
	return nil
}

func classifyResponse(err *Error) attemptResult {
	isServerError := err.StatusCode >= http.StatusInternalServerError
	// Only a gateway's own 503, which has a code, promises that nothing happened. A proxy's does not.
	isRefusal := err.StatusCode == http.StatusServiceUnavailable && err.Code != ""
	return attemptResult{
		err: err, retryAfter: err.RetryAfter, isGatewayFault: isServerError, mayHaveApplied: isServerError && !isRefusal,
		isOverload:  isRefusal && err.Code == "overloaded",
		isRetryable: isServerError || err.StatusCode == http.StatusTooManyRequests || err.StatusCode == http.StatusRequestTimeout,
	}
}
