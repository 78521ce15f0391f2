package httpserver

import (
	"time"

	"github.com/corvane/certkv/internal/encoding/progress"
)

// RunWithProgress calls work, which must not use the connection. If that takes longer than progress.Interval, the
// response is wrapped as package progress describes.
func (e *Exchange) RunWithProgress(work func()) {
	e.Task.Detach()
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		work()
	}()
	header := string(e.appendTraceFields([]byte(progress.WrapperHeader))) + "\r\n"
	for output, ticks := header, time.Tick(progress.Interval); ; output = progress.Filler {
		select {
		case <-finished:
			return
		case <-ticks:
			e.isLastRequest = true
			_, _ = e.input.connection.Write([]byte(output)) // The write of the response reports a failure.
		}
	}
}
