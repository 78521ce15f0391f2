package gateway

import (
	"fmt"
	"net/http"
	"time"
)

// stage is a part of a request's time. A request may pass through one several times.
type stage int

const (
	stageAuthenticate stage = iota
	stageQueue              // for the tenant's share, memory or quota
	stageReceive
	stageIndex
	stageStore
	stageFetch
	stageRetry
	stageCount
)

var stageNames = [stageCount]string{"authenticate", "queue", "receive", "index", "store", "fetch", "retry"}

const (
	// minSlowTime excludes the time that the client takes to send its request.
	minSlowTime           = 500 * time.Millisecond
	maxLoggedPerSecond    = 5
	maxLoggedRequestBurst = 50
)

// timing divides the time since a request's arrival among its stages.
type timing struct {
	startedAt time.Time
	assigned  time.Duration
	stages    [stageCount]time.Duration
}

// endStage assigns the time since the previous call.
func (t *timing) endStage(ended stage) {
	elapsed := time.Since(t.startedAt)
	t.stages[ended] += elapsed - t.assigned
	t.assigned = elapsed
}

// FormatTiming returns the milliseconds of each stage so far, as the value of a Server-Timing header.
func (o *Operation) FormatTiming() string {
	var text []byte
	for index, duration := range o.timing.stages {
		if duration > 0 {
			text = fmt.Appendf(text, "%s;dur=%.3f, ", stageNames[index], 1000*duration.Seconds())
		}
	}
	return fmt.Sprintf("%stotal;dur=%.3f", text, 1000*time.Since(o.timing.startedAt).Seconds())
}

// Outcome describes an answered request. The sizes are those of its body and its response's body.
type Outcome struct {
	Kind                             RequestKind
	Status, ReceivedBytes, SentBytes int
}

// RecordOutcome counts a tenant request whose response is about to start, and logs it if it was slow or failed.
func (o *Operation) RecordOutcome(outcome Outcome, requestID []byte, failure error) {
	g, elapsed := o.gateway, time.Since(o.timing.startedAt)
	g.metrics.recordRequest(outcome.Kind, outcome.Status, elapsed)
	if o.isAdmitted() && o.adminTokenID != "" {
		o.logAdminUse(outcome.Kind)
	} else if o.isAdmitted() {
		o.meterRequest(outcome)
	}
	isSlow := elapsed-o.timing.stages[stageReceive] >= minSlowTime
	if (isSlow || outcome.Status >= http.StatusInternalServerError) && g.requestLogLimit.Allow() {
		o.task.Detach() // The log may block.
		g.Logger.Warn("slow or failed request", "request_id", string(requestID), "tenant", o.tenant.Name,
			"kind", kindNames[outcome.Kind], "status", outcome.Status, "timing_ms", o.FormatTiming(), "error", failure)
	}
}
