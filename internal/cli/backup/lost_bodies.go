package backup

import (
	"context"
	"fmt"
)

// lostBodies has the hashes of values that the cluster cannot serve, although it lists their keys.
type lostBodies struct {
	hashes       map[string]bool
	isIncomplete bool
}

func (l lostBodies) mayContain(hash string) bool { return l.isIncomplete || l.hashes[hash] }

func (r *restoreRun) findLostBodies(ctx context.Context) error {
	missing, err := r.cluster.Admin.ListMissing(ctx)
	if err != nil {
		return fmt.Errorf("list the cluster's missing values: %w", err)
	}
	r.lost = lostBodies{map[string]bool{}, missing.IsTruncated || missing.UnconfirmedGroupCount > 0}
	for _, key := range missing.Keys {
		r.lost.hashes[key.Hash] = true
	}
	if r.lost.isIncomplete {
		r.meter.printMessage("the cluster cannot name all values that it lacks, so keys that are already equal are put again")
	}
	return nil
}
