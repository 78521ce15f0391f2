package inflight

import (
	"time"

	"github.com/corvane/certkv/internal/gateway/apierror"
)

// maxArrivalError is how much earlier than a request's arrival Input.GetArrivalTime can be on an idle gateway.
const maxArrivalError = 250 * time.Millisecond

var errTimedOut = apierror.Errorf(apierror.KindUnavailable, "request_expired", "the request did not take effect: its X-Timeout-Ms has passed")

// SetTimeout makes each stage drop the request once timeout has passed since its arrival. It follows Begin.
//
// Deadline stays as it is. The calls in progress serve other requests too, and a write's deadline in its group
// decides how long its result is kept, so one caller's timeout shortens neither.
func (r *Request) SetTimeout(timeout time.Duration) {
	arrivedAt := r.Input.GetArrivalTime().Add(maxArrivalError)
	if r.StartedAt.Before(arrivedAt) {
		arrivedAt = r.StartedAt
	}
	r.limitCallerDeadline(arrivedAt.Add(timeout))
}

func (r *Request) limitCallerDeadline(deadline time.Time) {
	if !deadline.IsZero() && (r.callerDeadline.IsZero() || deadline.Before(r.callerDeadline)) {
		r.callerDeadline = deadline
	}
}

func (r *Request) hasShortTimeout() bool {
	return !r.callerDeadline.IsZero() && r.callerDeadline.Before(r.Deadline)
}

// CheckTimeout refuses a request that has had no effect, if the timeout of SetTimeout has passed.
func (r *Request) CheckTimeout() error {
	if !r.callerDeadline.IsZero() && time.Until(r.callerDeadline) <= 0 {
		return errTimedOut
	}
	return nil
}

// AttributeToTimeout gives a 503 the code request_expired once the timeout has passed. Its own code would tell the
// client to avoid this gateway, for which a short timeout is no evidence.
func (r *Request) AttributeToTimeout(err error) error {
	if err == nil || r.CheckTimeout() == nil {
		return err
	}
	if failure := apierror.Classify(err); failure.Code == "unavailable" || failure.Code == "body_unavailable" {
		return apierror.Errorf(apierror.KindUnavailable, "request_expired", "X-Timeout-Ms has passed: %s", failure.Message)
	}
	return err
}
