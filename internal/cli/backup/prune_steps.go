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
			return nil, fmt.Errorf("the prune deleted the backups %v, but has no space to compact a pack; free %d MiB on the filesystem: %w",
				total.DeletedBackupIDs, 2*targetPackBytes>>20, err)
		case err != nil:
			return nil, err
		case run.minSkippedBytes == 0:
			return &total, nil
		default:
			copyBudget, hasCompacted = max(2*copyBudget, run.minSkippedBytes), copyBudget > 0
		}
	}
}

func (p *pruneRun) tryChargeCopy(packIndex int, byteCount int64) bool {
	if byteCount > p.copyBudget {
		p.minSkippedBytes, p.isSkipped[packIndex] = min(cmp.Or(p.minSkippedBytes, byteCount), byteCount), true
		return false
	}
	p.copyBudget -= byteCount
	return true
}

// verifySkippedPacks reads what later steps will copy, because an expired backup may be the last intact one.
func (p *pruneRun) verifySkippedPacks(ctx context.Context, index *bodyIndex, meter *meter) error {
	if len(p.isSkipped) == 0 || len(p.expired) == 0 {
		return nil
	}
	return index.verifyBodies(ctx, func(yield func([]location, error) bool) {
		for locations, err := range index.listMarked {
			if (err != nil || p.isSkipped[locations[0].packIndex]) && !yield(locations, err) {
				return
			}
		}
	}, meter, discardBody)
}
