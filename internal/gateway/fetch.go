package gateway

import (
	"cmp"
	"errors"
	"net/http"
	"time"

	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/buffer"
	"github.com/corvane/certkv/internal/rpc"
	"github.com/corvane/certkv/internal/wire"
)

const (
	// Larger bodies travel alone, on a lane of selectUnbatchedLane.
	maxBatchedBodySize = 256 << 10
	// A batch of fetches is read in order, so a small body must not wait behind long disk reads.
	maxBatchedFetchSize = 64 << 10
	maxBatchBytes       = 1 << 20
	transferTimeout     = 5 * time.Second
)

// estimateTransferTime assumes a slow 32 MB/s, because giving up on a transfer repeats it.
func estimateTransferTime(size int) time.Duration { return time.Duration(size>>15) * time.Millisecond }

var errNoCopy = errors.New("the node has no intact copy")

// bodyFetch is the state of the requests for one body.
type bodyFetch struct {
	hash    body.Hash
	size    int
	sources []uint32
	results chan fetchResult // has room for every source's result
	// The first startedCount sources were asked, and pendingCount of their results have not been received.
	startedCount, pendingCount int
	// reservation is set for an early fetch, until its handler takes it.
	reservation reservation
}

type fetchTask struct {
	*bodyFetch
	nodeID uint32
	// prefetch is set for an early fetch, and finishes with the task or at the hedge delay.
	prefetch *Prefetch
}

type fetchResult struct {
	nodeID     uint32
	data       []byte
	actualHash body.Hash
	err        error
}

func (g *Gateway) newFetch(head *wire.Head) *bodyFetch {
	sources := g.listSources(g.Maps.Get(), head)
	return &bodyFetch{hash: body.Hash(head.Hash), size: int(head.Size), sources: sources, results: make(chan fetchResult, len(sources))}
}

func (f *bodyFetch) hasUnaskedSource() bool { return f.startedCount < len(f.sources) }

// takeTask returns the request to the next source, which the caller must start.
func (f *bodyFetch) takeTask() fetchTask {
	f.startedCount++
	f.pendingCount++
	return fetchTask{bodyFetch: f, nodeID: f.sources[f.startedCount-1]}
}

// fetchBody asks one node after another, without waiting longer than the hedge delay for any. It returns the
// verified body in a slice from buffer.Get. An early fetch has already had its first hedge delay.
func (g *Gateway) fetchBody(fetch *bodyFetch, deadline time.Time, beforeWaiting func()) ([]byte, error) {
	hedgeDelay := g.fetchLatencies.getHedgeDelay(fetch.size)
	lastErr := errNoCopy
	for isEarly := fetch.startedCount > 0; (fetch.hasUnaskedSource() || fetch.pendingCount > 0) && time.Now().Before(deadline); isEarly = false {
		wait := time.Until(deadline)
		if isEarly {
			wait = 0
		} else if fetch.hasUnaskedSource() {
			g.startFetch(fetch.takeTask())
			wait = min(wait, hedgeDelay)
		}
		if len(fetch.results) == 0 {
			beforeWaiting()
		}
		lastSource := fetch.sources[fetch.startedCount-1]
		result, isReceived := receiveBeforeHedge(fetch.results, wait, hedgeDelay, deadline, func() bool {
			return g.Client.HasUnreadInput(g.Maps.Get().GetTarget(lastSource), selectFetchLane(fetch.size))
		})
		if !isReceived {
			g.metrics.hedges.Inc()
			g.health.record(lastSource, false)
			continue
		}
		fetch.pendingCount--
		if lastErr = g.verifyFetch(result, fetch.hash); lastErr == nil {
			return result.data, nil
		}
	}
	return nil, Errorf(http.StatusServiceUnavailable, "body_unavailable", "none of %d storage nodes supplied body %s: %v", len(fetch.sources), fetch.hash, lastErr)
}

func (g *Gateway) verifyFetch(result fetchResult, hash body.Hash) error {
	if result.err != nil {
		return result.err
	}
	err := body.CompareHashes(result.actualHash, hash, len(result.data))
	if err != nil {
		g.Logger.Warn("storage node returned a corrupt body", "node_id", result.nodeID, "error", err)
		// The node re-hashes its copy, which drops it and starts its repair.
		wire.VerifyBody.Start(g.Client, g.Maps.Get().GetTarget(result.nodeID), &wire.VerifyBodyRequest{Hash: hash[:]}, nil, transferTimeout,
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

func (g *Gateway) startFetch(task fetchTask) {
	if lane := selectFetchLane(task.size); lane != rpc.LaneData {
		g.sendFetchRequest(lane, task.nodeID, []fetchTask{task})
	} else {
		g.fetches.add(task)
	}
}

func (g *Gateway) sendFetches(tasks []fetchTask) {
	describe := func(task fetchTask) (uint32, int) { return task.nodeID, task.size + batchItemOverhead }
	splitBatch(tasks, maxBatchBytes, describe, func(nodeID uint32, tasks []fetchTask) { g.sendFetchRequest(rpc.LaneData, nodeID, tasks) })
}

func (g *Gateway) sendFetchRequest(lane rpc.Lane, nodeID uint32, tasks []fetchTask) {
	request := &wire.FetchBodiesRequest{Hashes: make([]byte, 0, len(tasks)*body.HashSize)}
	for _, task := range tasks {
		request.Hashes = append(request.Hashes, task.hash[:]...)
	}
	start, finishPrefetches := time.Now(), g.schedulePrefetchFinish(tasks)
	wire.FetchBodies.On(lane).StartDownload(g.Client, g.Maps.Get().GetTarget(nodeID), request, nil, transferTimeout, func(response *wire.FetchBodiesResponse, attachment *rpc.AttachmentReader, err error) {
		g.health.record(nodeID, err == nil)
		sizes := response.GetSizes()
		for index, task := range tasks {
			result := fetchResult{nodeID: nodeID, err: cmp.Or(err, errNoCopy)}
			if index < len(sizes) && sizes[index] >= 0 && int(sizes[index]) <= attachment.Len() {
				result.data = buffer.Get(int(sizes[index]))
				result.actualHash, _, result.err = body.ReadAndSum(attachment, result.data, nil)
			}
			task.results <- result
		}
		finishPrefetches()
		if err == nil {
			g.fetchLatencies[lane].observe(time.Since(start))
		}
	})
}
