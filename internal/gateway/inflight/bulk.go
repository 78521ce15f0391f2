package inflight

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/cluster/metering"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/limits"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

// MaxBulkConcurrency sets the duration of a bulk request, because a write waits for one commit whatever the load.
const MaxBulkConcurrency = 512

var partPool = sync.Pool{New: func() any { return new(Request) }}

// RunConcurrently calls run for the indexes 0 to count-1, until one fails or the deadline passes. Each worker is a part
// of the request: it has the same grant, tenant and deadline, and its own task.
func (r *Request) RunConcurrently(timed Stage, count int, run func(worker *Request, index int) error) error {
	var nextIndex atomic.Int64
	failures := make([]error, count)
	work := func(worker *Request) {
		for index := int(nextIndex.Add(1) - 1); index < count; index = int(nextIndex.Add(1) - 1) {
			if r.checkDeadlines(time.Now()) != nil {
				failures[index] = apierror.Unavailablef("key %d of %d was not started within %s or X-Timeout-Ms", index+1, count, limits.AnswerTimeout)
			} else {
				failures[index] = run(worker, index)
			}
			if failures[index] != nil {
				nextIndex.Store(int64(count))
			}
		}
	}
	var runningCount atomic.Int64
	workerLease := r.admitter.Scheduler.AdmitWorkers(r.Tenant.ID, min(count, MaxBulkConcurrency)-1)
	defer workerLease.Release()
	workers := make([]*Request, 1+workerLease.GetSize())
	for index := range workers {
		runningCount.Add(1)
		worker, parent := r.beginPart(), r.Task
		workers[index] = worker
		r.admitter.Loop.Go(func(task *eventloop.Task) {
			worker.Task = task
			work(worker)
			if runningCount.Add(-1) == 0 {
				parent.Wake()
			}
		})
	}
	r.Task.WaitUntil(time.Time{}, func() bool { return runningCount.Load() == 0 })
	r.EndStage(timed)
	for _, worker := range workers {
		worker.Close()
		partPool.Put(worker)
	}
	if index := slices.IndexFunc(failures, func(err error) bool { return err != nil }); index >= 0 {
		return failures[index]
	}
	return nil
}

func (r *Request) beginPart() *Request {
	part := partPool.Get().(*Request)
	part.Begin(r.admitter, nil, nil, r.StartedAt)
	part.grant, part.isAuthenticated, part.Tenant = r.grant, r.isAuthenticated, r.Tenant
	part.SetArrivalTime(r.ArrivedAt)
	part.callerDeadline = r.callerDeadline
	return part
}

// IsBulkPart reports whether the request is a worker of RunConcurrently. Its timing includes its parent's upload.
func (r *Request) IsBulkPart() bool { return r.Input == nil }

// BillReads is the last step of a request. It counts count reads beside that, in the tenant's usage and against its rate limit.
func (r *Request) BillReads(count int) {
	if r.adminTokenID == "" {
		r.admitter.meter.Add(metering.Row{TenantID: r.Tenant.ID, Counts: metering.Counts{ReadCount: uint64(count)}})
	}
	r.ChargeRequests(count)
}
