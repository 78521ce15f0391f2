package gateway

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/clustermap"
	"github.com/corvane/certkv/internal/rpc"
	"github.com/corvane/certkv/internal/wire"
)

const (
	// batchItemOverhead is the weight of an item in a batch beyond its body, which bounds the item count.
	batchItemOverhead  = 1 << 10
	minRoundTimeout    = 250 * time.Millisecond
	roundCheckInterval = 50 * time.Millisecond
)

var (
	errPlacementChanged = errors.New("the body's placement group changed")
	errTooFewAnswers    = errors.New("too few members answered")
)

// certification collects the receipts of one put.
type certification struct {
	upload *Upload // nil for a write without receipts
	// epoch is used by the next round unless the placement group needs a newer one.
	epoch uint64
	// holders probably stored the body in an earlier round, and are asked only to renew their receipts.
	holders []uint32
	// roundCount is the number of rounds that were cut short to ask a failed member again.
	roundCount int
}

// storeRound sends a body to its members once. It ends as soon as enough domains hold the body at its
// epoch, or cannot. The remaining write continues in the background.
type storeRound struct {
	epoch uint64

	mutex        sync.Mutex
	write        *pendingWrite // nil once the round has ended
	pendingCount int
	deadline     time.Time
	lastErr      error
	receipts     [clustermap.MinDomainCount]wire.Receipt
	receiptCount int
}

type storeTask struct {
	nodeID    uint32
	upload    *Upload
	isRenewal bool
	round     *storeRound
}

type storeResult struct {
	nodeID    uint32
	status    wire.StoreStatus
	signature []byte
	mapEpoch  uint64
	err       error
}

// startStoreRound queues the commit of w once it has receipts, and otherwise ends its attempt.
func (g *Gateway) startStoreRound(w *pendingWrite) {
	c, current := &w.certification, g.Maps.Get()
	group := current.FindPlacementGroup(c.upload.Hash)
	if len(group.GetMembers()) < clustermap.MinDomainCount {
		w.failAttempt(errors.New("the cluster has too few storage nodes"))
		return
	}
	c.epoch = max(c.epoch, current.EpochFloor, group.ChangedEpoch)
	round := &storeRound{write: w, epoch: c.epoch, deadline: w.deadline, lastErr: errTooFewAnswers}
	upCount := 0
	for _, nodeID := range group.Members {
		if current.IsUp(nodeID) {
			upCount++
		}
	}
	tasks := make([]storeTask, 0, 3)
	for _, nodeID := range group.Members {
		// A skipped member needs no report of damage: its return or replacement has a later epoch, and is reconciled.
		if upCount < clustermap.MinDomainCount || current.IsUp(nodeID) {
			tasks = append(tasks, storeTask{nodeID, c.upload, slices.Contains(c.holders, nodeID), round})
		}
	}
	round.pendingCount = len(tasks)
	c.upload.userCount.Add(int32(len(tasks)))
	// The round may end, and w may be reused, before the last task is sent.
	for _, task := range tasks {
		if task.isRenewal || len(task.upload.Data) <= maxBatchedBodySize {
			g.stores.add(task)
		} else {
			g.sendStoreRequest(selectUnbatchedLane(len(task.upload.Data)), task.nodeID, []storeTask{task})
		}
	}
}

// addResult counts a member's answer. Members are in distinct domains; the index group checks that again.
func (r *storeRound) addResult(g *Gateway, result storeResult) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.write == nil {
		return
	}
	c, current := &r.write.certification, g.Maps.Get()
	r.pendingCount--
	if err := c.recordResult(result, current.Epoch); err != nil {
		r.lastErr = fmt.Errorf("node %s: %w", current.Nodes[result.nodeID].GetName(), err)
		// This member may recover sooner than a silent one answers.
		if retryTime := time.Now().Add((minRoundTimeout + estimateTransferTime(len(c.upload.Data))) << c.roundCount); retryTime.Before(r.deadline) {
			r.deadline = retryTime
		}
	} else {
		r.receipts[r.receiptCount].NodeId, r.receipts[r.receiptCount].Signature = result.nodeID, result.signature
		r.receiptCount++
	}
	if r.receiptCount == len(r.receipts) {
		r.queueCommit(g)
	} else if r.receiptCount+r.pendingCount < len(r.receipts) {
		r.fail(r.lastErr)
	}
}

// checkProgress ends a round that waits for a silent member in vain.
func (r *storeRound) checkProgress(current *clustermap.Map, now time.Time) (isRunning bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.write == nil {
		return false
	}
	if c := &r.write.certification; current.FindPlacementGroup(c.upload.Hash).ChangedEpoch > r.epoch {
		r.fail(errPlacementChanged)
	} else if now.After(r.deadline) {
		c.roundCount++
		r.fail(r.lastErr)
	}
	return r.write != nil
}

func (r *storeRound) queueCommit(g *Gateway) {
	w := r.write
	r.write = nil
	w.certification.epoch, w.write.Epoch, w.write.Receipts = r.epoch, r.epoch, make([]*wire.Receipt, len(r.receipts))
	for index := range r.receipts {
		w.write.Receipts[index] = &r.receipts[index]
	}
	g.commits.add(w)
}

func (r *storeRound) fail(cause error) {
	w := r.write
	r.write = nil
	w.failAttempt(fmt.Errorf("body %s was stored in %d failure domains, expected %d: %w", w.certification.upload.Hash, r.receiptCount, len(r.receipts), cause))
}

// recordResult returns nil if result holds a receipt, and prepares the next round.
func (c *certification) recordResult(result storeResult, newestEpoch uint64) error {
	if result.err != nil {
		return result.err
	}
	switch result.status {
	case wire.StoreStatus_STORE_STATUS_STORED:
		c.addHolder(result.nodeID)
		return nil
	case wire.StoreStatus_STORE_STATUS_STALE_EPOCH:
		c.epoch = min(result.mapEpoch, newestEpoch)
		if len(c.upload.Data) >= wire.MinKeptStaleUploadSize {
			c.addHolder(result.nodeID)
		}
	default:
		c.holders = slices.DeleteFunc(c.holders, func(nodeID uint32) bool { return nodeID == result.nodeID })
	}
	return errors.New(result.status.String())
}

func (c *certification) addHolder(nodeID uint32) {
	if !slices.Contains(c.holders, nodeID) {
		c.holders = append(c.holders, nodeID)
	}
}

func (g *Gateway) sendStores(tasks []storeTask) {
	describe := func(task storeTask) (uint32, int) { return task.nodeID, len(task.upload.Data) + batchItemOverhead }
	splitBatch(tasks, maxBatchBytes, describe, func(nodeID uint32, tasks []storeTask) { g.sendStoreRequest(rpc.LaneData, nodeID, tasks) })
}

func (g *Gateway) sendStoreRequest(lane rpc.Lane, nodeID uint32, tasks []storeTask) {
	items, attachments := make([]wire.StoreItem, len(tasks)), make([][]byte, 0, len(tasks))
	request := &wire.StoreBodiesRequest{Items: make([]*wire.StoreItem, len(tasks))}
	for index, task := range tasks {
		item := &items[index]
		item.Hash, item.Size, item.Epoch, item.IsRenewal = task.upload.Hash[:], uint32(len(task.upload.Data)), task.round.epoch, task.isRenewal
		request.Items[index] = item
		if !task.isRenewal {
			attachments = append(attachments, task.upload.Data)
		}
	}
	progressTimer := g.watchRounds(tasks)
	wire.StoreBodies.On(lane).Start(g.Client, g.Maps.Get().GetTarget(nodeID), request, attachments, answerTimeout, func(response *wire.StoreBodiesResponse, err error) {
		progressTimer.Stop()
		if err == nil && len(response.Results) != len(tasks) {
			err = fmt.Errorf("%d results for %d bodies", len(response.Results), len(tasks))
		}
		for index, task := range tasks {
			result := storeResult{nodeID: nodeID, err: err}
			if err == nil {
				result.status, result.signature, result.mapEpoch = response.Results[index].Status, response.Results[index].Signature, response.MapEpoch
			}
			if err != nil || result.status != wire.StoreStatus_STORE_STATUS_STORED {
				g.damage.add(g.Maps.Get().FindPlacementGroup(task.upload.Hash).Prefix)
			}
			task.upload.release()
			task.round.addResult(g, result)
		}
	})
}

// watchRounds checks the rounds of a request's tasks until they have ended, with one timer for all of them.
func (g *Gateway) watchRounds(tasks []storeTask) *time.Timer {
	return time.AfterFunc(roundCheckInterval, func() {
		current, now, isAwaited := g.Maps.Get(), time.Now(), false
		for _, task := range tasks {
			isAwaited = task.round.checkProgress(current, now) || isAwaited
		}
		if isAwaited {
			g.watchRounds(tasks)
		}
	})
}
