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
)

const (
	maxResponseBytes      = 32 << 20
	maxSmallResponseBytes = 1 << 20
	// These bound the bodies that have been read and not yet written to a socket.
	smallResponseMemory = 64 << 20
	largeResponseMemory = 256 << 20
	maxMemoryWait       = 2 * time.Second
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

// isExclusive reports whether each body has a buffer of its own, and so is not in the cache.
func (a *Attachments) isExclusive() bool {
	return !slices.ContainsFunc(a.pooled, func(pooled []byte) bool { return pooled == nil })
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
	if request.IsRepair {
		return s.fetchForRepair(ctx, request)
	}
	startTime := s.config.Runtime.Now()
	sizes, attachments, err := s.prepareResponse(ctx, request.StorageIds)
	if err != nil {
		return nil, Attachments{}, err
	}
	for index, size := range sizes {
		if size >= 0 {
			sizes[index] = s.attachBody(&attachments, getCacheKey(request, index), false)
		}
	}
	s.recordFetch(&attachments, false, startTime)
	return &wire.FetchBodiesResponse{Sizes: sizes}, attachments, nil
}

// prepareResponse returns the sizes of the bodies that one response can have, and reserves their memory.
func (s *Service) prepareResponse(ctx context.Context, encodedIDs []byte) ([]int32, Attachments, error) {
	sizes, bodyCount, byteCount := s.planResponse(encodedIDs)
	for _, size := range sizes {
		if size == wire.SizeAbsent {
			s.absentCount.Add(1)
		}
	}
	memory, err := s.acquireMemory(ctx, byteCount)
	return sizes, Attachments{Bodies: make([][]byte, 0, bodyCount), memory: memory, reservedBytes: byteCount}, err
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
