package node

import "context"

// Signal wakes one goroutine. Notifications that arrive before it receives are merged into one.
type Signal chan struct{}

// NewSignal returns a Signal without a pending notification.
func NewSignal() Signal { return make(Signal, 1) }

// Notify never blocks.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// NewWorker returns a task that calls work after each notification.
func (s Signal) NewWorker(work func(context.Context)) func(context.Context) {
	return func(ctx context.Context) {
		for {
			select {
			case <-s:
				work(ctx)
			case <-ctx.Done():
				return
			}
		}
	}
}
