package inflight

import (
	"fmt"
	"net/http"
	"time"

	"github.com/corvane/certkv/internal/gateway/apierror"
)

// Stage is a part of a request's time. A request may pass through one several times.
type Stage int

// The stages, in the order of the Server-Timing header.
const (
	StageAuthenticate Stage = iota
	StageQueue              // for the tenant's share, memory or quota
	StageReceive
	StageIndex
	StageStore
	StageFetch
	StageRetry
	stageCount
)

var stageNames = [stageCount]string{"authenticate", "queue", "receive", "index", "store", "fetch", "retry"}

const (
	// MinSlowTime excludes the time that the client takes to send its request.
	MinSlowTime           = 500 * time.Millisecond
	maxLoggedPerSecond    = 5
	maxLoggedRequestBurst = 50
)

// timing divides the time since a request's arrival among its stages.
type timing struct {
	assigned time.Duration
	started  time.Duration // when the request left the backlog
	turnWait time.Duration // for the other large values of its stream
	stages   [stageCount]time.Duration
}

// EndStage assigns the time since the previous call.
func (r *Request) EndStage(ended Stage) { r.endStageAfter(ended, time.Since(r.StartedAt)) }

func (r *Request) endStageAt(ended Stage, now time.Time) {
	r.endStageAfter(ended, now.Sub(r.StartedAt))
}

func (r *Request) endStageAfter(ended Stage, elapsed time.Duration) {
	r.timing.stages[ended] += elapsed - r.timing.assigned
	r.timing.assigned = elapsed
}

// GetAssignedTime returns the time from StartedAt to the last EndStage. It reads no clock.
func (r *Request) GetAssignedTime() time.Duration { return r.timing.assigned }

// FormatTiming returns the milliseconds of each stage so far, as the value of a Server-Timing header.
func (r *Request) FormatTiming() string {
	var text []byte
	for index, duration := range r.timing.stages {
		if duration > 0 {
			text = fmt.Appendf(text, "%s;dur=%.3f, ", stageNames[index], 1000*duration.Seconds())
		}
	}
	return fmt.Sprintf("%stotal;dur=%.3f", text, 1000*time.Since(r.StartedAt).Seconds())
}

// Outcome describes an answered request. The sizes are those of its body and its response's body.
type Outcome struct {
	Kind                             RequestKind
	Status, ReceivedBytes, SentBytes int
}

// isRefusal reports whether the request got no answer about its keys.
func (o Outcome) isRefusal() bool {
	return o.Status >= http.StatusBadRequest && o.Status != http.StatusNotFound && o.Status != http.StatusPreconditionFailed
}

// isDeadlineRequest recognizes the response through which every client obtains its first write deadline.
func isDeadlineRequest(failure error) bool {
	return failure != nil && apierror.Classify(failure).Code == "deadline_required"
}

// RecordOutcome counts a tenant request whose response is about to start, and logs it if it was slow or failed.
func (r *Request) RecordOutcome(outcome Outcome, requestID, traceParent []byte, failure error) {
	a, elapsed := r.admitter, time.Since(r.StartedAt)
	r.callerDeadline = time.Time{} // It must not truncate the response.
	r.recordService(outcome, elapsed)
	latency := elapsed - r.timing.stages[StageReceive] // A slow client must raise no alert.
	a.metrics.recordRequest(outcome.Kind, outcome.Status, latency)
	if outcome.isRefusal() && r.Tenant.ID != 0 && !isDeadlineRequest(failure) {
		a.activity.RecordRefusal(r.Tenant.ID, outcome.Status)
	}
	if r.isAdmitted() && r.adminTokenID != "" {
		r.LogAdminUse(outcome.Kind)
	} else if r.isAdmitted() {
		r.meterRequest(outcome)
	}
	if (latency >= MinSlowTime || outcome.Status >= http.StatusInternalServerError) && a.LogLimit.Allow() {
		r.Task.Detach() // The log may block.
		attributes := []any{
			"request_id", string(requestID), "tenant", r.Tenant.Name, "kind", kindNames[outcome.Kind], "status", outcome.Status,
			"timing_ms", r.FormatTiming(), "error", failure,
		}
		if traceParent != nil {
			attributes = append(attributes, "traceparent", string(traceParent))
		}
		a.Logger.Warn("slow or failed request", attributes...)
	}
}
