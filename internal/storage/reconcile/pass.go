package reconcile

import (
	"context"
	"errors"
	"slices"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// maxReportedIDs bounds the missing bodies that one report names. Its count includes them all.
const maxReportedIDs = 8192

// LookupBatchLength lookups in the store are one slice of throttled work.
const LookupBatchLength = 2048

var errCollectionPaused = errors.New("collection is paused")

// pass is one reconciliation of one placement group.
type pass struct {
	order *order // its prefix and isCollection are constant; the rest is guarded by Reconciler.mutex
	// failureCount and isRepair are those of the order when the pass started.
	failureCount int
	isRepair     bool
	// failedGroupID is an index group that has not answered, or 0. At the start, it is that of order.getAwaitedGroup.
	failedGroupID uint32
	// minSharedFloor is the result of getMinSharedFloor.
	minSharedFloor uint64
	// epochFloor is that of the batch, or the lower one under which another member started a shared scan.
	epochFloor uint64
	// listedFloor is the highest floor of a snapshot that answered.
	listedFloor uint64
	// isComplete: two lists were complete, and each listed body is fsynced here, in missing or unresolved, or no longer referenced.
	isComplete bool
	// isCollected is that of wire.ReconcileReport.
	isCollected bool
	missing     []reference
	// unresolved has the fingerprints whose bodies the pass has yet to identify. listedCount is that of the first list.
	unresolved  fingerprintSet
	listedCount int
	// unmatched are the copies that the first comparison found to match no fingerprint, so that the deletion need not hash the others again.
	unmatched        []reference
	hasMatchedCopies bool
	// firstSnapshots are the fenced snapshots of the first list.
	firstSnapshots []ReplicaResponse
	// isUncompared: a previous member that is up has not answered, and may hold a body with a stored one's fingerprint.
	isUncompared bool
	// answeredSources were asked for all of missing, and supplied none of it.
	answeredSources []uint32
	// recentFloor is that of the order when the pass started. If it is not 0, isComplete covers only the puts since then.
	recentFloor uint64
	// needsFullPass is set by a recent pass that cannot succeed.
	needsFullPass bool
}

func (p *pass) countMissing() int { return len(p.missing) + len(p.unresolved.values) }

func (p *pass) buildReport() *wire.ReconcileReport {
	var opaque []reference
	for _, fingerprint := range p.unresolved.values[:min(len(p.unresolved.values), maxReportedIDs)] {
		opaque = append(opaque, reference{id: fingerprint.GetOpaqueID()})
	}
	named, _ := mergeReferences(p.missing, opaque)
	return &wire.ReconcileReport{
		Prefix: p.order.prefix.Encode(), EpochFloor: p.epochFloor, IsComplete: p.isComplete,
		MissingCount: uint32(p.countMissing()), MissingStorageIds: concatenateIDs(named[:min(len(named), maxReportedIDs)]),
		AnsweredNodeIds: p.answeredSources, RecentFloor: p.recentFloor, IsCollected: p.isCollected,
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
		current.failedGroupID, current.listedCount = failedGroupID, len(lists[index].references)+len(lists[index].fingerprints.values)
		current.firstSnapshots = lists[index].fencedSnapshots
		r.addNeededBodies(current, &lists[index])
	}
	// The first list suffices for pulls, so a repair does not wait for the second. That is read while it can be shared.
	// Other passes wait, because under writes each would match its bodies again for what the second list adds.
	var err error
	var gainedLists []referenceList
	silent, repairs := &silentPeers{}, selectItems(passes, func(current *pass) bool { return current.isRepair })
	r.config.Runtime.RunAll(2, 2, func(taskIndex int) {
		if taskIndex == 0 {
			r.resolveFingerprints(ctx, repairs, healthySources, silent)
			weight = computeWeight(passes)
			_, err = r.pullMissing(ctx, repairs, healthySources)
		} else {
			gainedLists = r.confirmLists(ctx, passes, lists, query, answered)
		}
	})
	var extended []*pass
	for index, current := range passes {
		if r.addNeededBodies(current, &gainedLists[index]) || !current.isRepair {
			extended = append(extended, current)
		}
	}
	r.resolveFingerprints(ctx, extended, healthySources, silent)
	if err == nil {
		_, err = r.pullMissing(ctx, extended, healthySources)
	}
	// Deletion goes on after a failed pull, because it makes room on a full disk.
	for index, current := range passes {
		current.isComplete = lists[index].isComplete && !current.isUncompared
		if lists[index].isComplete && ctx.Err() == nil {
			if !r.deleteUnlisted(current, &lists[index], current.epochFloor) {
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
			current.isComplete, current.missing, current.unresolved.values = false, nil, nil // other nodes may well have them
		}
	}
	return weight
}

func computeWeight(passes []*pass) (weight int64) {
	for _, current := range passes {
		weight += int64(current.listedCount)*referenceWeight + sumSizes(current.missing)
	}
	return weight
}

// selectUnfinished returns the passes that still lack a body.
func selectUnfinished(passes []*pass) []*pass {
	return slices.DeleteFunc(slices.Clone(passes), func(current *pass) bool { return current.countMissing() == 0 })
}

// addNeededBodies reports whether list names a body that current may have to pull. A previous member pulls none.
func (r *Reconciler) addNeededBodies(current *pass, list *referenceList) bool {
	if current.order.isCollection {
		return false
	}
	absent := r.selectAbsent(list.references)
	current.missing, _ = mergeReferences(current.missing, absent)
	current.unresolved.merge(list.fingerprints)
	return len(absent)+len(list.fingerprints.values) > 0
}

// selectAbsent may return a part of references itself.
func (r *Reconciler) selectAbsent(references []reference) []reference {
	work := r.config.CPUThrottle.StartWork()
	isStored := make([]bool, len(references))
	for start := 0; start < len(references); start += LookupBatchLength {
		r.config.Store.FindCopies(min(LookupBatchLength, len(references)-start),
			func(idIndex int) *body.StorageID { return &references[start+idIndex].id }, func(idIndex int, _ uint64) { isStored[start+idIndex] = true })
		work.Pause()
	}
	index := -1
	return selectItems(references, func(reference) bool { index++; return !isStored[index] })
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
	silent := &silentPeers{}
	r.resolveFingerprints(ctx, passes, allSources, silent)
	failedSources, err := r.pullMissing(ctx, passes, allSources)
	for _, current := range selectUnfinished(passes) {
		current.answeredSources = r.listPeers(before, current.order.prefix.GetFirstID(), slices.Concat(failedSources, silent.nodeIDs))
	}
	return err
}

// forgetUnreferenced keeps only the missing bodies that one of two fresh lists names. If either is incomplete,
// the others may still be referenced, and the pass cannot be done. A head that no group owns may outlive its body.
func (r *Reconciler) forgetUnreferenced(ctx context.Context, passes []*pass, epochFloor uint64) {
	passes = selectUnfinished(passes)
	if len(passes) == 0 {
		return
	}
	// Fingerprints show that the cluster has feature level 3. Below it, a replica may refuse the option.
	hasFingerprints := slices.ContainsFunc(passes, func(current *pass) bool { return len(current.unresolved.keys) > 0 })
	query := listQuery{epochFloor: epochFloor, omitsUnownedKeys: hasFingerprints}
	lists, answered := r.listReferences(ctx, passes, query, nil)
	r.confirmLists(ctx, passes, lists, query, answered)
	for index, list := range lists {
		current := passes[index]
		current.isComplete = current.isComplete && list.isComplete && !current.isUncompared
		fingerprints, previousCount := newFingerprintIndex(list.fingerprints), len(current.unresolved.values)
		current.missing = selectItems(current.missing, func(candidate reference) bool { return list.hasBody(candidate.id, fingerprints) })
		current.unresolved.values = selectItems(current.unresolved.values, func(fingerprint body.Fingerprint) bool {
			_, isListed := fingerprints.findValue(fingerprint)
			return isListed
		})
		if len(current.unresolved.values) < previousCount && mayHaveNewFingerprints(current.firstSnapshots, list.fencedSnapshots) {
			current.isComplete = false
		}
	}
}

// deleteUnlisted deletes the copies that a complete list lacks. It reports false if the store failed, or the
// history is in doubt.
func (r *Reconciler) deleteUnlisted(current *pass, list *referenceList, epochFloor uint64) bool {
	var ids []body.StorageID
	if !current.hasMatchedCopies {
		ids = r.config.Store.List(current.order.prefix)
	}
	for _, candidate := range r.sortReferences(current.unmatched, current.order.prefix) {
		ids = append(ids, candidate.id)
	}
	work := r.config.CPUThrottle.StartWork()
	fingerprints := newFingerprintIndex(list.fingerprints)
	unlisted := slices.DeleteFunc(ids, func(id body.StorageID) bool {
		work.CountStep()
		return list.hasBody(id, fingerprints)
	})
	work.Pause()
	isPostponed, err := r.deleteUnpinned(unlisted, epochFloor)
	current.isCollected = err == nil && !isPostponed && r.config.GetMap().HasFeatureLevel(release.FeatureLevel3)
	return err == nil || errors.Is(err, errCollectionPaused)
}

// deleteUnpinned is the only path on which the node deletes an intact copy.
func (r *Reconciler) deleteUnpinned(ids []body.StorageID, minEpoch uint64) (isPostponed bool, err error) {
	if err := r.RecordHistory(); err != nil {
		return false, err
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
