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
	meter := r.startMeter()
	defer meter.stop()
	index, err := r.buildIndex(ctx)
	if err != nil {
		return nil, err
	}
	defer index.close()
	if err := index.markBodies(ctx, backup, meter); err != nil {
		return nil, err
	}
	err = index.verifyBodies(ctx, index.listMarked, meter, discardBody)
	if count := meter.failureCount.Load(); count > 0 {
		err = errors.Join(err, fmt.Errorf(
			"backup %s has %d missing or damaged values; the next backup repairs those that the cluster still has", backup.ID, count))
	}
	return new(meter.buildSummary(backup.ID)), err
}
