package storageclient

import (
	"cmp"
	"errors"
	"net/http"
	"time"

	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/buffer"
	"github.com/corvane/certkv/internal/eventloop"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/rpc"
	"github.com/corvane/certkv/internal/wire"
)

const (
	// Larger bodies travel alone, on a lane of selectUnbatchedLane.
	maxBatchedBodySize = 256 << 10
	// A batch of fetches is read in order, so a small body must not wait behind long disk reads.
	maxBatchedFetchSize = 64 << 10
	// A longer transfer occupies a core for milliseconds.
	shortTransferBytes = 1 << 20
	maxBatchBytes      = 1 << 20
	transferTimeout    = 5 * time.Second
)

// estimateTransferTime assumes a slow 32 MB/s, because giving up on a transfer repeats it.
func estimateTransferTime(size int) time.Duration { return time.Duration(size>>15) * time.Millisecond }

var errNoCopy = errors.New("the node has no intact copy")

// bodyFetch is the state of the requests for one body.
type bodyFetch struct {
	hash    body.Hash
	size    int
	sources []uint32
	waiter  *eventloop.Task
	results chan fetchResult // has room for every source's result
	// The first startedCount sources were asked, and pendingCount of their results have not been received.
	startedCount, pendingCount int
}

type fetchTask struct {
	*bodyFetch
	nodeID uint32
}

type fetchResult struct {
	nodeID     uint32
	data       []byte
	actualHash body.Hash
	err        error
}

func (f *bodyFetch) hasUnaskedSource() bool { return f.startedCount < len(f.sources) }

// takeTask returns the request to the next source, which the caller must start.
func (f *bodyFetch) takeTask() fetchTask {
	f.startedCount++
	f.pendingCount++
	return fetchTask{bodyFetch: f, nodeID: f.sources[f.startedCount-1]}
}

// Fetch asks one node after another, without waiting longer than the hedge delay for any. It returns the
// verified body of head in a slice from buffer.Get.
func (c *Client) Fetch(task *eventloop.Task, head *wire.Head, deadline time.Time) ([]byte, error) {
	fetch := &bodyFetch{hash: body.Hash(head.Hash), size: int(head.Size), sources: c.listSources(c.Maps.Get(), head), waiter: task}
	fetch.results = make(chan fetchResult, len(fetch.sources))
	hedgeDelay, lastErr := c.fetchLatencies.getHedgeDelay(fetch.size), errNoCopy
	for fetch.hasUnaskedSource() || fetch.pendingCount > 0 {
		wait := time.Until(deadline)
		if wait <= 0 {
			break
		}
		if fetch.hasUnaskedSource() {
			c.startFetch(fetch.takeTask())
			wait = min(wait, hedgeDelay)
		}
		lastSource := fetch.sources[fetch.startedCount-1]
		isReceived := fetch.waitBeforeHedge(wait, hedgeDelay, deadline, func() bool {
			return c.Router.Client.HasUnreadInput(c.Maps.Get().GetTarget(lastSource), selectFetchLane(fetch.size))
		})
		if !isReceived {
			c.hedges.Inc()
			c.health.Record(lastSource, false)
			continue
		}
		result := <-fetch.results
		fetch.pendingCount--
		if lastErr = c.verifyFetch(result, fetch.hash); lastErr == nil {
			return result.data, nil
		}
	}
	return nil, apierror.Errorf(http.StatusServiceUnavailable, "body_unavailable", "none of %d storage nodes supplied body %s: %v", len(fetch.sources), fetch.hash, lastErr)
}

func (c *Client) verifyFetch(result fetchResult, hash body.Hash) error {
	if result.err != nil {
		return result.err
	}
	err := body.CompareHashes(result.actualHash, hash, len(result.data))
	if err != nil {
		c.Logger.Warn("storage node returned a corrupt body", "node_id", result.nodeID, "error", err)
		// The node re-hashes its copy, which drops it and starts its repair.
		wire.VerifyBody.Start(c.Router.Client, c.Maps.Get().GetTarget(result.nodeID), &wire.VerifyBodyRequest{Hash: hash[:]}, nil, transferTimeout,
			func(*wire.VerifyBodyResponse, error) {})
	}
	return err
}

func selectFetchLane(size int) rpc.Lane {
	if size > maxBatchedFetchSize {
		return selectUnbatchedLane(size)
	}
	return rpc.LaneData
}

// selectUnbatchedLane keeps one tenant's longest transfers from delaying the other bodies that travel alone.
func selectUnbatchedLane(size int) rpc.Lane {
	if size > shortTransferBytes {
		return rpc.LaneLong
	}
	return rpc.LaneBulk
}

func (c *Client) startFetch(task fetchTask) {
	if lane := selectFetchLane(task.size); lane != rpc.LaneData {
		c.sendFetchRequest(lane, task.nodeID, []fetchTask{task})
	} else {
		c.fetches.Add(task)
	}
}

func (c *Client) sendFetches(tasks []fetchTask) {
	describe := func(task fetchTask) (uint32, int) { return task.nodeID, task.size + batchItemOverhead }
	eventloop.SplitBatch(tasks, maxBatchBytes, describe, func(nodeID uint32, tasks []fetchTask) { c.sendFetchRequest(rpc.LaneData, nodeID, tasks) })
}

func (c *Client) sendFetchRequest(lane rpc.Lane, nodeID uint32, tasks []fetchTask) {
	request := &wire.FetchBodiesRequest{Hashes: make([]byte, 0, len(tasks)*body.HashSize)}
	for _, task := range tasks {
		request.Hashes = append(request.Hashes, task.hash[:]...)
	}
	start := time.Now()
	wire.FetchBodies.On(lane).StartDownload(c.Router.Client, c.Maps.Get().GetTarget(nodeID), request, nil, transferTimeout, func(response *wire.FetchBodiesResponse, attachment *rpc.AttachmentReader, err error) {
		c.health.Record(nodeID, err == nil)
		sizes := response.GetSizes()
		for index, task := range tasks {
			result := fetchResult{nodeID: nodeID, err: cmp.Or(err, errNoCopy)}
			if index < len(sizes) && sizes[index] >= 0 && int(sizes[index]) <= attachment.Len() {
				result.data = buffer.Get(int(sizes[index]))
				result.actualHash, _, result.err = body.ReadAndSum(attachment, result.data, nil)
			}
			task.results <- result
			task.waiter.Wake()
		}
		if err == nil {
			c.fetchLatencies[lane].observe(time.Since(start))
		}
	})
}
