package gateway

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

// A write waits for one commit whatever the load, so the duration of a bulk request depends on this bound.
const maxBulkConcurrency = 512

// runConcurrently calls run for the indexes 0 to count-1, until one fails or the deadline passes.
func (o *Operation) runConcurrently(timed stage, count int, run func(worker *Operation, index int) error) error {
	var nextIndex atomic.Int64
	failures := make([]error, count)
	work := func(worker *Operation) {
		for index := int(nextIndex.Add(1) - 1); index < count; index = int(nextIndex.Add(1) - 1) {
			if time.Now().After(o.deadline) {
				failures[index] = apierror.Unavailablef("key %d of %d was not started within %s", index+1, count, answerTimeout)
			} else {
				failures[index] = run(worker, index)
			}
			if failures[index] != nil {
				nextIndex.Store(int64(count))
			}
		}
	}
	var runningCount atomic.Int64
	workerLease := o.gateway.scheduler.AdmitWorkers(o.tenant.ID, min(count, maxBulkConcurrency)-1)
	defer workerLease.Release()
	workers := make([]*Operation, 1+workerLease.GetSize())
	for index := range workers {
		runningCount.Add(1)
		worker, parent := o.beginWorker(), o.task
		workers[index] = worker
		o.gateway.Loop.Go(func(task *eventloop.Task) {
			worker.task = task
			work(worker)
			if runningCount.Add(-1) == 0 {
				parent.Wake()
			}
		})
	}
	o.task.WaitUntil(time.Time{}, func() bool { return runningCount.Load() == 0 })
	o.timing.endStage(timed)
	for _, worker := range workers {
		o.loaded, worker.loaded = append(o.loaded, worker.loaded...), nil
		worker.Close()
	}
	if index := slices.IndexFunc(failures, func(err error) bool { return err != nil }); index >= 0 {
		return failures[index]
	}
	return nil
}

func (o *Operation) beginWorker() *Operation {
	worker := o.gateway.Begin(nil, nil, o.timing.startedAt)
	worker.tenant, worker.deadline = o.tenant, o.deadline
	return worker
}
