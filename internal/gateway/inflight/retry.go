package inflight

import (
	"time"

	"github.com/corvane/certkv/internal/cluster/routing"
)

const (
	ageToRetryDelayRatio = 8
	// MaxRetryDelay is the longest wait between two attempts.
	MaxRetryDelay = 400 * time.Millisecond
)

// RetryPolicy limits the attempts of one step of a request.
type RetryPolicy struct {
	// MaxCount is the number of attempts, or 0 if only the deadline limits them.
	MaxCount int
	// BackoffStep is how fast the delay grows: by 1 ms per retry for each unit, on average.
	BackoffStep int
}

// UntilDeadline is the policy for calls to an index group.
var UntilDeadline = RetryPolicy{BackoffStep: 1}

// Attempts is the retry loop of every step of a request:
//
//	for attempts := request.StartAttempts(policy); attempts.Next(); {
//		// return, unless the attempt has failed
//	}
//	// the time or the attempts are used up
type Attempts struct {
	request *Request
	policy  RetryPolicy
	count   int // of the attempts that have started
}

// StartAttempts returns an iterator whose first attempt starts at once, even after the deadline.
func (r *Request) StartAttempts(policy RetryPolicy) Attempts {
	return Attempts{request: r, policy: policy}
}

// Next waits for the next attempt, and reports false if none may follow.
func (a *Attempts) Next() bool {
	if a.count > 0 && (a.count == a.policy.MaxCount || !a.request.waitToRetry(a.policy.BackoffStep*(a.count-1))) {
		return false
	}
	a.count++
	return true
}

// IsRetry reports whether the current attempt follows another.
func (a *Attempts) IsRetry() bool { return a.count > 1 }

// Restart makes the current attempt count as the first.
func (a *Attempts) Restart() { a.count = 1 }

// waitToRetry reports false if the request's time is used up. The first retries follow a leader hint at once.
// Later delays grow with the request's age, so that retries do not multiply the load of an overloaded leader.
func (r *Request) waitToRetry(backoff int) bool {
	remaining := time.Until(r.Deadline)
	delay := min(time.Duration(backoff/2)*2*time.Millisecond, routing.RetryDelay)
	if delay == routing.RetryDelay {
		delay = min(max(delay, time.Since(r.ArrivedAt)/ageToRetryDelayRatio), MaxRetryDelay)
	}
	if remaining <= delay {
		return false
	}
	if r.hasShortTimeout() && time.Until(r.callerDeadline) <= delay {
		r.Task.Sleep(time.Until(r.callerDeadline)) // The failure then counts as a timeout, and not against this gateway.
		return false
	}
	r.admitter.metrics.retries.Inc()
	r.admitter.onRetry()
	r.Task.Sleep(delay)
	r.EndStage(StageRetry)
	return true
}
