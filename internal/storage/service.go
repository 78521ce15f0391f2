package storage

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/clustermap"
	"github.com/corvane/certkv/internal/pace"
	"github.com/corvane/certkv/internal/receipt"
	"github.com/corvane/certkv/internal/rpc"
	"github.com/corvane/certkv/internal/storage/pin"
	"github.com/corvane/certkv/internal/storage/reconcile"
	"github.com/corvane/certkv/internal/storage/segment"
	"github.com/corvane/certkv/internal/storage/throttle"
	"github.com/corvane/certkv/internal/wire"
)

const (
	// DefaultRepairBytesPerSecond limits repair into a node, and repair out of it, unless the settings
	// give another rate. See journal/repair-rate.md.
	DefaultRepairBytesPerSecond = 256 << 20

	// maxMapWait bounds the wait for a map that a gateway already has.
	maxMapWait = 500 * time.Millisecond
	// The latency of a larger request depends on its size, and so does not show contention.
	maxTimedRequestBytes = 256 << 10
)

// BodyStore holds the node's copies. *segment.Store implements it.
type BodyStore interface {
	reconcile.Store
	Size(hash body.Hash) (size int, found bool)
	// Read returns a slice from buffer.Get. It drops a copy that fails its checksum.
	Read(hash body.Hash) ([]byte, error)
	// Verify re-hashes a copy, and drops it if it is corrupt.
	Verify(hash body.Hash) (size int, err error)
}

// ServiceConfig holds the dependencies of a Service. All but CachedStore and CPUThrottle are required.
type ServiceConfig struct {
	NodeID      uint32
	Incarnation uint64
	ReceiptKey  []byte
	Maps        *clustermap.Holder
	Store       BodyStore
	CachedStore CachedStore
	Lister      reconcile.ReferenceLister
	Source      reconcile.BodySource
	Runtime     reconcile.Runtime
	Logger      *slog.Logger
	CPUThrottle *pace.Throttle
}

// Service is a storage node without its transport and background goroutines. It is safe for concurrent use.
type Service struct {
	Reconciler *reconcile.Reconciler

	config        ServiceConfig
	signer        *receipt.Signer
	pins          pin.Table
	governor      throttle.Governor
	sourceLimiter *throttle.Limiter
	// Large responses have their own budget, so that they cannot starve small ones.
	smallResponseMemory, largeResponseMemory *semaphore.Weighted

	storeCounts                                     [wire.StoreStatus_STORE_STATUS_FAILED + 1]atomic.Int64
	storedBytes, sentBodies, sentBytes, absentCount atomic.Int64
	lastFailureLogTime                              atomic.Int64 // Unix seconds
}

// NewService returns a Service. The caller calls PinAll before any other method.
func NewService(config ServiceConfig) *Service {
	service := &Service{
		config: config, signer: receipt.NewSigner(config.ReceiptKey),
		smallResponseMemory: semaphore.NewWeighted(smallResponseMemory), largeResponseMemory: semaphore.NewWeighted(largeResponseMemory),
	}
	service.sourceLimiter = service.newRepairLimiter()
	service.Reconciler = reconcile.New(reconcile.Config{
		NodeID: config.NodeID, GetMap: config.Maps.Get, Store: config.Store, Pins: &service.pins, Lister: config.Lister,
		Source: config.Source, Runtime: config.Runtime, Throttle: service.newRepairLimiter().Wait, CPUThrottle: config.CPUThrottle, Logger: config.Logger,
	})
	return service
}

func (s *Service) newRepairLimiter() *throttle.Limiter {
	return &throttle.Limiter{Governor: &s.governor, Clock: s.config.Runtime, GetBytesPerSecond: func() float64 {
		if rate := s.config.Maps.Get().Settings.GetRepairBytesPerSecond(); rate > 0 {
			return float64(rate)
		}
		return DefaultRepairBytesPerSecond
	}}
}

// PinAll pins every copy at the epoch of a map that contains the node's incarnation. That replaces the
// pins of earlier incarnations, whose receipts cannot certify a put with a later epoch.
func (s *Service) PinAll(registered *clustermap.Map) { s.pins.RaiseAll(registered.Epoch) }

// StoreBodies returns a receipt for each item that is pinned, verified and fsynced.
func (s *Service) StoreBodies(ctx context.Context, uploads []Upload) *wire.StoreBodiesResponse {
	current := s.waitForMap(ctx, uploads)
	startTime := s.config.Runtime.Now()
	results := make([]storeResult, len(uploads))
	bodies, byteCount := make([]segment.Body, 0, len(uploads)), 0
	for index, item := range uploads {
		status := s.admitItem(current, item)
		results[index].Status = status
		isAdmittedUpload := status == wire.StoreStatus_STORE_STATUS_STORED && !item.IsRenewal
		if isAdmittedUpload || status == wire.StoreStatus_STORE_STATUS_STALE_EPOCH && s.admitStaleUpload(current, item) {
			bodies = append(bodies, item.verified)
		}
		if !item.IsRenewal {
			byteCount += int(item.Size)
		}
	}
	// A batch of renewals calls Put too, which fails if the disk is out of service.
	err := s.config.Store.Put(bodies)
	if err != nil {
		s.logFailure("cannot store bodies", err)
	} else if len(bodies) > 0 && byteCount <= maxTimedRequestBytes {
		s.governor.Writes.Record(s.config.Runtime.Now().Sub(startTime))
	}
	s.storedBytes.Add(int64(byteCount))
	return &wire.StoreBodiesResponse{Results: s.signReceipts(uploads, results, err), MapEpoch: current.Epoch}
}

// storeResult lets one allocation hold the results and signatures of a batch.
type storeResult struct {
	wire.StoreResult
	signature [receipt.SignatureSize]byte
}

func (s *Service) signReceipts(items []Upload, results []storeResult, putErr error) []*wire.StoreResult {
	messages := make([]*wire.StoreResult, len(items))
	for index, item := range items {
		result := &results[index]
		switch {
		case result.Status != wire.StoreStatus_STORE_STATUS_STORED:
		case putErr == nil || item.IsRenewal && errors.Is(putErr, segment.ErrFull):
			result.signature = s.signer.Sign(receipt.Claim{Incarnation: s.config.Incarnation, Hash: body.Hash(item.Hash), Size: item.Size, Epoch: item.Epoch})
			result.Signature = result.signature[:]
		default:
			result.Status = wire.StoreStatus_STORE_STATUS_FAILED
		}
		s.storeCounts[result.Status].Add(1)
		messages[index] = &result.StoreResult
	}
	return messages
}

// waitForMap returns a map that has reached the epochs of items or, after maxMapWait, the newest one.
func (s *Service) waitForMap(ctx context.Context, items []Upload) *clustermap.Map {
	var epoch uint64
	for _, item := range items {
		epoch = max(epoch, item.Epoch)
	}
	current := s.config.Maps.Get()
	if current.Epoch < epoch {
		ctx, cancel := context.WithTimeout(ctx, maxMapWait)
		defer cancel()
		current, _ = s.config.Maps.WaitForEpoch(ctx, epoch)
	}
	return current
}

// admitItem pins an acceptable item. The pin precedes every look at the stored copy: a deletion then
// either sees the pin, or has finished and leaves the body to be written again.
func (s *Service) admitItem(current *clustermap.Map, item Upload) wire.StoreStatus {
	hash := body.Hash(item.Hash)
	group := current.FindPlacementGroup(hash)
	// From changed_epoch to the map's epoch, the members were those that the map lists.
	if !slices.Contains(group.GetMembers(), s.config.NodeID) || item.Epoch < max(group.ChangedEpoch, current.EpochFloor) || item.Epoch > current.Epoch {
		return wire.StoreStatus_STORE_STATUS_STALE_EPOCH
	}
	if item.hashErr != nil {
		s.logFailure("refused an upload", item.hashErr)
		return wire.StoreStatus_STORE_STATUS_FAILED
	}
	s.pins.Raise(hash, item.Epoch, current.EpochFloor)
	if item.IsRenewal {
		if size, err := s.config.Store.Verify(hash); !s.checkRead(err) || size != int(item.Size) {
			return wire.StoreStatus_STORE_STATUS_ABSENT
		}
	}
	return wire.StoreStatus_STORE_STATUS_STORED
}

// admitStaleUpload reports whether to store a large upload without a receipt, as if it had the map's epoch. The gateway
// can then renew it. Otherwise an upload that takes longer than the time between fences would never succeed.
func (s *Service) admitStaleUpload(current *clustermap.Map, item Upload) bool {
	item.StoreItem = &wire.StoreItem{Hash: item.Hash, Size: item.Size, Epoch: current.Epoch}
	return len(item.verified.Data) >= wire.MinKeptStaleUploadSize && s.admitItem(current, item) == wire.StoreStatus_STORE_STATUS_STORED
}

// checkRead reports whether a read succeeded. The store itself reports a corrupt copy for repair.
func (s *Service) checkRead(err error) bool {
	if err != nil && !errors.Is(err, segment.ErrNotFound) && !errors.Is(err, body.ErrCorrupt) {
		s.logFailure("cannot read a body", err)
	}
	return err == nil
}

// VerifyBody reports whether the node has a copy that matches its hash.
func (s *Service) VerifyBody(ctx context.Context, request *wire.VerifyBodyRequest) (*wire.VerifyBodyResponse, error) {
	hash, err := body.HashFromBytes(request.Hash)
	if err != nil {
		return nil, rpc.Errorf(rpc.CodeInvalid, "%v", err)
	}
	if s.config.CachedStore != nil {
		s.config.CachedStore.SuspendCached() // The damage may be in a cached page, which Verify bypasses.
	}
	size, _ := s.config.Store.Size(hash)
	memory, err := s.acquireMemory(ctx, size)
	if err != nil {
		return nil, err
	}
	defer memory.Release(int64(size))
	_, err = s.config.Store.Verify(hash)
	return &wire.VerifyBodyResponse{IsIntact: s.checkRead(err)}, nil
}

// logFailure logs at most once a second, because a full disk fails every request.
func (s *Service) logFailure(message string, err error) {
	if now := s.config.Runtime.Now().Unix(); s.lastFailureLogTime.Swap(now) != now {
		s.config.Logger.Warn(message, "error", err)
	}
}
