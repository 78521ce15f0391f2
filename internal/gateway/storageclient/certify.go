package storageclient

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/peerhealth"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

const (
	// batchItemOverhead is the weight of an item in a batch beyond its body, which bounds the item count.
	batchItemOverhead = 1 << 10
	storeTimeout      = 9 * time.Second
	minRoundTimeout   = 250 * time.Millisecond
	// A small body leaves a silent group after this long, which doubles with each of its rounds.
	minChosenRoundTimeout = 100 * time.Millisecond
	roundCheckInterval    = 50 * time.Millisecond
	minWindowPollDelay    = 2 * time.Millisecond
	maxWindowPollDelay    = 100 * time.Millisecond
)

// ErrTooFewCopies reports that a Certification with IsReverificationOnly needs the body's bytes or a repair.
var ErrTooFewCopies = errors.New("too few members of its placement group have the value; retry, or upload it")

var (
	errPlacementChanged = errors.New("the body's placement group changed")
	errWindowsFull      = errors.New("the storage nodes are overloaded: the send windows of the value's members are full")
	errTooFewAnswers    = errors.New("too few members answered; see `certkv status`")
)

// Certification is what one put remembers from round to round.
type Certification struct {
	TenantID uint64
	Upload   *Upload
	// IsDuplicate makes the next round ask all members to verify their copies again. It must follow from the tenant's own keys.
	IsDuplicate bool
	// IsReverificationOnly is set if Upload has no bytes.
	IsReverificationOnly bool
	// IsUrgent sends the stores, and all that wait for the next write round, at once.
	IsUrgent bool
	// Placement is that of the last receipts. A small body chooses another unless its holders can be of use.
	Placement body.Placement
	// Epoch is that of the last receipts. The next round uses it unless the placement group needs a newer one.
	Epoch uint64
	// EndsRound is set if the last receipts were also the last ones that their batch of stores waited for.
	EndsRound bool
	// holders probably stored the body in an earlier round, and are asked only to verify it again.
	holders           []uint32
	isPlacementChosen bool
	// receipts are those of the last round, which may be too few.
	receipts []*wire.Receipt
	// roundCount is the number of rounds that were cut short to ask a failed member again.
	roundCount int
	// firstFullAt is when a full member first refused the body.
	firstFullAt time.Time
}

// ReplaceUpload makes the next round store another body, which the holders of the last one lack.
func (c *Certification) ReplaceUpload(upload *Upload) {
	c.Upload, c.holders, c.receipts = upload, nil, nil
}

func (c *Certification) getBodyRef() body.Ref {
	return body.NewRef(c.Upload.Hash, uint32(c.Upload.Size), c.Placement)
}

// storeRound sends a body to its members once.
type storeRound struct {
	epoch  uint64
	upload *Upload
	ref    body.Ref
	waiter *eventloop.Task
	timing peerhealth.StoreRound
	// The node cacheNodeID caches the body for tenantID.
	tenantID    uint64
	cacheNodeID uint32
	// batchCounter counts the bodies that were sent together with this one, and lack receipts.
	batchCounter atomic.Pointer[atomic.Int32]

	mutex       sync.Mutex
	results     []storeResult // those that the waiter has not taken
	storedCount int

	// A round is cold in the CPU cache at each step, so it holds the arrays of its slices.
	resultArray  [body.MaxMemberCount]storeResult
	targetArray  [body.MaxMemberCount]uint32
	receipts     [body.MaxMemberCount]wire.Receipt
	receiptArray [body.MaxMemberCount]*wire.Receipt
}

// addResult wakes the waiter only for a failure, and for the receipt that completes the round.
func (r *storeRound) addResult(result storeResult) {
	r.mutex.Lock()
	isComplete := r.ref.GetRedundancy().IsDurable(r.storedCount)
	if r.results = append(r.results, result); result.isStored() {
		r.storedCount++
	}
	shouldWake := !isComplete && (!result.isStored() || r.ref.GetRedundancy().IsDurable(r.storedCount))
	r.mutex.Unlock()
	if shouldWake {
		r.waiter.Wake()
	}
}

func (r *storeRound) takeResult() (result storeResult, ok bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if ok = len(r.results) > 0; ok {
		result, r.results = r.results[0], r.results[1:]
	}
	return result, ok
}

type storeTask struct {
	*storeRound
	nodeID           uint32
	isReverification bool
}

type storeResult struct {
	nodeID    uint32
	status    wire.StoreStatus
	signature []byte
	mapEpoch  uint64
	err       error
}

func (r *storeResult) isStored() bool {
	return r.err == nil && r.status == wire.StoreStatus_STORE_STATUS_STORED
}

// Certify runs one round, and returns receipts as soon as enough domains hold the body. The remaining write continues
// in the background. Members are in distinct domains; the index group checks that again.
func (c *Client) Certify(task *eventloop.Task, certification *Certification, deadline time.Time) ([]*wire.Receipt, error) {
	task.MarkDeferrable() // The puts of a round wake together, and a get has a fifth of their latency limit.
	choice := c.placeBody(certification)
	if err := c.waitForWindows(task, certification, choice, deadline); err != nil {
		return nil, err
	}
	clusterMap, upload, ref := c.Maps.Get(), certification.Upload, certification.getBodyRef()
	group := clusterMap.FindPlacementGroup(ref.StorageID)
	if !ref.GetRedundancy().IsDurable(len(group.GetMembers())) {
		return nil, errors.New("the cluster has too few storage nodes; start or add some")
	}
	certification.Epoch = max(cmp.Or(certification.Epoch, c.settledEpoch.Load()), clusterMap.EpochFloor, group.ChangedEpoch)
	round := &storeRound{epoch: certification.Epoch, upload: upload, ref: ref, waiter: task}
	round.tenantID, round.cacheNodeID = certification.TenantID, selectCacheNode(group.Members, ref)
	round.results = round.resultArray[:0]
	if certification.IsDuplicate || certification.IsReverificationOnly {
		certification.holders, certification.IsDuplicate = slices.Clone(group.Members), false
	}
	pendingCount := c.startStores(round, clusterMap, group.Members, certification.holders)
	if certification.IsUrgent {
		c.stores.Flush()
	}

	receipts, cause := round.receiptArray[:0:ref.GetRedundancy().DurableCount], errTooFewAnswers
	fullCount := 0
	var addedIDs []uint32
	for len(receipts) < cap(receipts) && len(receipts)+pendingCount >= cap(receipts) {
		result, hasResult := round.takeResult()
		if !hasResult && !task.WaitUntil(time.Now().Add(roundCheckInterval), func() bool { result, hasResult = round.takeResult(); return hasResult }) {
			if c.Maps.Get().FindPlacementGroup(ref.StorageID).ChangedEpoch > round.epoch {
				cause = errPlacementChanged
				break
			} else if c.isRoundOver(round, choice, certification.roundCount, deadline) {
				certification.roundCount++
				break
			}
			// A member that was skipped may store the body sooner than a silent one answers.
			startedIDs := c.startMissingStores(round, group.Members, slices.Concat(selectTargets(nil, clusterMap, group.Members), addedIDs), certification.holders)
			addedIDs, pendingCount = append(addedIDs, startedIDs...), pendingCount+len(startedIDs)
			continue
		}
		pendingCount--
		err := certification.recordResult(result, c.Maps.Get().Epoch)
		if err == nil {
			signed := &round.receipts[len(receipts)]
			signed.NodeId, signed.Signature, receipts = result.nodeID, result.signature, append(receipts, signed)
			continue
		}
		if result.status == wire.StoreStatus_STORE_STATUS_FULL && c.fullNodes.recordRefusedPut(certification, result.nodeID, time.Now()) {
			if fullCount++; len(group.Members)-fullCount < cap(receipts) && !choice.isHealthy { // Otherwise another group may have space.
				return nil, ErrFull
			}
		}
		if certification.IsReverificationOnly && result.status == wire.StoreStatus_STORE_STATUS_ABSENT && len(receipts)+pendingCount < cap(receipts) {
			return nil, ErrTooFewCopies
		}
		cause = fmt.Errorf("node %s: %w", clusterMap.Nodes[result.nodeID].GetName(), err)
		if slices.Contains(addedIDs, result.nodeID) { // Its failure is no reason to discard the stores in progress.
			continue
		}
		// This member may recover sooner than a silent one answers.
		retryDelay := (minRoundTimeout + estimateTransferTime(upload.Size)) << certification.roundCount
		deadline = time.Now().Add(min(retryDelay, time.Until(deadline)))
	}
	certification.receipts = receipts
	counter := round.batchCounter.Load()
	certification.EndsRound = counter != nil && counter.Add(-1) == 0
	if len(receipts) < cap(receipts) {
		return nil, fmt.Errorf("body %s was stored in %d failure domains, expected %d: %w", upload.Hash, len(receipts), cap(receipts), cause)
	}
	certification.Epoch = round.epoch
	return receipts, nil
}

// placeBody sets certification.Placement, and returns the zero choice unless it has chosen that. Release 33871786
// would take a chosen prefix for damage, so that needs feature level 3.
func (c *Client) placeBody(certification *Certification) placementChoice {
	clusterMap := c.Maps.Get()
	if certification.IsReverificationOnly || certification.Upload.Size > body.MaxChosenSize ||
		!clusterMap.HasFeatureLevel(release.FeatureLevel3) || len(clusterMap.PlacementGroups) == 0 {
		return placementChoice{}
	}
	if certification.isPlacementChosen && len(certification.receipts) > 0 { // A holder renews its receipt without a write.
		certification.holders = nil
		for _, receipt := range certification.receipts {
			certification.addHolder(receipt.NodeId)
		}
		if c.placements.canCertify(clusterMap, certification.getBodyRef().StorageID, certification.holders) {
			return placementChoice{placement: certification.Placement, isHealthy: true}
		}
	}
	choice := c.placements.placeBody(clusterMap, certification.Upload.Size)
	certification.Placement, certification.isPlacementChosen, certification.holders = choice.placement, true, nil
	return choice
}

func (c *Client) isAvoided(nodeID uint32, now time.Time) bool {
	return c.health.IsAvoidedForStores(nodeID, now) || c.fullNodes.hasRefusedRecently(nodeID, now)
}

// isRoundOver reports whether a round should stop waiting for silent members. A chosen one can start again elsewhere,
// but only once its members count as unusable: the next round could otherwise repeat the stores on the same nodes.
func (c *Client) isRoundOver(round *storeRound, choice placementChoice, earlierRoundCount int, deadline time.Time) bool {
	canLeave := choice.placement != body.PlacedByHash && time.Since(round.timing.StartedAt) > minChosenRoundTimeout<<earlierRoundCount
	return time.Now().After(deadline) ||
		canLeave && !c.placements.canCertify(c.Maps.Get(), round.ref.StorageID, nil) && c.placements.hasHealthyGroup(c.Maps.Get())
}

// waitForWindows waits until enough members for a certificate can be sent the body, so one slow member delays no put.
func (c *Client) waitForWindows(task *eventloop.Task, certification *Certification, choice placementChoice, deadline time.Time) error {
	if choice.isHealthy || certification.IsDuplicate || certification.IsReverificationOnly {
		return nil
	}
	lane, ref := selectStoreLane(certification.Upload.Size), certification.getBodyRef()
	for delay := minWindowPollDelay; ; delay = min(2*delay, maxWindowPollDelay) {
		clusterMap, now, openCount := c.Maps.Get(), time.Now(), 0
		targets := selectTargets(make([]uint32, 0, body.MaxMemberCount), clusterMap, clusterMap.FindPlacementGroup(ref.StorageID).GetMembers())
		for _, nodeID := range targets {
			if slices.Contains(certification.holders, nodeID) || c.health.IsWindowOpen(nodeID, lane, now, deadline) {
				openCount++
			}
		}
		if openCount >= min(len(targets), ref.GetRedundancy().DurableCount) {
			return nil
		}
		if deadline.Sub(now) <= delay {
			return errWindowsFull
		}
		task.Sleep(delay)
	}
}

func selectStoreLane(size int) rpc.Lane {
	if size <= maxBatchedBodySize {
		return rpc.LaneData
	}
	return selectUnbatchedLane(size)
}

// selectTargets returns the members that are up, in the array of scratch, or all members if too few are up.
func selectTargets(scratch []uint32, clusterMap *clustermap.Map, members []uint32) []uint32 {
	// A skipped member needs no report of damage: its return or replacement has a later epoch, and is reconciled.
	targets := slices.DeleteFunc(append(scratch, members...), func(nodeID uint32) bool { return !clusterMap.IsUp(nodeID) })
	if !body.Replication.IsDurable(len(targets)) {
		return members
	}
	return targets
}

func (c *Client) startStores(round *storeRound, clusterMap *clustermap.Map, members, holders []uint32) (startedCount int) {
	targets := selectTargets(make([]uint32, 0, body.MaxMemberCount), clusterMap, members)
	round.timing = peerhealth.StoreRound{
		StartedAt: time.Now(), TransferTime: estimateTransferTime(round.upload.Size),
		PendingNodeIDs: append(round.targetArray[:0], targets...), HasReverification: len(holders) > 0,
	}
	c.sendOrQueue(round, targets, holders)
	return len(targets)
}

// startMissingStores adds to round the targets of the latest map that are not in askedIDs.
func (c *Client) startMissingStores(round *storeRound, members, askedIDs, holders []uint32) (startedIDs []uint32) {
	for _, nodeID := range selectTargets(nil, c.Maps.Get(), members) {
		if !slices.Contains(askedIDs, nodeID) {
			startedIDs = append(startedIDs, nodeID)
		}
	}
	c.sendOrQueue(round, startedIDs, holders)
	return startedIDs
}

// sendOrQueue puts the queued stores into one batch, so that the put cannot commit before its last store has started.
func (c *Client) sendOrQueue(round *storeRound, nodeIDs, holders []uint32) {
	queued := make([]storeTask, 0, body.MaxMemberCount)
	round.upload.otherUserCount.Add(int32(len(nodeIDs)))
	for _, nodeID := range nodeIDs {
		if task := (storeTask{round, nodeID, slices.Contains(holders, nodeID)}); task.isReverification || round.upload.Size <= maxBatchedBodySize {
			queued = append(queued, task)
		} else {
			c.sendStoreRequest(selectUnbatchedLane(round.upload.Size), nodeID, []storeTask{task})
		}
	}
	if len(queued) > 0 {
		c.stores.Add(queued...)
		if c.Loop.Pacing.AddToRound() {
			c.stores.Flush()
		}
	}
}

// recordResult returns nil if result holds a receipt, and prepares the next round.
func (c *Certification) recordResult(result storeResult, newestEpoch uint64) error {
	if result.err != nil {
		return result.err
	}
	switch result.status {
	case wire.StoreStatus_STORE_STATUS_STORED:
		if !c.isPlacementChosen { // placeBody takes those from the receipts, so that a first round allocates no list.
			c.addHolder(result.nodeID)
		}
		return nil
	case wire.StoreStatus_STORE_STATUS_STALE_EPOCH:
		c.Epoch = min(result.mapEpoch, newestEpoch)
		if c.Upload.Size >= wire.MinKeptStaleUploadSize {
			c.addHolder(result.nodeID)
		}
	default:
		c.holders = slices.DeleteFunc(c.holders, func(nodeID uint32) bool { return nodeID == result.nodeID })
	}
	return describeRefusal(result.status)
}

func (c *Certification) addHolder(nodeID uint32) {
	if !slices.Contains(c.holders, nodeID) {
		c.holders = append(c.holders, nodeID)
	}
}
