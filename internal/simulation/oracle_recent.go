package simulation

import (
	"slices"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// observeRecentReports requires that a node which has finished a recent pass has received the body of each acknowledged
// put that started after the pass's recent floor was published, and whose receipts precede its fence.
func (w *world) observeRecentReports(n *node, reports []*wire.ReconcileReport) {
	for _, report := range reports {
		if report.RecentFloor == 0 || !report.IsComplete || w.faults.hasLostHistory {
			continue
		}
		w.recordEvent("recent pass", "name", n.name, "report", report)
		prefix, err := body.DecodePrefix(report.Prefix)
		requireNoError(err)
		for _, put := range w.history.operations {
			isCovered := put.outcome == outcomeSucceeded && put.callFloor >= report.RecentFloor &&
				len(put.signers) > 0 && put.signers[0].epoch < report.EpochFloor
			if id, isKnown := w.findStorageID(put); isCovered && isKnown && prefix.Contains(id) && !w.hasHeldCopy(n, id) {
				w.reportViolation(RecentRepair, "%s finished the recent pass %v without the body of %s", n.name, report, put)
			}
		}
	}
}

func (w *world) hasHeldCopy(n *node, id body.StorageID) bool {
	return n.copies[id] || n.corruptCopies[id] || slices.ContainsFunc(w.oracle.removals[id], func(removed removal) bool { return removed.node == n })
}
