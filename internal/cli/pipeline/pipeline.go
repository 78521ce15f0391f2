// Package pipeline runs the stages of a bulk transfer concurrently, in order and in bounded memory.
package pipeline

import (
	"context"
	"iter"
	"sync/atomic"
)

const (
	// MaxBytesInFlight bounds the inputs of the jobs of one pipeline stage.
	MaxBytesInFlight = 256 << 20
	// Results wait behind the oldest job, up to this many per concurrent job, so that one slow job stalls no other.
	windowFactor = 8
)

// Job is work that holds SizeBytes of memory until its result is yielded.
type Job[Result any] struct {
	SizeBytes int64
	Run       func() (Result, error)
}

type startedJob[Result any] struct {
	sizeBytes int64
	done      chan struct{}
	result    Result
	err       error
}

// jobQueue holds started jobs, oldest first.
type jobQueue[Result any] struct {
	jobs      []*startedJob[Result]
	sizeBytes int64
	// slots has an element for each running job.
	slots     chan struct{}
	hasFailed atomic.Bool
	// idleWorkers reuses goroutines, because the growth of a new one's stack costs a tenth of a small request.
	idleWorkers chan func()
}

func (q *jobQueue[Result]) start(next Job[Result]) {
	q.slots <- struct{}{}
	started := &startedJob[Result]{sizeBytes: next.SizeBytes, done: make(chan struct{})}
	q.jobs, q.sizeBytes = append(q.jobs, started), q.sizeBytes+next.SizeBytes
	run := func() {
		if started.result, started.err = next.Run(); started.err != nil {
			q.hasFailed.Store(true)
		}
		close(started.done)
		<-q.slots
	}
	select {
	case q.idleWorkers <- run:
	default:
		go func() {
			for ; run != nil; run = <-q.idleWorkers {
				run()
			}
		}()
	}
}

func (q *jobQueue[Result]) isOldestRunning() bool {
	select {
	case <-q.jobs[0].done:
		return false
	default:
		return true
	}
}

func (q *jobQueue[Result]) waitForOldest() (Result, error) {
	oldest := q.jobs[0]
	<-oldest.done
	q.jobs[0] = nil
	q.jobs, q.sizeBytes = q.jobs[1:], q.sizeBytes-oldest.sizeBytes
	return oldest.result, oldest.err
}

// yieldUntil yields the oldest results until isDone or the queue is empty, and reports whether to continue.
func (q *jobQueue[Result]) yieldUntil(yield func(Result, error) bool, isDone func() bool) bool {
	for len(q.jobs) > 0 && !isDone() {
		if result, err := q.waitForOldest(); !yield(result, err) || err != nil {
			return false
		}
	}
	return true
}

// MapInOrder runs a job for each input concurrently, and yields the results in the order of the inputs, up to the
// first error. prepare runs on the caller's goroutine. No job is running when the iteration ends.
func MapInOrder[Input, Result any](ctx context.Context, inputs iter.Seq2[Input, error], concurrency int, prepare func(Input) Job[Result]) iter.Seq2[Result, error] {
	return func(yield func(Result, error) bool) {
		queue := jobQueue[Result]{slots: make(chan struct{}, concurrency), idleWorkers: make(chan func())}
		defer close(queue.idleWorkers)
		defer func() {
			for _, started := range queue.jobs {
				<-started.done
			}
		}()
		for input, err := range inputs {
			if err == nil {
				err = ctx.Err()
			}
			if err != nil {
				queue.start(Job[Result]{Run: func() (result Result, _ error) { return result, err }})
				break
			}
			next := prepare(input)
			if !queue.yieldUntil(yield, func() bool {
				return !queue.hasFailed.Load() && queue.isOldestRunning() && len(queue.jobs) < windowFactor*concurrency && queue.sizeBytes+next.SizeBytes <= MaxBytesInFlight
			}) {
				return
			}
			queue.start(next)
		}
		queue.yieldUntil(yield, func() bool { return false })
	}
}

// ReadAhead iterates over inputs on another goroutine, up to count elements ahead. It passes inputs a context that ends
// with the iteration.
func ReadAhead[Input any](ctx context.Context, count int, inputs func(context.Context) iter.Seq2[Input, error]) iter.Seq2[Input, error] {
	type element struct {
		input Input
		err   error
	}
	return func(yield func(Input, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		elements := make(chan element, count)
		go func() {
			defer close(elements)
			for input, err := range inputs(ctx) {
				elements <- element{input, err}
			}
		}()
		defer func() {
			for cancel(); ; {
				if _, isOpen := <-elements; !isOpen {
					return
				}
			}
		}()
		for next := range elements {
			if !yield(next.input, next.err) {
				return
			}
		}
	}
}
