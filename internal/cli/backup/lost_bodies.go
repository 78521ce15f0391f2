package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/cli/pipeline"
)

const locateConcurrency = 32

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

// selectUnreadable has the storage nodes hash the copies of each equal key, because they may not have noticed damage yet.
func (r *restoreRun) selectUnreadable(ctx context.Context, equal []*plannedPut) (unreadable []*plannedPut, err error) {
	if !r.IsOverwrite {
		return nil, nil
	}
	prepare := func(put *plannedPut) pipeline.Job[*plannedPut] {
		r.meter.waitForRate(ctx, 1, put.Size)
		return pipeline.Job[*plannedPut]{Run: func() (*plannedPut, error) {
			location, err := r.cluster.Admin.LocateFirst(ctx, r.tenantNames[put.TenantID], put.Key)
			switch {
			case errors.Is(err, client.ErrNotFound): // It was deleted, or has expired, since the listing.
			case err != nil:
				return nil, fmt.Errorf("verify the copies of key %q: %w", put.Key, err)
			case len(location.Copies) == 0:
				return put, nil
			}
			return nil, nil //nolint:nilnil // The key needs no put.
		}}
	}
	for put, err := range pipeline.MapInOrder(ctx, iterateSlice(equal), locateConcurrency, prepare) {
		if err != nil {
			return nil, err
		}
		if put != nil {
			unreadable = append(unreadable, put)
		}
	}
	return unreadable, nil
}
