package reconcile

import (
	"maps"
	"slices"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// maxHeartbeatReportBytes keeps a heartbeat small when many bodies are missing. Further reports go with the next one.
const maxHeartbeatReportBytes = 512 << 10

// outbox holds what the root group has yet to receive: at most one report and one damage mark per prefix.
type outbox struct {
	reports []*wire.ReconcileReport
	// damaged maps an encoded prefix to whether it has been marked again since a heartbeat took it.
	damaged map[uint32]bool
	// restoring has the bodies that were lost since the last heartbeat, unless all restores have finished.
	restoring []body.StorageID
}

func (o *outbox) findReport(prefix uint32) int {
	return slices.IndexFunc(o.reports, func(report *wire.ReconcileReport) bool { return report.Prefix == prefix })
}

func (o *outbox) addReport(report *wire.ReconcileReport) {
	if index := o.findReport(report.Prefix); index >= 0 {
		o.reports[index] = report
	} else {
		o.reports = append(o.reports, report)
	}
}

// markDamaged requests a reconciliation of the placement group of id. The caller holds the mutex.
func (r *Reconciler) markDamaged(id body.StorageID) {
	if r.outbox.damaged == nil {
		r.outbox.damaged = map[uint32]bool{}
	}
	r.outbox.damaged[id.Prefix(r.config.GetMap().PrefixLength).Encode()] = true
}

// FillHeartbeat adds the history point, and the undelivered reports and damaged prefixes, to request.
// One heartbeat is in flight at a time.
func (r *Reconciler) FillHeartbeat(request *wire.HeartbeatRequest) {
	r.fillHistory(request)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	byteCount := 0
	for _, report := range r.outbox.reports {
		byteCount += report.SizeVT()
		if byteCount > maxHeartbeatReportBytes {
			break
		}
		request.Reports = append(request.Reports, report)
	}
	for _, id := range r.outbox.restoring {
		r.markDamaged(id)
	}
	r.outbox.restoring = nil
	request.DamagedPrefixes = slices.Sorted(maps.Keys(r.outbox.damaged))
	for _, prefix := range request.DamagedPrefixes {
		r.outbox.damaged[prefix] = false
	}
}

// ApplyHeartbeat records that the root group accepted request, and replaces the orders by those of its response.
func (r *Reconciler) ApplyHeartbeat(request *wire.HeartbeatRequest, response *wire.HeartbeatResponse) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.outbox.reports = slices.DeleteFunc(r.outbox.reports, func(report *wire.ReconcileReport) bool {
		return slices.Contains(request.Reports, report)
	})
	for _, prefix := range request.DamagedPrefixes {
		if !r.outbox.damaged[prefix] {
			delete(r.outbox.damaged, prefix)
		}
	}
	r.leaderNodeIDs = response.LeaderNodeIds
	r.replaceOrders(response.Orders)
}
