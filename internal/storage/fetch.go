package storage

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/buffer"
	"github.com/corvane/certkv/internal/storage/reconcile"
	"github.com/corvane/certkv/internal/storage/segment"
)

const (
	maxResponseBytes      = 32 << 20
	maxSmallResponseBytes = 1 << 20
	// These bound the bodies that have been read and not yet written to a socket.
	smallResponseMemory = 64 << 20
	largeResponseMemory = 256 << 20
	maxMemoryWait       = 2 * time.Second
	// A repair fetch that waits this long for the limit is deferred, so that it tries another source and does not time out.
	maxRepairWait = 500 * time.Millisecond
	// After reading for this long, a repair fetch defers its remaining bodies, so that it does not time out on a slow disk.
	maxRepairReadDuration = 500 * time.Millisecond
	// repairReadCostBytes is charged for each disk operation of a repair. Small bodies would otherwise take all of a disk's
	// operations, even at the minimum rate.
	repairReadCostBytes = 16 << 10
)

// Attachments holds the bodies of a response until Release.
type Attachments struct {
	Bodies [][]byte
	pooled [][]byte // the buffers that contain Bodies

	memory        *semaphore.Weighted
	reservedBytes int
}

func (a *Attachments) addBody(data, pooled []byte) {
	a.Bodies, a.pooled = append(a.Bodies, data), append(a.pooled, pooled)
}

// Release recycles the buffers.
func (a *Attachments) Release() {
	buffer.PutAll(a.pooled)
	if a.memory != nil {
		a.memory.Release(int64(a.reservedBytes))
	}
}

// FetchBodies returns the requested bodies that the node has, up to maxResponseBytes.
func (s *Service) FetchBodies(ctx context.Context, request *wire.FetchBodiesRequest) (*wire.FetchBodiesResponse, Attachments, error) {
	if len(request.StorageIds)%body.StorageIDSize != 0 {
		return nil, Attachments{}, rpc.Errorf(rpc.CodeInvalid, "storage_ids is %d bytes, expected a multiple of %d", len(request.StorageIds), body.StorageIDSize)
	}
	// The wait precedes the lookups, which a deferred request would otherwise repeat.
	idCount := len(request.StorageIds) / body.StorageIDSize
	if request.IsRepair && idCount > 0 && !s.admitRepair(ctx, body.StorageID(request.StorageIds), idCount*repairReadCostBytes) {
		return &wire.FetchBodiesResponse{Sizes: slices.Repeat([]int32{wire.SizeDeferred}, idCount)}, Attachments{}, nil
	}
	startTime := s.config.Runtime.Now()
	sizes, bodyCount, byteCount := s.planResponse(request.StorageIds)
	for _, size := range sizes {
		if size == wire.SizeAbsent {
			s.absentCount.Add(1)
		}
	}
	response := &wire.FetchBodiesResponse{Sizes: sizes}
	if request.IsRepair {
		s.sourceLimiter.Charge(byteCount + (bodyCount-idCount)*repairReadCostBytes)
	}
	memory, err := s.acquireMemory(ctx, byteCount)
	if err != nil {
		return nil, Attachments{}, err
	}
	attachments := Attachments{Bodies: make([][]byte, 0, bodyCount), memory: memory, reservedBytes: byteCount}
	readDeadline := s.config.Runtime.Now().Add(maxRepairReadDuration)
	hasTime := func() bool { return !s.config.Runtime.Now().After(readDeadline) }
	var batched map[body.StorageID][]byte
	if request.IsRepair {
		batched = s.readBatch(&attachments, request.StorageIds, sizes, hasTime)
	}
	for index, size := range sizes {
		data, isBatched := batched[body.StorageID(request.StorageIds[index*body.StorageIDSize:])]
		switch {
		case size < 0:
		case isBatched:
			attachments.Bodies, sizes[index] = append(attachments.Bodies, data), int32(len(data))
		case request.IsRepair && len(attachments.Bodies)+len(batched) > 0 && !hasTime():
			sizes[index] = wire.SizeDeferred
			s.sourceLimiter.Charge(-int(size) - repairReadCostBytes)
		default:
			sizes[index] = s.attachBody(&attachments, getCacheKey(request, index), request.IsRepair)
		}
	}
	s.recordFetch(&attachments, request.IsRepair, startTime)
	return response, attachments, nil
}

// admitRepair waits for the budget of a fetch from the placement group of id.
func (s *Service) admitRepair(ctx context.Context, id body.StorageID, costBytes int) bool {
	return s.sourceLimiter.TryWait(ctx, reconcile.GetRepairPriority(s.config.Maps.Get(), id), costBytes, maxRepairWait)
}

// readBatch returns the small bodies among encodedIDs that it could read together, in a buffer of attachments.
func (s *Service) readBatch(attachments *Attachments, encodedIDs []byte, sizes []int32, hasTime func() bool) map[body.StorageID][]byte {
	var ids []body.StorageID
	byteCount := 0
	for index, size := range sizes {
		if size >= 0 && size <= segment.MaxBatchedBodyBytes {
			ids, byteCount = append(ids, body.StorageID(encodedIDs[index*body.StorageIDSize:])), byteCount+int(size)
		}
	}
	if s.config.AsyncStore == nil || len(ids) == 0 {
		return nil
	}
	bodies, content := make(map[body.StorageID][]byte, len(ids)), buffer.Get(byteCount)
	attachments.pooled, content = append(attachments.pooled, content), content[:0]
	readCount := s.config.AsyncStore.ReadBatch(ids, hasTime, func(id body.StorageID, data []byte) {
		content = append(content, data...)
		bodies[id] = content[len(content)-len(data):]
	})
	s.sourceLimiter.Charge(min(readCount-len(bodies), 0) * repairReadCostBytes)
	return bodies
}

func (s *Service) recordFetch(attachments *Attachments, isRepair bool, startTime time.Time) {
	bodyCount, byteCount := len(attachments.Bodies), buffer.CountBytes(attachments.Bodies)
	if !isRepair && bodyCount > 0 && byteCount <= maxTimedRequestBytes {
		s.config.Budget.RecordRead(s.config.Runtime.Now().Sub(startTime))
	} else if !isRepair {
		s.config.Budget.RecordRequests(1)
	}
	s.sentBodies.Add(int64(bodyCount))
	s.sentBytes.Add(int64(byteCount))
}

// attachBody returns the size of the body that it added, or wire.SizeAbsent.
func (s *Service) attachBody(attachments *Attachments, key cacheKey, isRepair bool) int32 {
	if data := s.cache.getBody(key); data != nil {
		attachments.addBody(data, nil)
		return int32(len(data))
	}
	read := s.config.Store.Read
	if isRepair {
		read = s.config.Store.ReadForRepair
	}
	data, err := read(key.id)
	if !s.checkRead(err) {
		return wire.SizeAbsent
	}
	s.cache.addBody(key, data)
	attachments.addBody(data, data)
	return int32(len(data))
}

// planResponse returns the sizes from the index, and the totals of the bodies that fit into one response.
func (s *Service) planResponse(ids []byte) (sizes []int32, bodyCount, byteCount int) {
	sizes = make([]int32, len(ids)/body.StorageIDSize)
	for index := range sizes {
		switch size, isFound := s.config.Store.Size(body.StorageID(ids[index*body.StorageIDSize:])); {
		case !isFound:
			sizes[index] = wire.SizeAbsent
		case byteCount+size > maxResponseBytes:
			sizes[index] = wire.SizeDeferred
		default:
			sizes[index], bodyCount, byteCount = int32(size), bodyCount+1, byteCount+size
		}
	}
	return sizes, bodyCount, byteCount
}

// acquireMemory returns the semaphore to which the caller releases byteCount.
func (s *Service) acquireMemory(ctx context.Context, byteCount int) (*semaphore.Weighted, error) {
	memory := s.smallResponseMemory
	if byteCount > maxSmallResponseBytes {
		memory = s.largeResponseMemory
	}
	if memory.TryAcquire(int64(byteCount)) {
		return memory, nil
	}
	ctx, cancel := context.WithTimeout(ctx, maxMemoryWait)
	defer cancel()
	if memory.Acquire(ctx, int64(byteCount)) != nil {
		return nil, rpc.Errorf(rpc.CodeUnavailable, "no memory for a response of %d bytes within %s", byteCount, maxMemoryWait)
	}
	return memory, nil
}
