package httpserver

import "github.com/corvane/certkv/internal/platform/eventloop"

// HasInputEnded implements admission.HalfClosingClient. The operations of a batch or a stream notice only a reset.
func (e *Exchange) HasInputEnded(task *eventloop.Task) bool {
	if e.IsBatched() || e.input.connection == nil {
		return e.IsDisconnected(task)
	}
	e.input.connection.Task = task
	return e.input.connection.HasInputEnded()
}
