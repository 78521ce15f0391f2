package storage

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/receipt"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/budget"
	"github.com/corvane/certkv/internal/platform/chunkcache"
	"github.com/corvane/certkv/internal/platform/pace"
	"github.com/corvane/certkv/internal/storage/pin"
	"github.com/corvane/certkv/internal/storage/reconcile"
	"github.com/corvane/certkv/internal/storage/segment"
)

const (
	// DefaultRepairBytesPerSecond limits repair into a node, and repair out of it, unless the settings
	// give another rate.
	DefaultRepairBytesPerSecond = 256 << 20

	// The latency of a larger request depends on its size, and so does not show contention.
	maxTimedRequestBytes = 256 << 10
)

// BodyStore holds the node's copies. *segment.Store implements it.
type BodyStore interface {
	reconcile.Store
	ReceiveBody(source io.Reader, size int, expected body.StorageID) (segment.Body, error)
	// Put returns nil only when every body is fsynced.
	Put(bodies []segment.Body) error
	Size(id body.StorageID) (size int, found bool)
	// Read returns a slice from buffer.Get. It drops a copy that fails its checksum.
	Read(id body.StorageID) ([]byte, error)
	ReadForRepair(id body.StorageID) ([]byte, error)
	// Verify re-hashes a copy, and drops it if it is corrupt.
	Verify(id body.StorageID) (size int, err error)
}

// ServiceConfig holds the dependencies of a Service. All but AsyncStore, CacheBytes, Budget, CPUThrottle and FetchOverdueMap are required.
type ServiceConfig struct {
	NodeID      uint32
	Incarnation uint64
	ReceiptKey  []byte
	Maps        *clustermap.Holder
	Store       BodyStore
	History     reconcile.HistoryRecord
	AsyncStore  AsyncStore
	CacheBytes  int64
	Lister      reconcile.ReferenceLister
	Source      reconcile.BodySource
	Runtime     reconcile.Runtime
	Logger      *slog.Logger
	Budget      *budget.Budget
	CPUThrottle *pace.Throttle
	// FetchOverdueMap asks the root leader for epoch, unless Maps reaches it soon.
	FetchOverdueMap func(ctx context.Context, epoch uint64)
}

// Service is a storage node without its transport and background goroutines. It is safe for concurrent use.
type Service struct {
	Reconciler *reconcile.Reconciler

	config        ServiceConfig
	signer        *receipt.Signer
	cache         bodyCache
	pins          pin.Table
	sourceLimiter sourceLimiter
	// Large responses have their own budget, so that they cannot starve small ones.
	smallResponseMemory, largeResponseMemory *semaphore.Weighted

	storeCounts                                               [wire.StoreStatus_STORE_STATUS_FULL + 1]atomic.Int64
	storedBytes, putBytes, sentBodies, sentBytes, absentCount atomic.Int64
	lastFailureLogTime                                        atomic.Int64 // Unix seconds
}

// NewService returns a Service. The caller calls PinAll before any other method.
func NewService(config ServiceConfig) *Service {
	service := &Service{
		config: config, signer: receipt.NewSigner(config.ReceiptKey), cache: bodyCache{chunkcache.NewShared(config.CacheBytes)},
		smallResponseMemory: semaphore.NewWeighted(smallResponseMemory), largeResponseMemory: semaphore.NewWeighted(largeResponseMemory),
	}
	service.sourceLimiter.Limiter = service.newRepairLimiter()
	service.Reconciler = reconcile.New(reconcile.Config{
		NodeID: config.NodeID, GetMap: config.Maps.Get, Store: config.Store, History: config.History, Pins: &service.pins, Lister: config.Lister,
		Source: config.Source, Runtime: config.Runtime, Throttle: service.newRepairLimiter().Wait, CPUThrottle: config.CPUThrottle, Logger: config.Logger,
	})
	return service
}

func (s *Service) newRepairLimiter() *budget.Limiter {
	return &budget.Limiter{Budget: s.config.Budget, Clock: s.config.Runtime, GetBytesPerSecond: func() float64 {
		if rate := s.config.Maps.Get().Settings.GetRepairBytesPerSecond(); rate > 0 {
			return float64(rate)
		}
		return DefaultRepairBytesPerSecond
	}}
}

// PinAll pins every copy at the epoch of a map that contains the node's incarnation. That replaces the
// pins of earlier incarnations, whose receipts cannot certify a put with a later epoch.
func (s *Service) PinAll(registered *clustermap.Map) { s.pins.RaiseAll(registered.Epoch) }

// checkRead reports whether a read succeeded. The store itself reports a corrupt copy for repair.
func (s *Service) checkRead(err error) bool {
	if err != nil && !errors.Is(err, segment.ErrNotFound) && !errors.Is(err, body.ErrCorrupt) {
		s.logFailure("cannot read a body", err)
	}
	return err == nil
}

// VerifyBody reports whether the node has a copy that matches its hash.
func (s *Service) VerifyBody(ctx context.Context, request *wire.VerifyBodyRequest) (*wire.VerifyBodyResponse, error) {
	id, err := body.StorageIDFromBytes(request.StorageId)
	if err != nil {
		return nil, rpc.Errorf(rpc.CodeInvalid, "%v", err)
	}
	if request.WasCorrupt {
		s.cache.entries.Clear() // The damage may be in memory.
	}
	size, _ := s.config.Store.Size(id)
	memory, err := s.acquireMemory(ctx, size)
	if err != nil {
		return nil, err
	}
	defer memory.Release(int64(size))
	_, err = s.config.Store.Verify(id)
	return &wire.VerifyBodyResponse{IsIntact: s.checkRead(err)}, nil
}

// logFailure logs at most once a second, because a full disk fails every request.
func (s *Service) logFailure(message string, err error) {
	if now := s.config.Runtime.Now().Unix(); s.lastFailureLogTime.Swap(now) != now {
		s.config.Logger.Warn(message, "error", err)
	}
}
