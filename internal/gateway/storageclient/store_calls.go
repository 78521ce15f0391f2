package storageclient

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

// sendStores sends a round of stores, with one request for each node.
func (c *Client) sendStores(tasks []storeTask) {
	if c.OnRound != nil {
		c.OnRound()
	}
	c.placements.endRound()
	c.Loop.Pacing.EndRound(time.Now())
	unsent := new(wire.StoreBodiesRequest) // Two members may answer before the request to the third one starts.
	c.damage.startRequest(unsent)
	defer c.damage.finishRequest(unsent)
	if c.Loop.Pacing.GetWriteInterval() > 0 {
		counter := new(atomic.Int32)
		for _, task := range tasks {
			if task.batchCounter.CompareAndSwap(nil, counter) {
				counter.Add(1)
			}
		}
	}
	describe := func(task storeTask) (uint32, int) { return task.nodeID, task.upload.Size + batchItemOverhead }
	eventloop.SplitBatch(tasks, maxBatchBytes, describe, func(nodeID uint32, tasks []storeTask) { c.sendStoreRequest(rpc.LaneData, nodeID, tasks) })
}

func (c *Client) sendStoreRequest(lane rpc.Lane, nodeID uint32, tasks []storeTask) {
	items, attachments := make([]wire.StoreItem, len(tasks)), make([][]byte, 0, len(tasks))
	request := &wire.StoreBodiesRequest{Items: make([]*wire.StoreItem, len(tasks))}
	byteCount := 0
	for index, task := range tasks {
		item := &items[index]
		item.StorageId, item.Size, item.Epoch, item.IsReverification = task.ref.StorageID[:], task.ref.Size, task.epoch, task.isReverification
		if request.Items[index] = item; nodeID == task.cacheNodeID {
			item.CacheTenantId = task.tenantID
		}
		if !task.isReverification {
			attachments = append(attachments, task.upload.Parts...)
			byteCount += task.upload.Size
		}
	}
	c.health.StartStore(nodeID, lane, byteCount)
	c.damage.startRequest(request)
	if c.Maps.Get().Nodes[c.Identity.NodeID].GetIncarnation() != c.Incarnation {
		request.UnregisteredIncarnation = c.Incarnation
	}
	wire.StoreBodies.On(lane).Start(c.Router.Client, c.Maps.Get().GetTarget(nodeID), request, attachments, storeTimeout, func(response *wire.StoreBodiesResponse, err error) {
		defer c.damage.finishRequest(request)
		if err == nil && len(response.Results) != len(tasks) {
			err = fmt.Errorf("%d results for %d bodies", len(response.Results), len(tasks))
		}
		now := time.Now()
		c.health.FinishStore(nodeID, lane, byteCount, err == nil, now)
		for index, task := range tasks {
			result := storeResult{nodeID: nodeID, err: err}
			if err == nil {
				result.status, result.signature, result.mapEpoch = response.Results[index].Status, response.Results[index].Signature, response.MapEpoch
			}
			if !result.isStored() {
				c.damage.add(c.Maps.Get().FindPlacementGroup(task.ref.StorageID).Prefix, nodeID)
			} else if !task.isReverification {
				c.fullNodes.recordWrite(nodeID, task.upload.Size, task.timing.StartedAt)
			}
			if result.status == wire.StoreStatus_STORE_STATUS_FAILED || result.status == wire.StoreStatus_STORE_STATUS_FULL {
				c.health.AvoidForStores(nodeID, now)
			}
			if err != nil {
				task.upload.mayBeQueued.Store(true)
			}
			c.health.RecordStoreResult(&task.timing, nodeID, result.isStored(), now)
			task.upload.Release()
			task.addResult(result)
		}
	})
}
