package index

import (
	"github.com/corvane/certkv/internal/control/index/state"
	"github.com/corvane/certkv/internal/fairshare"
	"github.com/corvane/certkv/internal/rpc"
	"github.com/corvane/certkv/internal/wire"
)

// maxQueuedListsPerWorker bounds one tenant's queue, and with it the work that is done for callers that have gone.
const maxQueuedListsPerWorker = 64

// scheduleList runs read on a list worker in the tenant's turn. The pool's own queue thus holds at most one list per
// worker, and a tenant whose lists scan many keys delays only itself.
func (g *group) scheduleList(tenantID uint64, read func(*state.Snapshot) (*wire.ListKeysResponse, error),
	reply func(*wire.ListKeysResponse, error),
) {
	s := g.service
	if count := s.listShares.CountWaiters(tenantID); count >= maxQueuedListsPerWorker*len(s.listWorkers.workers) {
		reply(nil, rpc.Errorf(rpc.CodeBusy, "the tenant's list queue is full: length=%d", count))
		return
	}
	s.listShares.Enqueue(tenantID, 1, func(lease fairshare.Lease) {
		serveSnapshot(g, s.listWorkers, read, func(response *wire.ListKeysResponse, err error) {
			lease.Release()
			reply(response, err)
		})
	})
}
