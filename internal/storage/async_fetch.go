package storage

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	// These bound the time for which StartFetch occupies the event loop, to under a millisecond.
	maxAsyncBodyCount     = 128
	maxAsyncResponseBytes = wire.MaxFetchBatchBytes
	// minAsyncReservedBytes bounds the number of requests that wait for a stalled disk.
	minAsyncReservedBytes = 16 << 10
)

// AsyncStore reads without blocking. *segment.Store implements it.
type AsyncStore interface {
	StartRead(id body.StorageID, done func(data, pooled []byte))
	// ReadBatch blocks its caller, but no thread.
	ReadBatch(ids []body.StorageID, shouldContinue func() bool, visit func(id body.StorageID, data []byte)) (readCount int)
	FindCopies(count int, getID func(idIndex int) *body.StorageID, visit func(idIndex int, position uint64))
}

// asyncFetch is a request of StartFetch.
type asyncFetch struct {
	service      *Service
	request      *wire.FetchBodiesRequest
	sizes        []int32
	attachments  Attachments // has a nil body for each read that needs a goroutine
	pendingCount atomic.Int32
	startTime    time.Time
	reply        func(*wire.FetchBodiesResponse, Attachments)
}

// StartFetch is FetchBodies for a gateway's request whose bodies are all small and present, and reports false for any
// other. It never blocks, and calls reply once, possibly before it returns.
func (s *Service) StartFetch(request *wire.FetchBodiesRequest, reply func(*wire.FetchBodiesResponse, Attachments)) bool {
	ids := request.StorageIds
	if s.config.AsyncStore == nil || request.IsRepair || len(ids) == 0 || len(ids)%body.StorageIDSize != 0 || len(ids) > maxAsyncBodyCount*body.StorageIDSize {
		return false
	}
	sizes, bodyCount, byteCount := s.planResponse(ids)
	reservedBytes := max(byteCount, minAsyncReservedBytes)
	if bodyCount < len(sizes) || byteCount > maxAsyncResponseBytes || !s.smallResponseMemory.TryAcquire(int64(reservedBytes)) {
		return false
	}
	f := &asyncFetch{service: s, request: request, sizes: sizes, startTime: s.config.Runtime.Now(), reply: reply}
	f.attachments = Attachments{Bodies: make([][]byte, bodyCount), pooled: make([][]byte, bodyCount), memory: s.smallResponseMemory, reservedBytes: reservedBytes}
	f.pendingCount.Store(int32(bodyCount))
	for index := range bodyCount {
		key := getCacheKey(request, index)
		if data := s.cache.getBody(key); data != nil {
			f.recordRead(index, data, nil)
			continue
		}
		s.config.AsyncStore.StartRead(key.id, func(data, pooled []byte) {
			s.cache.addBody(key, data)
			f.recordRead(index, data, pooled)
		})
	}
	return true
}

func (f *asyncFetch) recordRead(index int, data, pooled []byte) {
	f.attachments.Bodies[index], f.attachments.pooled[index] = data, pooled
	switch {
	case f.pendingCount.Add(-1) > 0:
	case slices.ContainsFunc(f.attachments.Bodies, func(data []byte) bool { return data == nil }):
		go f.finish()
	default:
		f.finish()
	}
}

// finish blocks only to read the missing bodies.
func (f *asyncFetch) finish() {
	s, started := f.service, f.attachments
	f.attachments.Bodies, f.attachments.pooled = started.Bodies[:0], started.pooled[:0]
	for index, data := range started.Bodies {
		if data != nil {
			f.attachments.addBody(data, started.pooled[index])
		} else {
			f.sizes[index] = s.attachBody(&f.attachments, getCacheKey(f.request, index), false)
		}
	}
	s.recordFetch(&f.attachments, false, f.startTime)
	f.reply(&wire.FetchBodiesResponse{Sizes: f.sizes}, f.attachments)
}
