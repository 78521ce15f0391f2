package state

import (
	"bytes"
	"cmp"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

// Limits of one FindKeys call.
const (
	MaxFoundKeyCount = 10_000
	MaxFindScanCount = 1 << 18
)

// KeySearch names the owned keys that refer to some bodies, also during a suspension.
type KeySearch struct {
	IDs []body.StorageID
	// StartKey is the NextKey of the previous response.
	StartKey []byte
	// The search ends with Limit keys, and pauses after it has read MaxScanCount heads.
	Limit, MaxScanCount int
}

// FindKeys reads the keys in full references. Compact ones name only a tenant, whose heads it scans.
func (s *Snapshot) FindKeys(search KeySearch) (response *wire.FindKeysResponse, err error) {
	response = &wire.FindKeysResponse{}
	secret, ids, serials := s.GetFingerprintKey(), map[body.StorageID]bool{}, map[uint64]bool{}
	for _, id := range search.IDs {
		fingerprint, isOpaque := body.ParseOpaqueID(id)
		if !isOpaque {
			fingerprint = secret.ComputeFingerprint(id)
		}
		if !isOpaque && len(search.StartKey) == 0 {
			err = cmp.Or(err, s.findKeysOfFullReferences(id, search.Limit, response))
		}
		ids[id], err = true, cmp.Or(err, s.collectTenantSerials(fingerprint, serials))
		s.Work.CountStep()
	}
	if err != nil || len(serials) == 0 {
		return response, err
	}
	return response, s.findKeysOfTenants(search, ids, serials, response)
}

func addFoundKey(response *wire.FindKeysResponse, key []byte, id body.StorageID, hash []byte) {
	response.Keys, response.StorageIds = append(response.Keys, bytes.Clone(key)), append(response.StorageIds, id[:])
	response.Hashes = append(response.Hashes, bytes.Clone(hash))
}

func (s *Snapshot) findKeysOfFullReferences(id body.StorageID, limit int, response *wire.FindKeysResponse) error {
	keys := store.Bounds{Lower: store.AppendReferenceKey(nil, id, nil), Upper: store.AppendReferenceKey(nil, id, store.KeyAfterAll)}
	return s.scan(keys, func(databaseKey, _ []byte) bool {
		// A body with a chosen prefix has compact references, so this id is the hash.
		if key := databaseKey[store.ReferenceKeyOffset:]; len(response.Keys) < limit && keyspan.Set(s.Ownership.Spans).Find(key) != nil {
			addFoundKey(response, key, id, id[:])
		}
		return len(response.Keys) < limit
	})
}

// collectTenantSerials takes one seek per tenant, however many of its keys share the body.
func (s *Snapshot) collectTenantSerials(fingerprint body.Fingerprint, serials map[uint64]bool) error {
	bounds := store.GetFingerprintBounds(fingerprint)
	s.Iterator.SetBounds(bounds.Lower, bounds.Upper)
	for ok := s.Iterator.First(); ok; s.Work.CountStep() {
		_, serial := store.ParseCompactReferenceKey(s.Iterator.Key())
		serials[serial] = true
		next := store.GetOwnerBounds(fingerprint, serial).Upper
		ok = bytes.Compare(next, s.Iterator.Key()) > 0 && s.Iterator.SeekGE(next)
	}
	return s.Iterator.Error()
}

func (s *Snapshot) findKeysOfTenants(search KeySearch, ids map[body.StorageID]bool, serials map[uint64]bool, response *wire.FindKeysResponse) error {
	secret, iterator, scanCount := s.GetFingerprintKey(), s.Iterator, 0
	for _, span := range keyspan.Set(s.Ownership.Spans).Clip(&wire.Span{Start: search.StartKey}) {
		bounds := store.GetHeadBounds(span)
		iterator.SetBounds(bounds.Lower, bounds.Upper)
		for ok := iterator.First(); ok && len(response.Keys) < search.Limit; s.Work.CountStep() {
			key := iterator.Key()[1:]
			if scanCount++; scanCount > search.MaxScanCount {
				response.NextKey = bytes.Clone(key)
				return nil
			}
			if tenantID := store.GetTenantID(key); !serials[wire.GetTenantSerial(tenantID)] {
				ok = iterator.SeekGE(store.AppendHeadKey(nil, wire.AppendIndexKey(nil, tenantID, store.KeyAfterAll)))
				continue
			}
			record, err := iterator.ValueAndErr()
			if err != nil {
				return err
			}
			if head := s.codec.Summarize(key, record); store.IsCompactHead(record) && head.HasCompactReference() {
				id := head.GetBodyRef().StorageID
				if !ids[id] {
					id = secret.ComputeFingerprint(id).GetOpaqueID()
				}
				if ids[id] {
					addFoundKey(response, key, id, head.Hash)
				}
			}
			ok = iterator.Next()
		}
		if err := iterator.Error(); err != nil {
			return err
		}
	}
	return nil
}
