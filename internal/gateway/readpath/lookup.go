package readpath

import (
	"cmp"
	"slices"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/gateway/limits"
)

// ErrHashUnknown is the answer of FindHash if no key matches.
var ErrHashUnknown = apierror.Errorf(apierror.KindNotFound, "hash_unknown", "the tenant has no live key with from_hash; upload the value")

// GetHead returns the key's current head, or apierror.ErrNotFound.
func (r *Reader) GetHead(key []byte) (*wire.Head, error) {
	if err := r.prepareLookup(key); err != nil {
		return nil, err
	}
	return r.lookUpHead(&r.head, false)
}

// prepareLookup precedes every read of a key.
func (r *Reader) prepareLookup(key []byte) error {
	if err := cmp.Or(r.request.Authorize(inflight.ActionRead, key), limits.ValidateKey(key)); err != nil {
		return err
	}
	r.lookup.IndexKey, r.lookup.NeedsBarrier = wire.AppendIndexKey(r.lookup.IndexKey[:0], r.request.Tenant.ID, key), false
	return nil
}

// findCachedValue precedes each lookup, which then need not return that value.
func (r *Reader) findCachedValue() {
	r.cachedValue = r.service.cache.GetByKey(r.lookup.IndexKey)
	r.lookup.CachedHashPrefix = wire.GetHashPrefix(r.cachedValue.Hash)
}

// lookUpHead looks up the key of prepareLookup until an attempt succeeds, and decodes the head into destination.
// With hasFirstResult, StartLookup has made the first attempt.
func (r *Reader) lookUpHead(destination *wire.Head, hasFirstResult bool) (head *wire.Head, err error) {
	request := r.request
	for attempts := request.StartAttempts(inflight.UntilDeadline); attempts.Next(); {
		if !hasFirstResult || attempts.IsRetry() {
			r.findCachedValue()
			r.service.index.RunLookup(request.Task, &r.lookup, request.Deadline)
		}
		startOffset := request.GetAssignedTime()
		var encoded []byte
		encoded, err = r.lookup.TakeResult()
		if err := request.EndIndexCall(); err != nil {
			return nil, err
		}
		if err != nil {
			continue
		}
		if endOffset := request.GetAssignedTime(); !request.IsBulkPart() {
			r.service.scheduler.RecordLookup(r.lookup.LeaderID, endOffset-startOffset, request.StartedAt.Add(endOffset))
		}
		if len(encoded) == 0 {
			return nil, apierror.ErrNotFound
		}
		return decodeHead(destination, encoded)
	}
	return nil, apierror.Unavailablef("%v", err)
}

// FindHash returns the head of any live key of the tenant whose value has hash, or ErrHashUnknown.
func (r *Reader) FindHash(hash body.Hash) (head *wire.Head, err error) {
	request := r.request
	if err := request.AuthorizeTenant(inflight.ActionRead); err != nil {
		return nil, err
	}
	for attempts := request.StartAttempts(inflight.UntilDeadline); attempts.Next(); {
		var encoded []byte
		encoded, err = r.service.index.FindHash(request.Task, request.Tenant.ID, hash, request.Deadline)
		if err := request.EndIndexCall(); err != nil {
			return nil, err
		}
		if encoded != nil {
			return decodeHead(&r.head, encoded)
		} else if err == nil {
			return nil, ErrHashUnknown
		}
	}
	return nil, apierror.Unavailablef("%v", err)
}

// decodeHead returns head, which then refers to encoded.
func decodeHead(head *wire.Head, encoded []byte) (*wire.Head, error) {
	resetHead(head)
	// The generated decoder replaces an empty slice whatever its capacity, but appends to any other.
	head.ReceiptNodeIds = append(head.ReceiptNodeIds, 0)
	err := head.UnmarshalVTUnsafe(encoded)
	if head.ReceiptNodeIds = slices.Delete(head.ReceiptNodeIds, 0, 1); err != nil || len(head.Hash) != body.HashSize {
		return nil, apierror.Unavailablef("the index returned a malformed head of %d bytes", len(encoded))
	}
	return head, nil
}

func resetHead(head *wire.Head) { *head = wire.Head{ReceiptNodeIds: head.ReceiptNodeIds[:0]} }
