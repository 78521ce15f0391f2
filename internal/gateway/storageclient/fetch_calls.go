package storageclient

import (
	"cmp"
	"errors"
	"io"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/buffer"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

const (
	// Larger bodies are stored alone, on a lane of selectUnbatchedLane.
	maxBatchedBodySize = 256 << 10
	// A batch of fetches has one response, so a small body must not wait behind long disk reads.
	maxBatchedFetchSize = 64 << 10
	// A longer transfer occupies a core for milliseconds.
	shortTransferBytes = 1 << 20
	maxBatchBytes      = 1 << 20
	// A call outlasts its request. A timeout would discard bytes that still arrive, and fetch them again.
	transferTimeout = 10 * time.Second
)

// estimateTransferTime assumes a slow 32 MB/s, because giving up on a transfer repeats it.
func estimateTransferTime(size int) time.Duration { return time.Duration(size>>15) * time.Millisecond }

// selectUnbatchedLane keeps one tenant's longest transfers from delaying the other bodies that travel alone.
func selectUnbatchedLane(size int) rpc.Lane {
	if size > shortTransferBytes {
		return rpc.LaneLong
	}
	return rpc.LaneBulk
}

// fetchTask is the request of a fetch to one node.
type fetchTask struct {
	*bodyFetch
	nodeID uint32
}

func (c *Client) sendFetch(task fetchTask) {
	if task.lane == rpc.LaneData {
		c.fetches.Add(task)
		return
	}
	request := &wire.FetchChunksRequest{
		StorageId: task.ref.StorageID[:], Start: uint32(task.selected.Start), End: uint32(task.selected.End),
		NeedsTree: task.tree == nil && task.selected.Len() < int(task.ref.Size),
	}
	start := time.Now()
	c.health.StartFetch(task.nodeID, task.lane, start)
	wire.FetchChunks.On(task.lane).StartDownload(c.Router.Client, c.Maps.Get().GetTarget(task.nodeID), request, nil, transferTimeout,
		func(response *wire.FetchChunksResponse, attachment *rpc.AttachmentReader, err error) {
			defer c.recordFetchCall(task.lane, task.nodeID, start, err)
			if response.GetIsFound() {
				task.receiveData(attachment, task.selected.Len(), response.Tree)
			} else {
				task.recordResult(FetchResult{Err: cmp.Or(err, errNoCopy)})
			}
		})
}

func (c *Client) sendFetches(tasks []fetchTask) {
	describe := func(task fetchTask) (uint32, int) { return task.nodeID, int(task.ref.Size) + batchItemOverhead }
	eventloop.SplitBatch(tasks, wire.MaxFetchBatchBytes, describe, c.sendFetchBatch)
}

func (c *Client) sendFetchBatch(nodeID uint32, tasks []fetchTask) {
	request := &wire.FetchBodiesRequest{StorageIds: make([]byte, 0, len(tasks)*body.StorageIDSize), CacheTenantIds: make([]uint64, len(tasks))}
	for index, task := range tasks {
		if request.StorageIds = append(request.StorageIds, task.ref.StorageID[:]...); int(task.ref.Size) <= wire.MaxCachedValueSize {
			request.CacheTenantIds[index] = task.tenantID
		}
	}
	start := time.Now()
	c.health.StartFetch(nodeID, rpc.LaneData, start)
	wire.FetchBodies.StartDownload(c.Router.Client, c.Maps.Get().GetTarget(nodeID), request, nil, transferTimeout,
		func(response *wire.FetchBodiesResponse, attachment *rpc.AttachmentReader, err error) {
			defer c.recordFetchCall(rpc.LaneData, nodeID, start, err)
			sizes := response.GetSizes()
			for index, task := range tasks {
				if index < len(sizes) && sizes[index] >= 0 && int(sizes[index]) <= attachment.Len() {
					task.receiveData(attachment, int(sizes[index]), nil)
				} else {
					task.recordResult(FetchResult{Err: cmp.Or(err, errNoCopy)})
				}
			}
		})
}

func (c *Client) recordFetchCall(lane rpc.Lane, nodeID uint32, start time.Time, err error) {
	now := time.Now()
	c.health.FinishFetch(nodeID, lane, start, now)
	c.health.RecordCall(nodeID, err == nil, now)
	if err == nil {
		c.fetchLatencies[lane].observe(now.Sub(start))
	}
}

// receiveData reads size bytes from source, and passes them on only if they match the body's hash.
func (t fetchTask) receiveData(source io.Reader, size int, receivedTree body.Tree) {
	c, data := t.client, buffer.Get(size)
	tree, err := t.readAndVerify(source, data, receivedTree)
	if err == nil {
		t.recordResult(FetchResult{Data: data, Tree: tree})
		return
	}
	if buffer.Put(data); errors.Is(err, body.ErrCorrupt) {
		c.Logger.Warn("storage node returned a corrupt body", "node_id", t.nodeID, "hash", t.ref.Hash.String(), "error", err)
		// The node re-hashes its copy, which drops it and starts its repair.
		wire.VerifyBody.Start(c.Router.Client, c.Maps.Get().GetTarget(t.nodeID), &wire.VerifyBodyRequest{StorageId: t.ref.StorageID[:], WasCorrupt: true}, nil,
			transferTimeout, func(*wire.VerifyBodyResponse, error) {})
	}
	t.recordResult(FetchResult{Err: err})
}

func (f *bodyFetch) readAndVerify(source io.Reader, data []byte, receivedTree body.Tree) (body.Tree, error) {
	if f.selected.Len() == int(f.ref.Size) {
		return body.ReadAndVerify(source, data, f.ref.Hash)
	}
	tree := f.tree
	if tree == nil {
		if err := receivedTree.Verify(f.ref.Hash, int(f.ref.Size)); err != nil {
			return nil, err
		}
		tree = receivedTree
	}
	return tree, body.ReadChunks(source, data, func(chunk []byte, offset int) error {
		return tree.VerifyChunk(chunk, f.selected.Start+offset)
	})
}
