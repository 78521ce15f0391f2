package index

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/corvane/certkv/internal/consensus"
	"github.com/corvane/certkv/internal/keyspan"
	"github.com/corvane/certkv/internal/wire"
)

const (
	modificationSlotCount = 1 << 18
	// Clearing a map takes time in proportion to its capacity, so one that is this sparse is not reused.
	maxPendingHeadsSparsity = 64
	countersSize            = 24
	elapsedTimeSize         = 8
)

// state is the small part of a group's state at one log index.
type state struct {
	// store is nil once the machine is closed.
	store *consensus.Store
	// generation counts the calls of Restore.
	generation uint64
	// restoredIndex is the applied index that the last Restore found.
	restoredIndex uint64

	appliedIndex uint64
	timeMs       int64
	lastVersion  uint64
	epochFloor   uint64
	ownership    *wire.Ownership // immutable
	resultCount  int
	keyCount     uint64
	boundaries   [2]boundaryUsage
	// stampedElapsedMs is the highest elapsed_ms of an entry.
	stampedElapsedMs int64
	acceptedClock    *wire.AcceptedClock // immutable, or nil
	// rescanIndex is the last entry since Restore after which expired heads may lie below the sweeper's cursors.
	rescanIndex uint64
}

// getElapsedMs returns the time of deadlines and retention. Format 1 used group time for them, so elapsed time
// continues from there.
func (s *state) getElapsedMs() int64 { return cmp.Or(s.stampedElapsedMs, s.timeMs) }

func (s *state) getOwnedSpans() keyspan.Set {
	if s.ownership.Recovery.GetIsSuspended() {
		return nil
	}
	return s.ownership.Spans
}

func (s *state) owns(key []byte) bool { return s.getOwnedSpans().Find(key) != nil }

// isMoving reports whether key is in the span of a move that is in the given phase.
func (s *state) isMoving(key []byte, phase wire.MovePhase) bool {
	move := s.ownership.Move
	return move.GetPhase() == phase && keyspan.Contains(move.Span, key)
}

// machine is the consensus.StateMachine of an index group.
//
// Readers see a batch atomically. Those that read the database hold commitMutex while they open an
// iterator, so they never see a batch before it is published. Those that read only the cache need only
// mutex, which is never held during I/O.
type machine struct {
	// The fields of this paragraph belong to Restore, Apply and Commit.
	next            state
	batch           *pebble.Batch
	writes          sortedWrites      // of heads and secondary indexes, for batch
	pendingHeads    map[string][]byte // the uncommitted heads; empty for a deleted key
	maxPendingCount int               // the largest size that pendingHeads has had
	pendingBytes    arena
	results         *resultTable
	keyBuffer       []byte
	valueBuffer     []byte

	tenants tenantTable
	seed    maphash.Seed
	// modifiedIndexes has, per hash slot, the last log index that changed a head since Restore.
	modifiedIndexes [modificationSlotCount]atomic.Uint64
	// flushedIndex is a log index up to which the tables contain all entries.
	flushedIndex atomic.Uint64
	metrics      *metrics

	commitMutex sync.RWMutex
	mutex       sync.RWMutex
	published   state // written under both mutexes
	// highestIndex exceeds published.appliedIndex after Restore has gone back to an older database.
	highestIndex uint64
	cache        headCache
}

func newMachine(cacheBytes int64, metrics *metrics) *machine {
	m := &machine{seed: maphash.MakeSeed(), metrics: metrics}
	m.cache = newHeadCache(cacheBytes, m.seed)
	m.published.ownership = &wire.Ownership{}
	return m
}

func (m *machine) getModifiedIndex(key []byte) *atomic.Uint64 {
	return &m.modifiedIndexes[maphash.Bytes(m.seed, key)%modificationSlotCount]
}

// Restore implements consensus.StateMachine.
func (m *machine) Restore(store *consensus.Store) error {
	m.next = state{store: store, generation: m.next.generation + 1, ownership: &wire.Ownership{}}
	m.pendingHeads, m.results, m.writes = map[string][]byte{}, newResultTable(), sortedWrites{}
	m.tenants.reset()
	iterator, err := store.DB.NewIter(nil)
	if err != nil {
		return err
	}
	var decodeErr error
	load := func(prefix byte, decode func(key, value []byte) error) error {
		return scanBounds(iterator, getPrefixBounds(prefix), func(key, value []byte) bool {
			decodeErr = errors.Join(decodeErr, decode(key, value))
			return decodeErr == nil
		})
	}
	err = errors.Join(load(ownershipPrefix, m.loadOwnership), load(journalPrefix, m.loadJournalRecord), load(resultPrefix, m.results.loadRecord),
		load(acceptedClockPrefix, m.loadAcceptedClock))
	if err = errors.Join(err, decodeErr, checkPrefixes(iterator), iterator.Close()); err != nil {
		m.Close()
		return fmt.Errorf("restore index state: %w", err)
	}
	m.next.restoredIndex = m.next.appliedIndex
	m.commitMutex.Lock()
	defer m.commitMutex.Unlock()
	m.flushedIndex.Store(0)
	m.publish(m.cache.Clear)
	return nil
}

func (m *machine) loadOwnership(_, value []byte) error {
	if err := wire.DecodeKnown(m.next.ownership, value); err != nil {
		return err
	}
	if version := m.next.ownership.FormatVersion; version > formatVersion {
		return fmt.Errorf("index has format_version %d; this program supports up to %d", version, formatVersion)
	}
	return nil
}

func (m *machine) loadJournalRecord(key, value []byte) error {
	optionalSize := (len(value) - countersSize) % tenantRowSize
	if optionalSize != 0 && optionalSize != elapsedTimeSize {
		return fmt.Errorf("journal record %x has invalid length %d", key, len(value))
	}
	m.next.appliedIndex = binary.BigEndian.Uint64(key[1:])
	m.next.timeMs = int64(binary.LittleEndian.Uint64(value))
	m.next.lastVersion = binary.LittleEndian.Uint64(value[8:])
	m.next.epochFloor = binary.LittleEndian.Uint64(value[16:])
	if optionalSize != 0 {
		m.next.stampedElapsedMs = int64(binary.LittleEndian.Uint64(value[countersSize:]))
	}
	return m.tenants.loadRows(value[countersSize+optionalSize:])
}

// writeJournalRecord saves the counters and the tenant rows that the current entry changed, in one
// index write. From time to time the record holds all rows and replaces the earlier records.
func (m *machine) writeJournalRecord() {
	value := binary.LittleEndian.AppendUint64(m.valueBuffer[:0], uint64(m.next.timeMs))
	value = binary.LittleEndian.AppendUint64(value, m.next.lastVersion)
	value = binary.LittleEndian.AppendUint64(value, m.next.epochFloor)
	if m.next.stampedElapsedMs != 0 { // An entry of format 1 must give the same bytes in every release.
		value = binary.LittleEndian.AppendUint64(value, uint64(m.next.stampedElapsedMs))
	}
	value, isCheckpoint := m.tenants.appendJournalRows(value)
	key := appendNumberedKey(m.keyBuffer[:0], journalPrefix, m.next.appliedIndex)
	if isCheckpoint {
		m.deleteRange(bounds{[]byte{journalPrefix}, key})
	}
	m.set(key, value)
	m.keyBuffer, m.valueBuffer = key, value
}

// Writes to a batch fail only if it is indexed and its index overflows.

func (m *machine) set(key, value []byte) { _ = m.batch.Set(key, value, nil) }

func (m *machine) deleteRange(keys bounds) { _ = m.batch.DeleteRange(keys.lower, keys.upper, nil) }

// Commit implements consensus.StateMachine.
func (m *machine) Commit(commitBatch func() error) error {
	m.writes.moveTo(m.batch)
	m.commitMutex.Lock()
	defer m.commitMutex.Unlock()
	if err := commitBatch(); err != nil {
		return err
	}
	m.publish(func() { m.cache.replaceAll(m.pendingHeads) })
	m.maxPendingCount = max(m.maxPendingCount, len(m.pendingHeads))
	if m.maxPendingCount > maxPendingHeadsSparsity*(1+len(m.pendingHeads)) {
		m.pendingHeads, m.maxPendingCount = map[string][]byte{}, 0
	}
	clear(m.pendingHeads)
	m.batch, m.pendingBytes.block = nil, m.pendingBytes.block[:0]
	return nil
}

// publish requires commitMutex.
func (m *machine) publish(updateCache func()) {
	m.next.resultCount = m.results.countResults()
	m.next.keyCount = m.tenants.getTotalUsage().keyCount
	m.updateBoundaries()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	updateCache()
	m.published, m.highestIndex = m.next, max(m.highestIndex, m.next.appliedIndex)
}

// Close implements consensus.StateMachine.
func (m *machine) Close() {
	m.commitMutex.Lock()
	defer m.commitMutex.Unlock()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.published.store = nil
	m.cache.Clear()
}
