package state

import (
	"bytes"
	"cmp"
	"slices"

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

// FindKeys reads the keys in full references. Compact ones name only a tenant, whose heads or history records it scans.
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
	scan := &tenantScan{Snapshot: s, KeySearch: search, ids: ids, serials: serials, response: response}
	recordStart, hasScannedHeads := bytes.CutPrefix(search.StartKey, store.KeyAfterAll)
	if !hasScannedHeads {
		recordStart, err = nil, scan.scanTenants(headKind, search.StartKey)
	}
	if err == nil && response.NextKey == nil {
		err = scan.scanTenants(historyKind, recordStart)
	}
	return response, err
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

// recordKind describes the heads or the history records to a tenantScan.
type recordKind struct {
	isHistory bool
	getBounds func(*wire.Span) store.Bounds
	getSerial func(tenantID uint64) uint64
	getKey    func(databaseKey []byte) []byte
	// A NextKey is nextKeyPrefix, followed by a database key without its first byte.
	nextKeyPrefix []byte
}

var (
	headKind    = recordKind{false, store.GetHeadBounds, wire.GetTenantSerial, func(databaseKey []byte) []byte { return databaseKey[1:] }, nil}
	historyKind = recordKind{
		true, store.GetHistoryBounds, store.GetHistorySerial, func(databaseKey []byte) []byte { return store.ParseHistoryKey(databaseKey).Key }, store.KeyAfterAll,
	}
)

// tenantScan finds the keys of compact references.
type tenantScan struct {
	*Snapshot
	KeySearch
	ids       map[body.StorageID]bool
	serials   map[uint64]bool
	response  *wire.FindKeysResponse
	scanCount int
}

// scanTenants takes start without kind.nextKeyPrefix.
func (s *tenantScan) scanTenants(kind recordKind, start []byte) error {
	iterator := s.Iterator
	for _, span := range s.Ownership.Spans {
		bounds := kind.getBounds(span)
		iterator.SetBounds(bounds.Lower, bounds.Upper)
		for ok := iterator.SeekGE(slices.Concat(bounds.Lower[:1], start)); ok && len(s.response.Keys) < s.Limit; s.Work.CountStep() {
			key := kind.getKey(iterator.Key())
			if s.scanCount++; s.scanCount > s.MaxScanCount {
				s.response.NextKey = slices.Concat(kind.nextKeyPrefix, iterator.Key()[1:])
				return nil
			}
			if tenantID := store.GetTenantID(key); !s.serials[kind.getSerial(tenantID)] {
				ok = iterator.SeekGE(kind.getBounds(keyspan.ForTenant(tenantID)).Upper)
				continue
			}
			record, err := iterator.ValueAndErr()
			if err != nil {
				return err
			}
			if head := s.codec.Summarize(key, record); kind.isHistory && head.Exists() || store.IsCompactHead(record) && head.HasCompactReference() {
				s.matchHead(kind, key, head)
			}
			ok = iterator.Next()
		}
		if err := iterator.Error(); err != nil {
			return err
		}
	}
	return nil
}

func (s *tenantScan) matchHead(kind recordKind, key []byte, head store.HeadSummary) {
	id, secret := head.GetBodyRef().StorageID, s.GetFingerprintKey()
	if !s.ids[id] {
		id = secret.ComputeFingerprint(id).GetOpaqueID()
	}
	if !s.ids[id] {
		return
	}
	if kind.isHistory {
		s.response.HistoryIndexes = append(s.response.HistoryIndexes, uint32(len(s.response.Keys)))
	}
	addFoundKey(s.response, key, id, head.Hash)
}
