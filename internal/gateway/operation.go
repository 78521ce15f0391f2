package gateway

import (
	"time"

	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/gateway/readpath"
	"github.com/corvane/certkv/internal/gateway/writepath"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

// Operation is one request of any API: its admission, its reader and its writer. It must not be copied.
type Operation struct {
	inflight.Request
	Reader readpath.Reader

	writer  writepath.Writer
	gateway *Gateway
}

// Begin starts the timer of a request that the gateway noticed at startedAt. o is new or closed. The caller closes it.
func (o *Operation) Begin(g *Gateway, task *eventloop.Task, input inflight.Input, startedAt time.Time) {
	o.Request.Begin(g.admitter, task, input, startedAt)
	o.Reader.Begin(g.reads, &o.Request)
	o.gateway, o.writer = g, g.writes.NewWriter(&o.Request, &o.Reader)
}

// Begin returns a new Operation that has begun.
func (g *Gateway) Begin(task *eventloop.Task, input inflight.Input, startedAt time.Time) *Operation {
	o := new(Operation)
	o.Begin(g, task, input, startedAt)
	return o
}

// CheckPut starts a put of one key.
func (o *Operation) CheckPut(key []byte, attributes writepath.Attributes) (writepath.CheckedPut, error) {
	return o.writer.CheckPut(key, attributes)
}

// OpenWriter refuses a token that permits action on no key, so that its request's body is not read. The writer
// authorizes each key itself.
func (o *Operation) OpenWriter(action inflight.Action) (*writepath.Writer, error) {
	return &o.writer, o.AuthorizeAction(action)
}

// IssueDeadline returns a deadline for the next writes of the operation's tenant.
func (o *Operation) IssueDeadline() []byte { return o.gateway.IssueDeadline(o.Tenant.ID) }

// SendParts also recycles the reader's bodies once the rest of the response is in a temporary file.
func (o *Operation) SendParts(output inflight.Output, parts [][]byte) error {
	return o.Request.SendParts(output, parts, o.Reader.ReleaseBodies)
}

// Close releases the operation's memory and its admission.
func (o *Operation) Close() {
	o.Reader.Close()
	o.Request.Close()
}
