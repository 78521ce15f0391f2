package reconcile

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/peerhealth"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	// A batch of passes shares its ListReferences calls. Its length follows the weight of the previous
	// batch: the bytes to pull, and referenceWeight for each reference. A reference takes about 150 bytes of memory,
	// so a batch takes 40 MB unless one placement group is larger. The first batch has one pass.
	maxBatchLength    = 64
	targetBatchWeight = 1 << 30
	referenceWeight   = 4 << 10

	minRetryDelay     = 500 * time.Millisecond
	maxRetryDoublings = 5
	// An order that waits this long for its fence pulls without one, which costs the index groups another list.
	auditFenceWait  = 10 * time.Second
	repairFenceWait = 3 * time.Second
	// An order that outlives its delivered report by this long runs again: a new root leader may lack the report.
	repeatDelay = 3 * time.Second
)

// Counters describes a Reconciler's work. The backlog is current, and the others are totals.
type Counters struct {
	BacklogBodies, BacklogBytes         atomic.Int64
	RepairedBodies, RepairedBytes       atomic.Int64
	DeletedBodies, MissingBodies        atomic.Int64
	DonePasses, UnfinishedPasses        atomic.Int64
	ListedReferences, FailedFetches     atomic.Int64
	FailedListings, RejectedCorruptions atomic.Int64
}

// order is the progress of one wire.ReconcileOrder.
type order struct {
	prefix        body.Prefix
	minEpochFloor uint64
	isRepair      bool
	isShared      bool
	isCollection  bool
	receiveTime   time.Time
	retryTime     time.Time
	failureCount  int    // consecutive passes that were not done
	attemptFloor  uint64 // the floor of the last pass
	hasListed     bool   // a pass has read a list
	hasPulled     bool   // a pass below minEpochFloor left nothing to pull
	isCollected   bool   // a collection is done
	isReporting   bool   // done, but the root group has not received the report
	// failedGroupID is an index group whose failure was all that kept the last pass from completing, or 0.
	failedGroupID uint32
	// recentFloor is that of the message, until a full pass has to replace the recent one.
	recentFloor uint64
	isRecent    bool
}

// Reconciler carries out the root group's orders. It is safe for concurrent use.
//
// A pass or a drop claims its prefix, and reads the map that it works from, under one lock. So work
// on overlapping prefixes is serialized, also across a doubling, and never follows work under a newer map.
type Reconciler struct {
	Counters Counters

	config  Config
	groups  groupHealth
	sources peerhealth.Tracker
	history historyState
	// rotationCount is the number of drawRotation calls.
	rotationCount       atomic.Uint64
	isPlacementDisputed atomic.Bool
	matchAdmission      matchAdmission
	// copiesPerGroup is that of the last placement group that was matched.
	copiesPerGroup atomic.Int64

	mutex       sync.Mutex
	orders      []*order // most urgent first
	claims      []body.Prefix
	batchLength int
	listed      listedFloors
	outbox      outbox
	restores    restoreQueue
	drops       dropProgress
	// leaderNodeIDs is from the last heartbeat's response.
	leaderNodeIDs []uint32
}

// New returns a Reconciler without orders. Before it runs, config.Pins must pin every body at the
// epoch that registered the node's incarnation.
func New(config Config) *Reconciler {
	return &Reconciler{config: config, batchLength: 1}
}

// replaceOrders keeps the progress of the orders that are unchanged. The caller holds the mutex.
func (r *Reconciler) replaceOrders(received []*wire.ReconcileOrder) {
	previous := make(map[body.Prefix]*order, len(r.orders))
	for _, existing := range r.orders {
		previous[existing.prefix] = existing
	}
	now := r.config.Runtime.Now()
	r.orders = make([]*order, 0, len(received))
	for _, message := range received {
		prefix, err := body.DecodePrefix(message.Prefix)
		if err != nil {
			r.config.Logger.Warn("ignored an invalid order", "error", err)
			continue
		}
		next := previous[prefix]
		isRecent := message.RecentFloor != 0
		if next == nil || next.minEpochFloor != message.MinEpochFloor || next.isCollection != message.IsCollection || next.isRecent != isRecent {
			next = &order{
				prefix: prefix, minEpochFloor: message.MinEpochFloor, isCollection: message.IsCollection, receiveTime: now,
				recentFloor: message.RecentFloor, isRecent: isRecent,
			}
		}
		next.isRepair, next.isShared = message.IsRepair, message.IsShared
		if next.isReporting && r.outbox.findReport(message.Prefix) < 0 {
			next.isReporting, next.retryTime = false, now.Add(repeatDelay)
		}
		r.orders = append(r.orders, next)
	}
}

// HasOrders reports whether the root group has outstanding orders for the node.
func (r *Reconciler) HasOrders() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.orders) > 0
}

// hasOnlyAudits is false also during an audit that other orders wait for, because it occupies one of the node's workers.
func (r *Reconciler) hasOnlyAudits() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return !slices.ContainsFunc(r.orders, func(candidate *order) bool { return !candidate.isAudit() })
}

// HasPendingRepair reports whether the node's repair, or its comparison for another member's, awaits its first pass.
// One that has failed may be repeated indefinitely.
func (r *Reconciler) HasPendingRepair() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	current := r.config.GetMap()
	return slices.ContainsFunc(r.orders, func(candidate *order) bool { return candidate.failureCount == 0 && candidate.servesRepair(current) })
}

// servesRepair is also true for a move, which a storage node cannot tell from a repair.
func (o *order) servesRepair(current *clustermap.Map) bool {
	return o.isRepair || o.isShared && len(current.FindPlacementGroup(o.prefix.GetFirstID()).GetPreviousMembers()) > 0
}

// getFenceWait is 0 for the repair of a placement group that may have only one copy left.
func (o *order) getFenceWait(current *clustermap.Map) time.Duration {
	group := current.FindPlacementGroup(o.prefix.GetFirstID())
	switch {
	case !o.isRepair:
		return auditFenceWait
	case len(group.PreviousMembers) == 1 && !slices.ContainsFunc(group.Members, func(nodeID uint32) bool { return !current.IsUp(nodeID) }):
		return repairFenceWait
	default:
		return 0
	}
}

// getAwaitedGroup returns the index group that must answer before an audit lists the others again, or 0. Other orders do not
// wait, because the group's ranges may have a new owner, and the next audit is too late for them.
func (o *order) getAwaitedGroup() uint32 {
	if !o.isAudit() {
		return 0
	}
	return o.failedGroupID
}

func (o *order) isAudit() bool { return !o.isRepair && !o.isShared }

func (o *order) isDue(now time.Time, current *clustermap.Map) bool {
	switch {
	case o.isReporting, o.isCollected, o.isCollection && current.EpochFloor < o.minEpochFloor:
		return false
	case current.EpochFloor >= o.minEpochFloor:
		return o.attemptFloor < o.minEpochFloor || !now.Before(o.retryTime)
	default:
		return !o.hasPulled && !now.Before(o.retryTime) && now.Sub(o.receiveTime) >= o.getFenceWait(current)
	}
}

// Batch is a set of claimed passes that share their floor and their ListReferences calls.
type Batch struct {
	reconciler *Reconciler
	passes     []*pass
	epochFloor uint64
}

// ClaimBatch returns the most urgent passes that are due, or nil. The caller must run the batch.
// An order can become due after a heartbeat or a new map.
func (r *Reconciler) ClaimBatch() *Batch {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	current, now := r.config.GetMap(), r.config.Runtime.Now()
	var passes []*pass
	for _, candidate := range r.orders {
		// An audit would keep a batch from sharing its scans.
		if len(passes) > 0 && (len(passes) == r.getBatchLength(passes[0]) || passes[0].order.isShared && !candidate.isShared) {
			break
		}
		// A repair does not wait for the lists of other passes.
		if len(passes) > 0 && (passes[0].recentFloor != candidate.recentFloor || passes[0].isRepair != candidate.isRepair) {
			continue
		}
		// An order for another prefix length waits for the next map or is replaced by the next heartbeat.
		if candidate.prefix.Length == current.PrefixLength && r.hasOrderedRole(current, candidate) &&
			candidate.isDue(now, current) && r.tryClaim(candidate.prefix) {
			passes = append(passes, &pass{
				order: candidate, failureCount: candidate.failureCount, isRepair: candidate.isRepair, epochFloor: current.EpochFloor,
				minSharedFloor: r.getMinSharedFloor(candidate, current), failedGroupID: candidate.getAwaitedGroup(),
				recentFloor: candidate.recentFloor,
			})
		}
	}
	if len(passes) == 0 {
		return nil
	}
	return &Batch{r, passes, current.EpochFloor}
}

// Run reconciles the batch's placement groups, and queues their reports for the next heartbeat.
func (b *Batch) Run(ctx context.Context) {
	r := b.reconciler
	if b.passes[0].recentFloor != 0 {
		r.runRecentPasses(ctx, b.passes, b.epochFloor)
	} else {
		r.adaptBatchLength(b.passes, r.runPasses(ctx, b.passes, b.epochFloor))
	}

	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, finished := range b.passes {
		r.releaseClaim(finished.order.prefix)
		r.listed.raiseFloor(finished.order.prefix, finished.listedFloor)
		if ctx.Err() == nil {
			r.recordPass(finished)
		}
	}
}

func (r *Reconciler) getBatchLength(first *pass) int {
	if first.recentFloor != 0 {
		return maxBatchLength
	}
	return r.batchLength
}

// adaptBatchLength never lengthens batches after an incomplete pass. Its weight lacks the lists that failed,
// and a batch holds all of its references in memory.
func (r *Reconciler) adaptBatchLength(passes []*pass, weight int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	limit := maxBatchLength
	if slices.ContainsFunc(passes, func(finished *pass) bool { return !finished.isComplete }) {
		limit = r.batchLength
	}
	r.batchLength = int(max(1, min(targetBatchWeight*int64(len(passes))/max(weight, 1), int64(limit))))
}

func (r *Reconciler) isMember(current *clustermap.Map, id body.StorageID) bool {
	return slices.Contains(current.FindPlacementGroup(id).GetMembers(), r.config.NodeID)
}

func (r *Reconciler) hasOrderedRole(current *clustermap.Map, candidate *order) bool {
	if candidate.isCollection {
		return slices.Contains(current.FindPlacementGroup(candidate.prefix.GetFirstID()).GetPreviousMembers(), r.config.NodeID)
	}
	return r.isMember(current, candidate.prefix.GetFirstID())
}

func overlapsAny(prefixes []body.Prefix, prefix body.Prefix) bool {
	return slices.ContainsFunc(prefixes, func(other body.Prefix) bool {
		return other.Contains(prefix.GetFirstID()) || prefix.Contains(other.GetFirstID())
	})
}

func (r *Reconciler) tryClaim(prefix body.Prefix) bool {
	if overlapsAny(r.claims, prefix) {
		return false
	}
	r.claims = append(r.claims, prefix)
	return true
}

func (r *Reconciler) releaseClaim(prefix body.Prefix) {
	r.claims = slices.DeleteFunc(r.claims, func(claimed body.Prefix) bool { return claimed == prefix })
}

func (r *Reconciler) recordPass(finished *pass) {
	progress := finished.order
	progress.hasListed = progress.hasListed || finished.listedFloor != 0
	if finished.needsFullPass {
		progress.recentFloor = 0
		return
	}
	// A report of a collection would claim every body, for a node that may be a member again by then.
	if progress.isCollection {
		progress.isCollected = finished.isComplete
	} else {
		r.outbox.addReport(finished.buildReport())
	}
	r.Counters.MissingBodies.Add(int64(finished.countMissing()))
	progress.attemptFloor, progress.failedGroupID = finished.epochFloor, 0
	if !finished.isComplete && finished.countMissing() == 0 {
		progress.failedGroupID = finished.failedGroupID
	}
	if finished.isComplete && finished.countMissing() == 0 {
		r.Counters.DonePasses.Add(1)
		progress.hasPulled, progress.isReporting, progress.failureCount = true, finished.epochFloor >= progress.minEpochFloor, 0
		return
	}
	r.Counters.UnfinishedPasses.Add(1)
	progress.retryTime = r.config.Runtime.Now().Add(minRetryDelay << min(progress.failureCount, maxRetryDoublings))
	progress.failureCount++
}
