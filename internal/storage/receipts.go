package storage

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/receipt"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/storage/segment"
)

// maxMapWait bounds the wait for a map that a gateway already has.
const maxMapWait = 500 * time.Millisecond

// StoreBodies returns a receipt for each item that is pinned, verified and fsynced.
func (s *Service) StoreBodies(ctx context.Context, uploads []Upload) *wire.StoreBodiesResponse {
	current := s.waitForMap(ctx, uploads)
	startTime := s.config.Runtime.Now()
	results := make([]storeResult, len(uploads))
	bodies, byteCount := make([]segment.Body, 0, len(uploads)), 0
	for index, item := range uploads {
		status := s.admitItem(current, item)
		results[index].Status = status
		isAdmittedUpload := status == wire.StoreStatus_STORE_STATUS_STORED && !item.IsReverification
		if isAdmittedUpload || status == wire.StoreStatus_STORE_STATUS_STALE_EPOCH && s.admitStaleUpload(current, item) {
			bodies = append(bodies, item.verified)
		}
		if !item.IsReverification {
			byteCount += int(item.Size)
		}
	}
	// A batch of reverifications calls Put too, which fails if the disk is out of service.
	err := s.config.Store.Put(bodies)
	switch {
	case err != nil:
		s.logFailure("cannot store bodies", err)
	case len(bodies) > 0 && byteCount <= maxTimedRequestBytes:
		s.config.Budget.RecordWrite(s.config.Runtime.Now().Sub(startTime))
	default:
		s.config.Budget.RecordRequests(1)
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
		case putErr == nil || item.IsReverification && errors.Is(putErr, segment.ErrFull):
			result.signature = s.signer.Sign(receipt.Claim{Incarnation: s.config.Incarnation, StorageID: body.StorageID(item.StorageId), Size: item.Size, Epoch: item.Epoch})
			result.Signature = result.signature[:]
			if !item.IsReverification {
				s.putBytes.Add(int64(item.Size))
			}
			if len(item.verified.Data) == int(item.Size) {
				s.cache.addBody(cacheKey{item.CacheTenantId, body.StorageID(item.StorageId)}, item.verified.Data)
			}
		case errors.Is(putErr, segment.ErrFull):
			result.Status = wire.StoreStatus_STORE_STATUS_FULL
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
		// Otherwise a slow control node would make this node's writes late, and the root group would exclude it.
		if s.config.FetchOverdueMap != nil {
			s.config.FetchOverdueMap(ctx, epoch)
		}
		current, _ = s.config.Maps.WaitForEpoch(ctx, epoch)
	}
	return current
}

// admitItem pins an acceptable item. The pin precedes every look at the stored copy: a deletion then
// either sees the pin, or has finished and leaves the body to be written again.
func (s *Service) admitItem(current *clustermap.Map, item Upload) wire.StoreStatus {
	id := body.StorageID(item.StorageId)
	group := current.FindPlacementGroup(id)
	// From changed_epoch to the map's epoch, the members were those that the map lists.
	if !slices.Contains(group.GetMembers(), s.config.NodeID) || item.Epoch < max(group.ChangedEpoch, current.EpochFloor) || item.Epoch > current.Epoch {
		return wire.StoreStatus_STORE_STATUS_STALE_EPOCH
	}
	if item.hashErr != nil {
		s.logFailure("refused an upload", item.hashErr)
		return wire.StoreStatus_STORE_STATUS_FAILED
	}
	s.pins.Raise(id, item.Epoch, current.EpochFloor)
	if item.IsReverification {
		if size, err := s.config.Store.Verify(id); !s.checkRead(err) || size != int(item.Size) {
			return wire.StoreStatus_STORE_STATUS_ABSENT
		}
	}
	return wire.StoreStatus_STORE_STATUS_STORED
}

// admitStaleUpload reports whether to store a large upload without a receipt, as if it had the map's epoch. The gateway
// can then reverify it. Otherwise an upload that takes longer than the time between fences would never succeed.
func (s *Service) admitStaleUpload(current *clustermap.Map, item Upload) bool {
	isReverification := item.IsReverification
	item.StoreItem = &wire.StoreItem{StorageId: item.StorageId, Size: item.Size, Epoch: current.Epoch}
	return !isReverification && item.Size >= wire.MinKeptStaleUploadSize && s.admitItem(current, item) == wire.StoreStatus_STORE_STATUS_STORED
}
