package transport

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"
)

const (
	deadlineHeader = "X-Write-Deadline"
	// noDeadline makes a gateway refuse the write and issue a deadline.
	noDeadline = "none"

	codeDeadlineRequired = "deadline_required"
	codeDeadlineExpired  = "deadline_expired"

	deadlineRenewalAge = 5 * time.Second
	// maxDeadlineAge leaves maxRetryTimeout and one more attempt of a deadline's 89 s.
	maxDeadlineAge = 20 * time.Second
	// A write is repeated with a new deadline this many times before that counts as a retry.
	maxReplacementCount = 3
	// A larger body is not sent only to be refused.
	maxRefusedBodyBytes = 64 << 10
)

// deadlineCache holds the last deadline that a gateway issued. The cluster enforces a deadline, so this process's
// clock decides only whether a write needs an extra round trip.
type deadlineCache struct {
	latest atomic.Pointer[issuedDeadline]
}

type issuedDeadline struct {
	text       string
	receivedAt time.Time
}

func (c *deadlineCache) getDeadline(maxAge time.Duration) string {
	if latest := c.latest.Load(); latest != nil && time.Since(latest.receivedAt) < maxAge {
		return latest.text
	}
	return noDeadline
}

func (c *deadlineCache) addRequestHeaders(header *Header, request *Request) {
	if request.deadline != "" {
		header.Set(deadlineHeader, request.deadline)
	}
	if request.UsesDeadlines && c.getDeadline(deadlineRenewalAge) == noDeadline {
		header.Set("X-Renew-Deadline", "1")
	}
}

func (c *deadlineCache) recordResponse(header Header) {
	if text := header.Get(deadlineHeader); text != "" {
		c.latest.Store(&issuedDeadline{text, time.Now()})
	}
}

// chooseDeadline sets the deadline of a write's first attempt.
func (t *Transport) chooseDeadline(ctx context.Context, request *Request) error {
	if !request.UsesDeadlines || !request.isWrite() || request.isRepetition {
		return nil
	}
	if len(request.Body) > maxRefusedBodyBytes && t.deadlines.getDeadline(maxDeadlineAge) == noDeadline {
		err := t.Send(ctx, &Request{Method: http.MethodHead, Target: request.Target, UsesDeadlines: true})
		// The write gets any other refusal too, and with a message, which the response to HEAD lacks.
		if errors.Is(err, ErrUnavailable) {
			return err
		}
	}
	request.deadline = t.deadlines.getDeadline(maxDeadlineAge)
	return ctx.Err()
}

// attemptWithDeadline is attempt, but replaces a refused deadline if no attempt with it may have taken effect.
func (t *Transport) attemptWithDeadline(ctx context.Context, gateway *endpoint, request *Request, mayHaveApplied bool) attemptResult {
	for replacementCount := 0; ; replacementCount++ {
		if err := request.reportRetryToken(); err != nil {
			return attemptResult{err: err}
		}
		result := t.attempt(ctx, gateway, request)
		refusal, _ := errors.AsType[*Error](result.err)
		if refusal == nil || refusal.nextDeadline == "" {
			return result
		}
		if refusal.Code == codeDeadlineExpired && (mayHaveApplied || result.mayHaveApplied) {
			return result
		}
		request.deadline, result.isRetryable = refusal.nextDeadline, true
		if replacementCount == maxReplacementCount {
			return result
		}
	}
}
