package gateway

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/clustermap"
	"github.com/corvane/certkv/internal/rpc"
	"github.com/corvane/certkv/internal/wire"
)

const (
	// batchItemOverhead is the weight of an item in a batch beyond its body, which bounds the item count.
	batchItemOverhead = 1 << 10
	minRoundTimeout   = 250 * time.Millisecond
)

var errPlacementChanged = errors.New("the body's placement group changed")

// certification collects the receipts of one put.
type certification struct {
	upload *Upload
	// epoch is used by the next round unless the placement group needs a newer one.
	epoch uint64
	// holders probably stored the body in an earlier round, and are asked only to renew their receipts.
	holders []uint32
	// roundCount is the number of rounds that were cut short to ask a failed member again.
	roundCount int
}

type storeTask struct {
	nodeID    uint32
	upload    *Upload
	epoch     uint64
	isRenewal bool
	results   chan<- storeResult // has room for every task's result
}

type storeResult struct {
	nodeID    uint32
	status    wire.StoreStatus
	signature []byte
	mapEpoch  uint64
	err       error
}

// collectReceipts sends the body to its members, and returns as soon as enough domains hold it at
// c.epoch. The remaining write continues in the background.
func (g *Gateway) collectReceipts(c *certification, deadline time.Time) ([]*wire.Receipt, error) {
	current, replaced := g.Maps.Watch()
	group := current.FindPlacementGroup(c.upload.Hash)
	if group == nil {
		return nil, errors.New("the cluster has no storage nodes yet")
	}
	c.epoch = max(c.epoch, current.EpochFloor, group.ChangedEpoch)
	epoch, results := c.epoch, make(chan storeResult, len(group.Members))
	pendingCount := g.startStores(current, group, c, results)
	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()

	receipts, lastErr := make([]*wire.Receipt, 0, clustermap.MinDomainCount), errors.New("too few members answered")
	for len(receipts) < clustermap.MinDomainCount && len(receipts)+pendingCount >= clustermap.MinDomainCount {
		select {
		case result := <-results:
			pendingCount--
			if err := c.recordResult(result, current.Epoch); err != nil {
				lastErr = fmt.Errorf("node %s: %w", current.Nodes[result.nodeID].GetName(), err)
				// This member may recover sooner than a silent one answers.
				timer.Reset(min(time.Until(deadline), (minRoundTimeout+estimateTransferTime(len(c.upload.Data)))<<c.roundCount))
			} else {
				receipts = append(receipts, &wire.Receipt{NodeId: result.nodeID, Signature: result.signature})
			}
		case <-replaced:
			if current, replaced = g.Maps.Watch(); current.FindPlacementGroup(c.upload.Hash).ChangedEpoch > epoch {
				return nil, errPlacementChanged
			}
		case <-timer.C:
			pendingCount, c.roundCount = 0, c.roundCount+1
		}
	}
	// Members are in distinct domains; the index group checks that again.
	if len(receipts) < clustermap.MinDomainCount {
		return nil, fmt.Errorf("body %s was stored in %d failure domains, expected %d: %w", c.upload.Hash, len(receipts), clustermap.MinDomainCount, lastErr)
	}
	c.epoch = epoch
	return receipts, nil
}

func (g *Gateway) startStores(current *clustermap.Map, group *wire.PlacementGroup, c *certification, results chan<- storeResult) (startedCount int) {
	upCount := 0
	for _, nodeID := range group.Members {
		if current.IsUp(nodeID) {
			upCount++
		}
	}
	for _, nodeID := range group.Members {
		if upCount >= clustermap.MinDomainCount && !current.IsUp(nodeID) {
			g.damage.add(group.Prefix)
			continue
		}
		task := storeTask{nodeID, c.upload, c.epoch, slices.Contains(c.holders, nodeID), results}
		c.upload.userCount.Add(1)
		if task.isRenewal || len(c.upload.Data) <= maxBatchedBodySize {
			g.stores.add(task)
		} else {
			g.sendStoreRequest(rpc.LaneBulk, nodeID, []storeTask{task})
		}
		startedCount++
	}
	return startedCount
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
		item.Hash, item.Size, item.Epoch, item.IsRenewal = task.upload.Hash[:], uint32(len(task.upload.Data)), task.epoch, task.isRenewal
		request.Items[index] = item
		if !task.isRenewal {
			attachments = append(attachments, task.upload.Data)
		}
	}
	wire.StoreBodies.On(lane).Start(g.Client, g.Maps.Get().GetTarget(nodeID), request, attachments, answerTimeout, func(response *wire.StoreBodiesResponse, _ []byte, err error) {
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
			task.results <- result
		}
	})
}
