package reconcile

import (
	"context"
	"errors"
	"slices"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// maxReportedIDs bounds the missing bodies that one report names. Its count includes them all.
const maxReportedIDs = 8192

var errCollectionPaused = errors.New("collection is paused")

// pass is one reconciliation of one placement group.
type pass struct {
	order *order // its prefix and isCollection are constant; the rest is guarded by Reconciler.mutex
	// failureCount is that of the order when the pass started.
	failureCount int
	// failedGroupID is an index group that has not answered, or 0. At the start, it is that of order.getAwaitedGroup.
	failedGroupID uint32
	// minSharedFloor is the result of getMinSharedFloor.
	minSharedFloor uint64
	// epochFloor is that of the batch, or the lower one under which another member started a shared scan.
	epochFloor uint64
	// listedFloor is the highest floor of a snapshot that answered.
	listedFloor uint64
	// isComplete: two lists were complete, and each listed body is fsynced here, in missing, or no longer referenced.
	isComplete bool
	missing    []reference
	// answeredSources were asked for all of missing, and supplied none of it.
	answeredSources []uint32
	// recentFloor is that of the order when the pass started. If it is not 0, isComplete covers only the puts since then.
	recentFloor uint64
	// needsFullPass is set by a recent pass that cannot succeed.
	needsFullPass bool
}

func (p *pass) buildReport() *wire.ReconcileReport {
	return &wire.ReconcileReport{
		Prefix: p.order.prefix.Encode(), EpochFloor: p.epochFloor, IsComplete: p.isComplete,
		MissingCount: uint32(len(p.missing)), MissingStorageIds: concatenateIDs(p.missing[:min(len(p.missing), maxReportedIDs)]),
		AnsweredNodeIds: p.answeredSources, RecentFloor: p.recentFloor,
	}
}

// runPasses lists, pulls and deletes for each pass, and returns the weight of the batch. epochFloor was
// read before any list, and stays fixed.
func (r *Reconciler) runPasses(ctx context.Context, passes []*pass, epochFloor uint64) (weight int64) {
	query := listQuery{epochFloor: epochFloor, minSharedFloor: combineSharedFloors(passes)}
	if r.isAwaitedGroupFailing(ctx, passes, epochFloor) {
		return 0
	}
	lists, answered := r.listReferences(ctx, passes, query, nil)
	failedGroupID := answered.findAbsentGroup(r.config.GetMap())
	for index, current := range passes {
		current.failedGroupID = failedGroupID
		current.missing = r.selectMissing(current, lists[index].references)
		weight += int64(len(lists[index].references))*referenceWeight + sumSizes(current.missing)
	}
	// The first list suffices for pulls, so repair does not wait for the second. That is read while it can be shared.
	var err error
	var gainedLists [][]reference
	r.config.Runtime.RunAll(2, 2, func(taskIndex int) {
		if taskIndex == 0 {
			_, err = r.pullMissing(ctx, passes, healthySources)
		} else {
			gainedLists = r.confirmLists(ctx, passes, lists, query, answered)
		}
	})
	var extended []*pass
	for index, gained := range gainedLists {
		current := passes[index]
		current.isComplete = lists[index].isComplete
		if absent := r.selectMissing(current, gained); len(absent) > 0 {
			current.missing, _ = mergeReferences(current.missing, absent)
			extended = append(extended, current)
		}
	}
	if err == nil {
		_, err = r.pullMissing(ctx, extended, healthySources)
	}
	// Deletion goes on after a failed pull, because it makes room on a full disk.
	for index, current := range passes {
		if lists[index].isComplete && ctx.Err() == nil {
			if !r.deleteUnlisted(current.order.prefix, lists[index].references, current.epochFloor) {
				current.isComplete = false
			}
		}
	}
	unfinished := selectUnfinished(passes)
	if err == nil && len(unfinished) > 0 {
		// The slow second pull goes between two fresh lists: the first spares it the bodies that were
		// collected meanwhile, and the second keeps those out of the report.
		r.forgetUnreferenced(ctx, unfinished, epochFloor)
		err = r.pullFromAllSources(ctx, unfinished)
		r.forgetUnreferenced(ctx, unfinished, epochFloor)
	}
	if err != nil && ctx.Err() == nil {
		r.config.Logger.Warn("cannot store pulled bodies", "error", err)
		for _, current := range unfinished {
			current.isComplete, current.missing = false, nil // other nodes may well have them
		}
	}
	return weight
}

// selectUnfinished returns the passes that still lack a body.
func selectUnfinished(passes []*pass) []*pass {
	return slices.DeleteFunc(slices.Clone(passes), func(current *pass) bool { return len(current.missing) == 0 })
}

// selectMissing returns the references that current must pull. A previous member pulls none.
func (r *Reconciler) selectMissing(current *pass, references []reference) []reference {
	if current.order.isCollection {
		return nil
	}
	return r.selectAbsent(references)
}

func (r *Reconciler) selectAbsent(references []reference) (absent []reference) {
	work := r.config.CPUThrottle.StartWork()
	defer work.Pause()
	for _, candidate := range references {
		work.CountStep()
		if !r.config.Store.Has(candidate.id) {
			absent = append(absent, candidate)
		}
	}
	return absent
}

// pullMissing leaves in each pass the bodies that it could not pull.
func (r *Reconciler) pullMissing(ctx context.Context, passes []*pass, policy sourcePolicy) (failedSources []uint32, err error) {
	var chunks [][]reference
	for _, current := range passes {
		chunks = append(chunks, splitIntoChunks(current.missing, r.config.GetMap().PrefixLength)...)
	}
	failedSources, err = r.pullChunks(ctx, chunks, policy)
	for _, current := range passes {
		current.missing = r.selectAbsent(current.missing)
	}
	return failedSources, err
}

// pullFromAllSources is pullMissing with allSources. It records in each pass the sources that answered.
func (r *Reconciler) pullFromAllSources(ctx context.Context, passes []*pass) error {
	before := r.config.GetMap() // A source of a later map may not be asked for every chunk.
	failedSources, err := r.pullMissing(ctx, passes, allSources)
	for _, current := range selectUnfinished(passes) {
		current.answeredSources = r.listPeers(before, current.order.prefix.GetFirstID(), failedSources)
	}
	return err
}

// forgetUnreferenced keeps only the missing bodies that one of two fresh lists names. If either is incomplete,
// the others may still be referenced, and the pass cannot be done.
func (r *Reconciler) forgetUnreferenced(ctx context.Context, passes []*pass, epochFloor uint64) {
	passes = selectUnfinished(passes)
	if len(passes) == 0 {
		return
	}
	query := listQuery{epochFloor: epochFloor}
	lists, answered := r.listReferences(ctx, passes, query, nil)
	r.confirmLists(ctx, passes, lists, query, answered)
	for index, list := range lists {
		current := passes[index]
		current.isComplete = current.isComplete && list.isComplete
		current.missing = slices.DeleteFunc(current.missing, func(candidate reference) bool {
			_, isListed := slices.BinarySearchFunc(list.references, candidate, compareReferences)
			return !isListed
		})
	}
}

// deleteUnlisted deletes the copies that a complete list lacks. It reports false if the store failed, or the
// history is in doubt.
func (r *Reconciler) deleteUnlisted(prefix body.Prefix, references []reference, epochFloor uint64) bool {
	var unlisted []body.StorageID
	for _, id := range r.config.Store.List(prefix) {
		for len(references) > 0 && compareIDs(&references[0].id, &id) < 0 {
			references = references[1:]
		}
		if len(references) == 0 || references[0].id != id {
			unlisted = append(unlisted, id)
		}
	}
	err := r.deleteUnpinned(unlisted, epochFloor)
	return err == nil || errors.Is(err, errCollectionPaused)
}

// deleteUnpinned is the only path on which the node deletes an intact copy.
func (r *Reconciler) deleteUnpinned(ids []body.StorageID, minEpoch uint64) error {
	if err := r.RecordHistory(); err != nil {
		return err
	}
	return r.config.Pins.DeleteUnpinned(ids, minEpoch, func(unpinned []body.StorageID) error {
		if r.config.GetMap().Settings.GetIsCollectionPaused() {
			return errCollectionPaused
		}
		deletedCount, err := r.config.Store.Delete(unpinned)
		r.Counters.DeletedBodies.Add(int64(deletedCount))
		if err != nil {
			r.config.Logger.Warn("cannot delete bodies", "error", err)
		}
		return err
	})
}
