package httpserver

import "github.com/corvane/certkv/internal/platform/eventloop"

// IsDisconnected implements admission.Client.
func (e *Exchange) IsDisconnected(waiter eventloop.Waker) bool {
	if e.streamed != nil {
		return e.streamed.IsDisconnected(waiter)
	} else if e.IsBatched() {
		return e.batch.isDisconnected(waiter)
	}
	return e.input.connection.IsDisconnected(waiter)
}

// HasInputEnded implements admission.HalfClosingClient. The operations of a batch or a stream notice only a reset.
func (e *Exchange) HasInputEnded(waiter eventloop.Waker) bool {
	if e.IsBatched() || e.streamed != nil {
		return e.IsDisconnected(waiter)
	}
	return e.input.connection.HasInputEnded(waiter)
}
