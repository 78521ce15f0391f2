package inflight

import (
	"time"

	"github.com/corvane/certkv/internal/gateway/admission"
)

// finalReadTime is how long before its caller's timeout a wait ends.
const finalReadTime = time.Second

// GetWaitEnd returns when a request that may wait for duration has to read for the last time.
func (r *Request) GetWaitEnd(duration time.Duration) time.Time {
	if !r.callerDeadline.IsZero() {
		timeout := r.callerDeadline.Sub(r.StartedAt)
		duration = min(duration, timeout-min(timeout/2, finalReadTime))
	}
	return r.StartedAt.Add(duration)
}

// Resume follows a wait for a change. The read continues like a new one, with a new deadline.
func (r *Request) Resume() {
	r.StartedAt, r.timing, r.isResumed = time.Now(), timing{}, true
	r.hasLateInput = true
	r.SetArrivalTime(r.StartedAt)
}

// Readmit follows Resume. It checks the token again, and does not count against the rate limit. key is that of Admit.
func (r *Request) Readmit(key []byte) error {
	if err := r.ConfirmValidity(); err != nil {
		return err
	}
	r.tryStart(key, admission.ReadCost)
	return r.FinishAdmission()
}
