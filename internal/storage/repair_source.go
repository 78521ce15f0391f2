package storage

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/budget"
	"github.com/corvane/certkv/internal/platform/buffer"
	"github.com/corvane/certkv/internal/storage/reconcile"
	"github.com/corvane/certkv/internal/storage/segment"
)

const (
	// A repair fetch that waits this long for the limit is deferred, so that it tries another source and does not time out.
	maxRepairWait = 500 * time.Millisecond
	// After reading for this long, a repair fetch defers its remaining bodies, so that it does not time out on a slow disk.
	maxRepairReadDuration = 500 * time.Millisecond
	// repairReadCostBytes is charged for each disk operation of a repair. Small bodies would otherwise take all of a disk's
	// operations, even at the minimum rate.
	repairReadCostBytes = 16 << 10
)

// sourceLimiter admits the fetches of other nodes' repairs. It charges for their disk operations in advance, at the number
// per body that the last fetch needed: bodies that were written together are read together, and cost far less than scattered ones.
type sourceLimiter struct {
	*budget.Limiter
	// savedBytesPerBody is by how much a body's part of the last fetch's operations was below repairReadCostBytes.
	savedBytesPerBody atomic.Int64
}

func (l *sourceLimiter) estimateReadCost(bodyCount int) int {
	return bodyCount * (repairReadCostBytes - int(l.savedBytesPerBody.Load()))
}

// chargeReads replaces estimatedBytes by the cost of the readCount operations that supplied bodyCount bodies.
func (l *sourceLimiter) chargeReads(estimatedBytes, readCount, bodyCount int) {
	costBytes := readCount*repairReadCostBytes + (bodyCount-readCount)*reconcile.BodyOverheadBytes
	l.Charge(costBytes - estimatedBytes)
	if bodyCount > 0 {
		l.savedBytesPerBody.Store(int64(repairReadCostBytes - costBytes/bodyCount))
	}
}

// fetchForRepair is FetchBodies within the node's budget.
func (s *Service) fetchForRepair(ctx context.Context, request *wire.FetchBodiesRequest) (*wire.FetchBodiesResponse, Attachments, error) {
	if request.IsPositionQuery {
		return &wire.FetchBodiesResponse{Positions: s.listPositions(request.StorageIds)}, Attachments{}, nil
	}
	// The wait precedes the lookups, which a deferred request would otherwise repeat.
	idCount := len(request.StorageIds) / body.StorageIDSize
	estimatedBytes := s.sourceLimiter.estimateReadCost(idCount)
	if idCount > 0 && !s.admitRepair(ctx, body.StorageID(request.StorageIds), estimatedBytes) {
		return &wire.FetchBodiesResponse{Sizes: slices.Repeat([]int32{wire.SizeDeferred}, idCount)}, Attachments{}, nil
	}
	sizes, attachments, err := s.prepareResponse(ctx, request.StorageIds)
	if err != nil {
		s.sourceLimiter.Charge(-estimatedBytes)
		return nil, Attachments{}, err
	}
	s.sourceLimiter.Charge(attachments.reservedBytes)
	startTime := s.config.Runtime.Now()
	hasTime := func() bool { return s.config.Runtime.Now().Sub(startTime) <= maxRepairReadDuration }
	batched, readCount := s.readBatch(&attachments, request.StorageIds, sizes, hasTime)
	for index, size := range sizes {
		data, isBatched := batched[body.StorageID(request.StorageIds[index*body.StorageIDSize:])]
		switch {
		case size < 0:
		case isBatched:
			attachments.Bodies, sizes[index] = append(attachments.Bodies, data), int32(len(data))
		case len(attachments.Bodies)+len(batched) > 0 && !hasTime():
			sizes[index] = wire.SizeDeferred
			s.sourceLimiter.Charge(-int(size))
		default:
			sizes[index], readCount = s.attachBody(&attachments, getCacheKey(request, index), true), readCount+1
		}
	}
	s.sourceLimiter.chargeReads(estimatedBytes, readCount, len(attachments.Bodies))
	s.recordFetch(&attachments, true, startTime)
	return &wire.FetchBodiesResponse{Sizes: sizes}, attachments, nil
}

// listPositions returns nil for a store that reads no batches.
func (s *Service) listPositions(encodedIDs []byte) (positions []uint64) {
	if s.config.AsyncStore == nil {
		return nil
	}
	work := s.config.CPUThrottle.StartWork()
	defer work.Pause()
	positions = make([]uint64, len(encodedIDs)/body.StorageIDSize)
	for start := 0; start < len(positions); start += reconcile.LookupBatchLength {
		getID := func(idIndex int) *body.StorageID {
			return (*body.StorageID)(encodedIDs[(start+idIndex)*body.StorageIDSize:])
		}
		s.config.AsyncStore.FindCopies(min(reconcile.LookupBatchLength, len(positions)-start), getID,
			func(idIndex int, position uint64) { positions[start+idIndex] = position })
		work.Pause()
	}
	return positions
}

// admitRepair waits for the budget of a fetch from the placement group of id.
func (s *Service) admitRepair(ctx context.Context, id body.StorageID, costBytes int) bool {
	return s.sourceLimiter.TryWait(ctx, reconcile.GetRepairPriority(s.config.Maps.Get(), id), costBytes, maxRepairWait)
}

// readBatch returns the small bodies among encodedIDs that it could read together, in a buffer of attachments.
func (s *Service) readBatch(attachments *Attachments, encodedIDs []byte, sizes []int32, hasTime func() bool,
) (bodies map[body.StorageID][]byte, readCount int) {
	var ids []body.StorageID
	byteCount := 0
	for index, size := range sizes {
		if size >= 0 && size <= segment.MaxBatchedBodyBytes {
			ids, byteCount = append(ids, body.StorageID(encodedIDs[index*body.StorageIDSize:])), byteCount+int(size)
		}
	}
	if s.config.AsyncStore == nil || len(ids) == 0 {
		return nil, 0
	}
	bodies, content := make(map[body.StorageID][]byte, len(ids)), buffer.Get(byteCount)
	attachments.pooled, content = append(attachments.pooled, content), content[:0]
	readCount = s.config.AsyncStore.ReadBatch(ids, hasTime, func(id body.StorageID, data []byte) {
		content = append(content, data...)
		bodies[id] = content[len(content)-len(data):]
	})
	return bodies, readCount
}
