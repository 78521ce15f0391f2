package reconcile

import (
	"context"
	"slices"

	"github.com/corvane/certkv/internal/cluster/body"
)

// maxQueuedRestores bounds the queue. A reconciliation finds the bodies that did not fit.
const maxQueuedRestores = 1 << 15

// restoreQueue holds single bodies that the node is known to lack.
type restoreQueue []reference

// QueueRestore requests a pull of one body without a reference list. size serves only for limits and
// timeouts. It does not block and does not call the store.
func (r *Reconciler) QueueRestore(id body.StorageID, size uint32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case !r.isMember(r.config.GetMap(), id):
	case len(r.restores) == maxQueuedRestores:
		r.markDamaged(id)
	default:
		r.restores = append(r.restores, reference{id, size})
		r.outbox.restoring = append(r.outbox.restoring, id)
	}
}

// RunRestores pulls the queued bodies, and reports whether there were any. The placement group of a
// body that it cannot pull, or has not pulled by the next heartbeat, is reported as damaged.
func (r *Reconciler) RunRestores(ctx context.Context) bool {
	r.mutex.Lock()
	queued := r.restores
	r.restores = nil
	r.mutex.Unlock()
	if len(queued) == 0 {
		return false
	}
	slices.SortFunc(queued, compareReferences)
	queued = slices.Compact(queued)
	if _, err := r.pullChunks(ctx, splitIntoChunks(queued, r.config.GetMap().PrefixLength), healthySources); err != nil {
		r.config.Logger.Debug("cannot restore bodies", "error", err)
	}
	absent := r.selectAbsent(queued)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, lacking := range absent {
		r.markDamaged(lacking.id)
	}
	if len(r.restores) == 0 {
		r.outbox.restoring = nil
	}
	return true
}
