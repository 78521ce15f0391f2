package consensus

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/corvane/certkv/internal/consensus/protocol"
)

// The applied position of a store is saved with a sum of the hashes of its checked records: the membership, and those
// that the state machine loads into memory. One wrong record among them could harm every key, so a replica must not
// lead with it until the next scrub. See journal/replica-integrity.md.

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
func (s *Store) visitHashes(start, end []byte, visit func(key []byte, hash uint64)) error {
	iterator, err := s.DB.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		visit(iterator.Key(), hashRecord(iterator.Key(), iterator.Value()))
	}
	return iterator.Close()
}

// restoreMachine verifies the checked records of store before the state machine loads them.
func (r *Replica) restoreMachine(store *Store) error {
	store.checksum = 0
	addHash := func(_ []byte, hash uint64) { store.checksum += hash }
	err := store.visitHash([]byte(membershipKey), addHash)
	for _, kind := range r.options.Machine.ListCheckedKinds() {
		err = errors.Join(err, store.visitHashes([]byte{kind}, []byte{kind + 1}, addHash))
	}
	expected := store.checksum // A new or salvaged store has none, and neither has one of format 1.
	err = errors.Join(err, store.readValue(appliedKey, func(decoder *protocol.Decoder) {
		if decoder.ReadPosition(); decoder.HasMore() {
			expected = decoder.ReadUint()
		}
	}))
	if err != nil {
		return err
	}
	if store.checksum != expected {
		return fmt.Errorf("the records that are loaded into memory have checksum=%x, expected %x: %w", store.checksum, expected, errStoreDamaged)
	}
	return r.options.Machine.Restore(store)
}

// updateChecksum adds the changes of batch, which is not yet committed.
func (s *Store) updateChecksum(batch *pebble.Batch, checkedKinds []byte) error {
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
			err = s.visitHashes(key, value, addReplaced)
		case pebble.InternalKeyKindSet:
			added[string(key)], err = hashRecord(key, value), s.visitHash(key, addReplaced)
		default:
			added[string(key)], err = 0, s.visitHash(key, addReplaced)
		}
		if err != nil {
			return err
		}
	}
}

// visitHash is visitHashes for one key, which uses the tables' filters.
func (s *Store) visitHash(key []byte, visit func(key []byte, hash uint64)) error {
	value, closer, err := s.DB.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	visit(key, hashRecord(key, value))
	return closer.Close()
}
