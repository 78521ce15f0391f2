package backup

import (
	"context"
	"errors"
	"fmt"
)

// Verify reads everything that a restore of the backup would. It retires damaged packs, so that the next backup
// copies their values again. id is empty for the newest complete backup.
func (r *Repository) Verify(ctx context.Context, id string) (*Summary, error) {
	backup, err := r.findComplete(ctx, id)
	if err != nil {
		return nil, err
	}
	const maxAttemptCount = 3
	for attemptCount := 1; ; attemptCount++ {
		summary, err := r.verifyBackup(ctx, backup)
		if !errors.Is(err, ErrBusy) || attemptCount == maxAttemptCount {
			return summary, err
		}
		fmt.Fprintf(r.options.Messages, "verifying again: %v\n", err)
	}
}

func (r *Repository) verifyBackup(ctx context.Context, backup *Backup) (*Summary, error) {
	meter := r.startMeter()
	defer meter.stop()
	index, err := r.buildIndex(ctx)
	if err != nil {
		return nil, err
	}
	defer index.close()
	index.printDamage(meter)
	if err := r.printCatalogDamage(ctx, backup, meter); err != nil {
		return nil, err
	}
	if err = index.markBodies(ctx, backup, meter); err == nil {
		err = index.verifyBodies(ctx, index.listMarked, meter, discardBody)
	}
	if count := meter.failureCount.Load(); count > 0 {
		if _, err := r.readBackup(ctx, backup.ID); err != nil {
			return nil, err
		}
		if err := index.checkListing(ctx, nil); err != nil {
			return nil, fmt.Errorf("%w, probably by a prune: %w", ErrBusy, err)
		}
		if len(backup.Damage) > 0 {
			return nil, errors.Join(err, fmt.Errorf("backup %s cannot be repaired: %s", backup.ID, backup.Damage[0]))
		}
		err = errors.Join(err, fmt.Errorf(
			"backup %s has %d missing or damaged values or key lists; "+
				"the next backup repairs the values that the cluster still has, and a key list only if none of its keys has changed", backup.ID, count))
	}
	return new(meter.buildSummary(backup.ID)), err
}
