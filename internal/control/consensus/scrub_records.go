package consensus

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/corvane/certkv/internal/control/consensus/protocol"
	"github.com/corvane/certkv/internal/platform/pace"
)

// partsPerWorker keeps all workers busy until near the end, although a head costs several times as much as another record.
const partsPerWorker = 32

// recordPart hashes and audits the records of one key range.
type recordPart struct {
	nextKey, endKey []byte // endKey is nil for the last part
	isDone          bool
	audit           RecordAudit // may be nil
	digest          recordDigest
}

type recordDigest interface {
	addRecord(key, value []byte, isDerived bool)
	getHashes() (hash, primaryHash uint64)
}

// summedDigest does not depend on how the records are divided into parts.
type summedDigest struct{ hash, primaryHash uint64 }

func (d *summedDigest) addRecord(key, value []byte, isDerived bool) {
	hash := hashRecord(key, value)
	if d.hash += hash; !isDerived {
		d.primaryHash += hash
	}
}

func (d *summedDigest) getHashes() (hash, primaryHash uint64) { return d.hash, d.primaryHash }

// streamDigest is what releases below feature level 3 compute. It needs all records in one part.
type streamDigest struct {
	hash, primaryHash *xxhash.Digest
	buffer            []byte
}

func (d *streamDigest) addRecord(key, value []byte, isDerived bool) {
	d.buffer = appendRecord(d.buffer[:0], key, value)
	_, _ = d.hash.Write(d.buffer) // It never fails.
	if !isDerived {
		_, _ = d.primaryHash.Write(d.buffer)
	}
}

func (d *streamDigest) getHashes() (hash, primaryHash uint64) {
	return d.hash.Sum64(), d.primaryHash.Sum64()
}

func appendRecord(data, key, value []byte) []byte {
	return protocol.AppendBytes(protocol.AppendBytes(data, key), value)
}

// divideRecords cuts the state machine's keys at the starts of tables, into parts of similar size.
func (s *scrubScan) divideRecords() error {
	addPart := func(startKey []byte) {
		part := &recordPart{nextKey: startKey, digest: &summedDigest{}}
		if s.audit != nil {
			part.audit = s.audit.NewPart()
		}
		s.parts = append(s.parts, part)
	}
	addPart([]byte{ReservedKeyPrefix + 1})
	if !s.isSummed {
		s.parts[0].digest = &streamDigest{hash: xxhash.New(), primaryHash: xxhash.New()}
		return nil
	}
	levels, err := s.store.DB.SSTables()
	tables := slices.Concat(levels...)
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	var totalBytes, partBytes uint64
	for _, table := range tables {
		totalBytes += table.Size
	}
	for _, table := range tables {
		last, startKey := s.parts[len(s.parts)-1], table.Smallest.UserKey
		if partBytes >= totalBytes/uint64(partsPerWorker*s.workerCount) && bytes.Compare(startKey, last.nextKey) > 0 {
			last.endKey, partBytes = slices.Clone(startKey), 0
			addPart(last.endKey)
		}
		partBytes += table.Size
	}
	return err
}

func (s *scrubScan) hashParts(throttle *pace.Throttle) (byteCount int64, err error) {
	byteCount, err = runWorkers(throttle, s.parts[:min(len(s.parts), s.workerCount)], s.hashRecords)
	s.parts = slices.DeleteFunc(s.parts, func(part *recordPart) bool {
		if part.isDone {
			hash, primaryHash := part.digest.getHashes()
			s.hash, s.primaryHash = s.hash+hash, s.primaryHash+primaryHash
			if s.audit != nil {
				s.audit.AddPart(part.audit)
			}
		}
		return part.isDone
	})
	return byteCount, err
}

// hashRecords opens an iterator per step, because an open one pins memtables and obsolete tables.
func (s *scrubScan) hashRecords(part *recordPart, work *pace.Work) (byteCount int64, err error) {
	iterator, err := s.view.NewIter(&pebble.IterOptions{LowerBound: part.nextKey, UpperBound: part.endKey})
	if err != nil {
		return 0, err
	}
	iterator.First()
	byteCount, err = visitRecords(iterator, scanStepBytes, work, func(key, value []byte) {
		part.digest.addRecord(key, value, part.audit != nil && part.audit.AddRecord(key, value))
	})
	if part.isDone = !iterator.Valid(); !part.isDone {
		part.nextKey = slices.Clone(iterator.Key())
	}
	return byteCount, errors.Join(err, iterator.Close())
}

// visitRecords advances iterator over about targetBytes of keys and values.
func visitRecords(iterator *pebble.Iterator, targetBytes int64, work *pace.Work, visit func(key, value []byte)) (byteCount int64, err error) {
	for ; iterator.Valid() && byteCount < targetBytes; iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err != nil {
			return byteCount, err
		}
		key := iterator.Key()
		visit(key, value)
		byteCount += int64(len(key) + len(value))
		work.CountStep()
	}
	return byteCount, iterator.Error()
}
