package index

import (
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
	"github.com/corvane/certkv/internal/platform/fairshare"
)

// maxQueuedListsPerWorker bounds one tenant's queue.
const maxQueuedListsPerWorker = 64

// getCallerDeadline returns the zero time for a timeoutMs of 0.
func (s *Service) getCallerDeadline(timeoutMs uint32) time.Time {
	if timeoutMs == 0 {
		return time.Time{}
	}
	return s.options.Runtime.Now().Add(time.Duration(timeoutMs) * time.Millisecond)
}

// scheduleScan runs scan on a list worker in the turn of start's tenant, unless deadline has passed by then. A long list takes
// many turns of bounded work, so each tenant is charged for the heads that it scans, and a short list overtakes it.
func (s *Service) scheduleScan(start []byte, deadline time.Time, scan func() error, done func(error)) {
	tenantID := store.GetTenantID(slices.Concat(start, make([]byte, wire.TenantIDSize))) // start may be shorter.
	if count := s.listShares.CountWaiters(tenantID); count >= maxQueuedListsPerWorker*len(s.listWorkers.workers) {
		done(rpc.Errorf(rpc.CodeBusy, "the tenant's list queue is full: length=%d", count))
		return
	}
	s.listShares.Enqueue(tenantID, 1, func(lease fairshare.Lease) {
		finish := func(err error) {
			lease.Release()
			done(err)
		}
		s.listWorkers.submit(job{fail: finish, run: func() {
			if excess := s.options.Runtime.Now().Sub(deadline); !deadline.IsZero() && excess > 0 {
				finish(rpc.Errorf(rpc.CodeBusy, "the list has waited until %s after its caller's timeout", excess))
				return
			}
			finish(scan())
		}})
	})
}
