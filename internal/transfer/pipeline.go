package transfer

import (
	"context"
	"iter"
)

// maxBytesInFlight bounds the inputs of the jobs of one pipeline stage.
const maxBytesInFlight = 192 << 20

type job[Result any] struct {
	sizeBytes int64
	run       func() (Result, error)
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
}

func (q *jobQueue[Result]) start(next job[Result]) {
	started := &startedJob[Result]{sizeBytes: next.sizeBytes, done: make(chan struct{})}
	q.jobs, q.sizeBytes = append(q.jobs, started), q.sizeBytes+next.sizeBytes
	go func() {
		defer close(started.done)
		started.result, started.err = next.run()
	}()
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

// mapInOrder runs a job for each input concurrently, and yields the results in the order of the inputs, up to the
// first error. prepare runs on the caller's goroutine. No job is running when the iteration ends.
func mapInOrder[Input, Result any](ctx context.Context, inputs iter.Seq2[Input, error], concurrency int, prepare func(Input) job[Result]) iter.Seq2[Result, error] {
	return func(yield func(Result, error) bool) {
		var queue jobQueue[Result]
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
				queue.start(job[Result]{run: func() (result Result, _ error) { return result, err }})
				break
			}
			next := prepare(input)
			if !queue.yieldUntil(yield, func() bool {
				return len(queue.jobs) < concurrency && queue.sizeBytes+next.sizeBytes <= maxBytesInFlight
			}) {
				return
			}
			queue.start(next)
		}
		queue.yieldUntil(yield, func() bool { return false })
	}
}
