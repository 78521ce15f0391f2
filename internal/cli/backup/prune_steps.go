package backup

import (
	"cmp"
	"context"
	"fmt"
)

// pruneInSteps first deletes what needs no copy, and then doubles the copies of each step while they fit.
func (r *Repository) pruneInSteps(ctx context.Context, keepCount int, total PruneSummary) (*PruneSummary, error) {
	for copyBudget, hasCompacted := int64(0), false; ; {
		run := r.newPruneRun(copyBudget)
		err := run.prune(ctx, keepCount)
		total.DeletedBackupIDs, total.FreedBytes = append(total.DeletedBackupIDs, run.summary.DeletedBackupIDs...), total.FreedBytes+run.summary.FreedBytes
		switch {
		case run.isFull && hasCompacted:
			copyBudget, hasCompacted = 0, false
		case run.isFull:
			return nil, fmt.Errorf("the repository has no space to compact a pack; free %d MiB on its filesystem: %w", 2*targetPackBytes>>20, err)
		case err != nil:
			return nil, err
		case run.minSkippedBytes == 0:
			return &total, nil
		default:
			copyBudget, hasCompacted = max(2*copyBudget, run.minSkippedBytes), copyBudget > 0
		}
	}
}

func (p *pruneRun) tryChargeCopy(byteCount int64) bool {
	if byteCount > p.copyBudget {
		p.minSkippedBytes = min(cmp.Or(p.minSkippedBytes, byteCount), byteCount)
		return false
	}
	p.copyBudget -= byteCount
	return true
}
