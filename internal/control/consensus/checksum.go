package consensus

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
)

// The applied position of a store is saved with a sum of the hashes of its checked records: the membership, and those
// that the state machine loads into memory. One wrong record among them could harm every key, so a replica must not
// lead with it, and cannot wait for a scrub to find it. The sum is verified before the state machine loads them.

// recordHashes has the hashes of some records, by key.
type recordHashes map[string]uint64

func (h recordHashes) computeSum() (sum uint64) {
	for _, hash := range h {
		sum += hash
	}
	return sum
}

func hashRecord(key, value []byte) uint64 { return (xxhash.Sum64(key) | 1) * (xxhash.Sum64(value) | 1) }

// visitHashes visits the records in [start, end).
func visitHashes(view pebble.Reader, start, end []byte, visit func(key []byte, hash uint64)) error {
	iterator, err := view.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		visit(iterator.Key(), hashRecord(iterator.Key(), iterator.Value()))
	}
	return iterator.Close()
}

// verifyChecksum returns the sum of the checked records in view, and the last key of each kind.
func verifyChecksum(view pebble.Reader, checkedKinds []byte) (sum uint64, lastKeys map[byte]string, err error) {
	lastKeys = map[byte]string{}
	addHash := func(key []byte, hash uint64) { sum, lastKeys[key[0]] = sum+hash, string(key) }
	err = visitHashes(view, []byte(membershipKey), []byte(membershipKey+"\x00"), addHash)
	for _, kind := range checkedKinds {
		err = errors.Join(err, visitHashes(view, []byte{kind}, []byte{kind + 1}, addHash))
	}
	applied, readErr := readAppliedRecord(view)
	if err = errors.Join(err, readErr); err == nil && applied.hasChecksum && applied.checksum != sum {
		err = fmt.Errorf("the records that are loaded into memory have checksum=%x, expected %x: %w", sum, applied.checksum, errStoreDamaged)
	}
	return sum, lastKeys, err
}

// restoreMachine verifies the checked records of store before the state machine loads them.
func (r *Replica) restoreMachine(store *Store) (err error) {
	if store.checksum, store.lastCheckedKeys, err = verifyChecksum(store.DB, r.options.Machine.ListCheckedKinds()); err != nil {
		return err
	}
	return r.options.Machine.Restore(store)
}

// updateChecksum adds the changes of batch, which is not yet committed.
func (s *Store) updateChecksum(batch *pebble.Batch, checkedKinds []byte) (err error) {
	stored := hashReader{view: s.DB}
	defer func() { err = errors.Join(err, stored.close()) }()
	replaced, added := recordHashes{}, recordHashes{}
	addReplaced := func(key []byte, hash uint64) { replaced[string(key)] = hash }
	for reader := batch.Reader(); ; {
		kind, key, value, hasRecord, err := reader.Next()
		if !hasRecord {
			s.checksum += added.computeSum() - replaced.computeSum()
			return err
		}
		if !slices.Contains(checkedKinds, key[0]) && string(key) != membershipKey {
			continue
		}
		switch kind {
		case pebble.InternalKeyKindRangeDelete:
			maps.DeleteFunc(added, func(other string, _ uint64) bool { return string(key) <= other && other < string(value) })
			err = visitHashes(s.DB, key, value, addReplaced)
		case pebble.InternalKeyKindSet:
			added[string(key)] = hashRecord(key, value)
			if string(key) > s.lastCheckedKeys[key[0]] {
				s.lastCheckedKeys[key[0]] = string(key) // It replaces nothing, which saves a read per entry of an index group.
			} else {
				err = stored.visitHash(key, addReplaced)
			}
		default:
			added[string(key)], err = 0, stored.visitHash(key, addReplaced)
		}
		if err != nil {
			return err
		}
	}
}

// hashReader reads single records through one iterator, so that ascending keys continue its search.
type hashReader struct {
	view     pebble.Reader
	iterator *pebble.Iterator // nil before the first read
}

// visitHash is visitHashes for one key, which uses the tables' filters.
func (r *hashReader) visitHash(key []byte, visit func(key []byte, hash uint64)) (err error) {
	if r.iterator == nil {
		if r.iterator, err = r.view.NewIter(nil); err != nil {
			return err
		}
	}
	// The default comparer's prefix is the whole key.
	if r.iterator.SeekPrefixGE(key) {
		visit(key, hashRecord(key, r.iterator.Value()))
	}
	return r.iterator.Error()
}

func (r *hashReader) close() error {
	if r.iterator == nil {
		return nil
	}
	return r.iterator.Close()
}
