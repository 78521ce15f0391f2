package reconcile

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/storage/segment"
)

const (
	// BodyOverheadBytes is added to each body's size in repair limits, for its disk read and index update.
	BodyOverheadBytes = 1 << 10

	// A chunk is one fetch and one group commit. A larger one would delay the puts that share the commit.
	maxChunkBytes       = 1 << 20
	maxConcurrentChunks = 6
	busySourceDelay     = 20 * time.Millisecond
)

func computeCost(references []reference) int {
	return int(sumSizes(references)) + len(references)*BodyOverheadBytes
}

// splitIntoChunks groups sorted references by placement group and size.
func splitIntoChunks(references []reference, prefixLength uint8) (chunks [][]reference) {
	for len(references) > 0 {
		prefix, count, cost := references[0].id.Prefix(prefixLength), 1, computeCost(references[:1])
		for ; count < len(references) && prefix.Contains(references[count].id); count++ {
			cost += computeCost(references[count : count+1])
			if cost > maxChunkBytes {
				break
			}
		}
		chunks, references = append(chunks, references[:count:count]), references[count:]
	}
	return chunks
}

// pull is the state that the chunks of one pullChunks call share.
type pull struct {
	policy sourcePolicy

	mutex         sync.Mutex
	failedSources []uint32 // not asked again, so that a dead source costs one timeout and not one per chunk
	err           error
}

func (p *pull) getFailures() (failedSources []uint32, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.failedSources), p.err
}

// pullChunks stores the bodies that some source supplies. It fails only if ctx ends or the local store fails.
func (r *Reconciler) pullChunks(ctx context.Context, chunks [][]reference, policy sourcePolicy) (failedSources []uint32, err error) {
	chunks = r.orderChunksByDisk(ctx, chunks)
	addBacklog := func(chunk []reference, sign int64) {
		r.Counters.BacklogBodies.Add(sign * int64(len(chunk)))
		r.Counters.BacklogBytes.Add(sign * sumSizes(chunk))
	}
	for _, chunk := range chunks {
		addBacklog(chunk, 1)
	}
	shared := &pull{policy: policy}
	r.config.Runtime.RunAll(len(chunks), maxConcurrentChunks, func(index int) {
		defer addBacklog(chunks[index], -1)
		if err := r.pullChunk(ctx, shared, r.selectAbsent(chunks[index])); err != nil {
			shared.mutex.Lock()
			shared.err = err
			shared.mutex.Unlock()
		}
	})
	return shared.getFailures()
}

func (r *Reconciler) pullChunk(ctx context.Context, shared *pull, pending []reference) error {
	var exhaustedSources []uint32
	for isAdmitted := false; len(pending) > 0; {
		failedSources, err := shared.getFailures()
		if err != nil {
			return err
		}
		candidates := r.listSources(pending[0].id, shared.policy, append(failedSources, exhaustedSources...))
		if len(candidates) == 0 {
			return ctx.Err()
		}
		priority := GetRepairPriority(r.config.GetMap(), pending[0].id)
		if !isAdmitted {
			if err := r.config.Throttle(ctx, priority, computeCost(pending)); err != nil {
				return err
			}
			isAdmitted = true
			continue // the sources may have changed during the wait
		}
		result := r.fetchBodies(ctx, shared, candidates, pending)
		if err := r.storeBodies(result.bodies); err != nil {
			return err
		}
		// The sizes of a restore are only estimates.
		if excessBytes := result.byteCount - int(sumSizes(pending)-sumSizes(result.remaining)); excessBytes > 0 {
			if err := r.config.Throttle(ctx, priority, excessBytes); err != nil {
				return err
			}
		}
		pending = result.remaining
		if !result.hasDeferred {
			exhaustedSources = append(exhaustedSources, result.sourceID)
		} else if len(result.bodies) == 0 && !r.config.Runtime.Sleep(ctx, busySourceDelay) {
			return ctx.Err()
		}
	}
	return nil
}

type fetchResult struct {
	sourceID    uint32
	bodies      []segment.Body // verified
	byteCount   int            // of bodies
	remaining   []reference
	hasDeferred bool // the source has some of remaining, and should be asked again
}

// fetchBodies asks the least loaded of candidates for pending.
func (r *Reconciler) fetchBodies(ctx context.Context, shared *pull, candidates []uint32, pending []reference) fetchResult {
	cost := computeCost(pending)
	call := r.sources.StartPull(candidates, cost, r.config.GetMap().IsUp)
	sourceID, timeout := call.SourceID, call.Timeout
	startedAt := r.config.Runtime.Now()
	request := &wire.FetchBodiesRequest{StorageIds: concatenateIDs(pending), IsRepair: true}
	response, attachment, err := r.config.Source.FetchBodies(ctx, sourceID, request, timeout)
	var result fetchResult
	if err == nil {
		result, err = r.verifyBodies(pending, response.Sizes, attachment)
	}
	now := r.config.Runtime.Now()
	r.sources.FinishPull(call, len(result.bodies) > 0, err, startedAt, now)
	if err != nil {
		r.Counters.FailedFetches.Add(1)
		r.config.Logger.Debug("cannot fetch bodies", "source_node_id", sourceID, "error", err)
		shared.mutex.Lock()
		shared.failedSources = append(shared.failedSources, sourceID)
		shared.mutex.Unlock()
		result = fetchResult{remaining: pending}
	}
	result.sourceID = sourceID
	return result
}

func (r *Reconciler) verifyBodies(pending []reference, sizes []int32, attachment []byte) (fetchResult, error) {
	if len(sizes) != len(pending) {
		return fetchResult{}, fmt.Errorf("response has %d sizes, expected %d", len(sizes), len(pending))
	}
	result := fetchResult{bodies: make([]segment.Body, 0, len(pending))}
	hasCorruptBody := false
	for index, size := range sizes {
		if int(size) > len(attachment) {
			return fetchResult{}, fmt.Errorf("body %d has size %d, but %d attachment bytes remain", index, size, len(attachment))
		}
		if size >= 0 {
			data := attachment[:size]
			attachment = attachment[size:]
			if pending[index].id.Verify(data) == nil {
				result.bodies = append(result.bodies, segment.Body{StorageID: pending[index].id, Data: data})
				result.byteCount += len(data)
				continue
			}
			r.Counters.RejectedCorruptions.Add(1)
			hasCorruptBody = true
		}
		result.remaining = append(result.remaining, pending[index])
		result.hasDeferred = result.hasDeferred || size == wire.SizeDeferred
	}
	// A corrupt body that fills the response would be sent again forever.
	result.hasDeferred = result.hasDeferred && (len(result.bodies) > 0 || !hasCorruptBody)
	return result, nil
}

func (r *Reconciler) storeBodies(bodies []segment.Body) error {
	if len(bodies) == 0 {
		return nil
	}
	if err := r.config.Store.PutForRepair(bodies); err != nil {
		return err
	}
	r.Counters.RepairedBodies.Add(int64(len(bodies)))
	for _, stored := range bodies {
		r.Counters.RepairedBytes.Add(int64(len(stored.Data)))
	}
	return nil
}
