package fakecluster

import (
	"bytes"
	"context"
	"slices"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func (c *Cluster) registerStorage(server *rpc.Server, nodeID uint32) {
	wire.StoreBodies.Handle(server, func(_ context.Context, call *rpc.Incoming, request *wire.StoreBodiesRequest) (*wire.StoreBodiesResponse, error) {
		if c.BeforeStore != nil {
			c.BeforeStore(nodeID)
		}
		c.Mutex.Lock()
		defer c.Mutex.Unlock()
		if c.BrokenNodes[nodeID] {
			return nil, rpc.Errorf(rpc.CodeUnavailable, "disk failed")
		}
		response := &wire.StoreBodiesResponse{}
		for _, item := range request.Items {
			c.Stores = append(c.Stores, item)
			if item.IsReverification && c.RefusesAbsentRenewals && c.Bodies[nodeID][body.Hash(item.StorageId)] == nil {
				response.Results = append(response.Results, &wire.StoreResult{Status: wire.StoreStatus_STORE_STATUS_ABSENT})
				continue
			}
			if !item.IsReverification {
				c.Bodies[nodeID][body.Hash(item.StorageId)], call.Attachment = bytes.Clone(call.Attachment[:item.Size]), call.Attachment[item.Size:]
			}
			response.Results = append(response.Results, &wire.StoreResult{Signature: []byte{byte(item.Epoch)}})
		}
		return response, nil
	})
	wire.FetchBodies.Handle(server, func(ctx context.Context, call *rpc.Incoming, request *wire.FetchBodiesRequest) (*wire.FetchBodiesResponse, error) {
		if c.SilentNodes[nodeID] {
			<-ctx.Done()
		}
		c.Mutex.Lock()
		defer c.Mutex.Unlock()
		response := &wire.FetchBodiesResponse{}
		for hash := range slices.Chunk(request.StorageIds, body.HashSize) {
			data, size := c.Bodies[nodeID][body.Hash(hash)], int32(-1)
			if data != nil {
				c.FetchCount++
				size = int32(len(data))
			}
			response.Sizes, call.Reply.Parts = append(response.Sizes, size), append(call.Reply.Parts, data)
		}
		return response, nil
	})
}

// ChunksAnswer is what a fake storage node is about to send.
type ChunksAnswer struct {
	NodeID     uint32
	Start      int
	Data, Tree []byte
}

func (c *Cluster) registerChunks(server *rpc.Server, nodeID uint32) {
	trees := map[body.Hash]body.Tree{}
	wire.FetchChunks.Handle(server, func(ctx context.Context, call *rpc.Incoming, request *wire.FetchChunksRequest) (*wire.FetchChunksResponse, error) {
		c.Mutex.Lock()
		isSilent := c.SilentNodes[nodeID]
		if c.Mutex.Unlock(); isSilent {
			<-ctx.Done()
		}
		c.Mutex.Lock()
		defer c.Mutex.Unlock()
		hash := body.Hash(request.StorageId)
		data := c.Bodies[nodeID][hash]
		if data == nil {
			return &wire.FetchChunksResponse{}, nil
		}
		if c.FetchCount++; trees[hash] == nil {
			_, trees[hash] = body.SumTree(data)
		}
		answer := &ChunksAnswer{NodeID: nodeID, Start: int(request.Start), Data: bytes.Clone(data[request.Start:request.End])}
		if request.NeedsTree {
			answer.Tree = bytes.Clone(trees[hash])
		}
		var err error
		if c.OnChunks != nil {
			err = c.OnChunks(answer)
		}
		call.Reply.Parts = [][]byte{answer.Data}
		return &wire.FetchChunksResponse{IsFound: true, Tree: answer.Tree}, err
	})
}

func (c *Cluster) registerHolds(server *rpc.Server, nodeID uint32) {
	wire.HoldBody.Handle(server, func(_ context.Context, _ *rpc.Incoming, request *wire.HoldBodyRequest) (*wire.Empty, error) {
		c.RunLocked(func() {
			if request.DurationMs > 0 {
				c.HeldCounts[nodeID]++
			} else {
				c.ReleasedCounts[nodeID]++
			}
		})
		return &wire.Empty{}, nil
	})
}
