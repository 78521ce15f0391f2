package httpserver

import (
	"bytes"
	"regexp"
	"strings"
	"sync"
)

const (
	requestIDField   = "X-Request-Id"
	traceParentField = "Traceparent"
)

var (
	getRequestIDPattern = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^[A-Za-z0-9._:;=+/@|-]{1,128}$`) })
	// W3C Trace Context lets a later version append fields.
	getTraceParentPattern = sync.OnceValue(func() *regexp.Regexp {
		return regexp.MustCompile(`^(00-[0-9a-f]{32}-[0-9a-f]{16}-[0-9a-f]{2}|(0[1-9a-f]|[1-9a-e][0-9a-f]|f[0-9a-e])-[0-9a-f]{32}-[0-9a-f]{16}-[0-9a-f]{2}(-[0-9a-z-]{1,72})?)$`)
	})
)

// callerTrace has the valid identifiers that a request has sent. Either may be empty.
type callerTrace struct{ requestID, traceParent []byte }

// readTrace ignores invalid values, because a proxy may have added them, and they must not fail the request.
func (e *Exchange) readTrace() {
	for index := range e.fields {
		switch candidate := &e.fields[index]; {
		case candidate.isNamed(requestIDField) && getRequestIDPattern().Match(candidate.value):
			e.editTrace().requestID = bytes.Clone(candidate.value)
		case candidate.isNamed(traceParentField) && isValidTraceParent(string(candidate.value)):
			e.editTrace().traceParent = bytes.Clone(candidate.value)
		}
	}
}

func isValidTraceParent(value string) bool {
	if !getTraceParentPattern().MatchString(value) {
		return false
	}
	parts := strings.Split(value, "-")
	return strings.Trim(parts[1], "0") != "" && strings.Trim(parts[2], "0") != ""
}

func (e *Exchange) editTrace() *callerTrace {
	if e.trace == nil {
		e.trace = &callerTrace{}
	}
	return e.trace
}

// GetTrace returns the request's own X-Request-Id or else a random one, and its traceparent or nil.
func (e *Exchange) GetTrace() (requestID, traceParent []byte) {
	switch {
	case e.trace == nil:
		return e.generatedID[:], nil
	case e.trace.requestID == nil:
		return e.generatedID[:], e.trace.traceParent
	}
	return e.trace.requestID, e.trace.traceParent
}

func (e *Exchange) appendTraceFields(header []byte) []byte {
	requestID, traceParent := e.GetTrace()
	if traceParent != nil {
		header = appendField(header, traceParentField, traceParent)
	}
	return appendField(header, requestIDField, requestID)
}
