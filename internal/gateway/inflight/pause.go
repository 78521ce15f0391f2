package inflight

import (
	"time"

	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/platform/bootclock"
)

const (
	clockSamplingInterval = 50 * time.Millisecond
	pausePollInterval     = 2 * time.Millisecond
)

var (
	// ErrPaused is the final refusal of ConfirmNoPause.
	ErrPaused = apierror.Errorf(apierror.KindUnavailable, "request_expired",
		"the request did not take effect: the gateway's machine was suspended or paused after it arrived")
	errAgeUnknown = apierror.Errorf(apierror.KindUnavailable, "request_expired",
		"the request did not take effect: no control node that the gateway knew at its arrival has answered, so its age is unknown")
)

// EndIndexCall ends StageIndex and calls ConfirmNoPause, with one reading of the clocks.
func (r *Request) EndIndexCall() error {
	local := bootclock.Read()
	r.endStageAt(StageIndex, local.Now)
	return r.confirmNoPauseAt(local)
}

// ConfirmNoPause refuses a request that arrived before a pause of this machine, because its age and that of its token's
// confirmation are unknown. The reply of a control node may be the first evidence of the pause, so a read calls this
// after that reply. It waits if a new group or a restarted node has answered, whose time has nothing to be compared with.
func (r *Request) ConfirmNoPause() error { return r.confirmNoPauseAt(bootclock.Read()) }

// ConfirmAge is ConfirmNoPause after replies that show no pause before coveredSince.
func (r *Request) ConfirmAge(coveredSince time.Time) error {
	if r.GetEarliestArrival().Before(coveredSince) {
		return errAgeUnknown
	}
	return r.ConfirmNoPause()
}

// GetEarliestArrival returns the instant since which a pause makes the request's age unknown.
func (r *Request) GetEarliestArrival() time.Time {
	if r.StartedAt.Before(r.ArrivedAt) {
		return r.StartedAt
	}
	return r.ArrivedAt
}

func (r *Request) confirmNoPauseAt(local bootclock.Reading) error {
	pauses, arrivedAt := &r.admitter.Router.Pauses, r.GetEarliestArrival()
	for ; ; local = bootclock.Read() {
		isConclusive := pauses.IsConclusiveSince(arrivedAt) // The reply that makes it so may be the one that shows a pause.
		switch {
		case pauses.HasPausedSince(arrivedAt, local):
			return ErrPaused
		case isConclusive:
			return nil
		}
		if !r.awaitClockSamples(local.Now) {
			return errAgeUnknown
		}
	}
}

// awaitClockSamples requests samples of the cluster's clocks, and waits briefly. It reports false after the deadline.
func (r *Request) awaitClockSamples(now time.Time) bool {
	if r.admitter.sampleClocks != nil {
		r.admitter.samplingLimit.Do(r.admitter.sampleClocks)
	}
	if now.After(r.Deadline) {
		return false
	}
	r.Task.Sleep(pausePollInterval)
	return true
}

// HasPausedSince reports whether a pause of this machine has been detected since instant.
func (r *Request) HasPausedSince(instant time.Time) bool {
	return r.admitter.Router.Pauses.HasPausedSince(instant, bootclock.Read())
}
