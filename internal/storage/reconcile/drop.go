package reconcile

import (
	"context"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// dropRescanInterval bounds the life of a copy whose write finished after the drop of its placement group.
const dropRescanInterval = time.Minute

// dropProgress belongs to the caller of RunDrops.
type dropProgress struct {
	// settled holds, for each placement group, the record under which it needs no further drop.
	settled []*wire.PlacementGroup
	// settledGroups is the first element of a map's PlacementGroups in which all were settled.
	settledGroups **wire.PlacementGroup
	rescanTime    time.Time
}

// RunDrops deletes the copies of the placement groups of which the node is neither a member nor a previous
// member, after it has recorded the map's history point. It is cheap when the placement is unchanged.
// It must not run concurrently with itself.
func (r *Reconciler) RunDrops(ctx context.Context) {
	current, progress := r.config.GetMap(), &r.drops
	groups := current.PlacementGroups
	r.updateInventory(current)
	if len(groups) == 0 || r.RecordHistory() != nil || current.Settings.GetIsCollectionPaused() {
		return
	}
	if now := r.config.Runtime.Now(); len(progress.settled) != len(groups) || !now.Before(progress.rescanTime) {
		*progress = dropProgress{settled: make([]*wire.PlacementGroup, len(groups)), rescanTime: now.Add(dropRescanInterval)}
	}
	if progress.settledGroups == &groups[0] {
		return
	}
	progress.settledGroups = &groups[0]
	var holdings confirmedHoldings
	for index, group := range groups {
		prefix := body.Prefix{Value: uint32(index), Length: current.PrefixLength}
		if progress.settled[index] == group || r.isHolder(group) || ctx.Err() == nil && r.dropCopies(ctx, prefix, &holdings) {
			progress.settled[index] = group
		} else {
			progress.settledGroups = nil
		}
	}
	if progress.settledGroups != nil {
		r.isPlacementDisputed.Store(false)
	}
}

// isHolder is also true for a placement group without members, which has no other node to rely on.
func (r *Reconciler) isHolder(group *wire.PlacementGroup) bool {
	return len(group.Members) == 0 || clustermap.IsHolder(group, r.config.NodeID)
}

// dropCopies reports false if the drop must be repeated.
func (r *Reconciler) dropCopies(ctx context.Context, prefix body.Prefix, holdings *confirmedHoldings) bool {
	r.mutex.Lock()
	current := r.config.GetMap()
	isClaimed := current.PrefixLength == prefix.Length && !r.isHolder(current.PlacementGroups[prefix.Value]) && r.tryClaim(prefix)
	r.mutex.Unlock()
	if !isClaimed {
		return false
	}
	var err error
	ids := r.config.Store.List(prefix)
	if len(ids) > 0 {
		err = r.confirmDrop(ctx, holdings, current, prefix)
	}
	if err != nil {
		r.config.Logger.Debug("cannot confirm a drop", "error", err)
	} else {
		// A later map may make the node a member again. The puts that it then accepts have later epochs.
		_, err = r.deleteUnpinned(ids, current.Epoch+1)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.releaseClaim(prefix)
	return err == nil
}
