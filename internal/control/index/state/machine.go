package state

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/index/changelog"
	"github.com/corvane/certkv/internal/control/index/listcache"
	"github.com/corvane/certkv/internal/control/index/store"
)

// Sizes of the machine's tables, and of the parts of a journal record.
const (
	modificationSlotCount = 1 << 18
	// Clearing a map takes time in proportion to its capacity, so one that is this sparse is not reused.
	maxPendingHeadsSparsity = 64
	CountersSize            = 24
	elapsedTimeSize         = 8
)

// Summary is the small part of a group's state at one log index.
type Summary struct {
	// store is nil once the machine is closed.
	store *consensus.Store
	// generation counts the calls of Restore.
	generation uint64
	// restoredIndex is the applied index that the last Restore found.
	restoredIndex uint64

	AppliedIndex uint64
	TimeMs       int64
	lastVersion  uint64
	EpochFloor   uint64
	Ownership    *wire.Ownership // immutable
	ResultCount  int
	resultCounts *resultCounts
	KeyCount     uint64
	boundaries   [2]boundaryUsage
	// stampedElapsed is the highest elapsed_ms of an entry.
	stampedElapsed redundantTime
	AcceptedClock  *wire.AcceptedClock // immutable, or nil
	// rescanIndex is the last entry since Restore after which expired heads may lie below the sweeper's cursors.
	rescanIndex uint64
	// rewoundFromMs is the highest group time that has gone back at feature level 3.
	rewoundFromMs int64
	// Changes starts empty at each Restore.
	Changes changelog.Log
	recent  recentCommits
}

// GetElapsedMs returns the time of deadlines and retention. Format 1 used group time for them, so elapsed time
// continues from there.
func (s *Summary) GetElapsedMs() int64 { return cmp.Or(s.stampedElapsed.getMs(), s.TimeMs) }

// GetOwnedSpans returns no span while the group is suspended.
func (s *Summary) GetOwnedSpans() keyspan.Set {
	if s.Ownership.Recovery.GetIsSuspended() {
		return nil
	}
	return s.Ownership.Spans
}

// Owns reports whether key is in an owned span.
func (s *Summary) Owns(key []byte) bool { return s.GetOwnedSpans().Find(key) != nil }

// IsMoving reports whether key is in the span of a move that is in the given phase.
func (s *Summary) IsMoving(key []byte, phase wire.MovePhase) bool {
	move := s.Ownership.Move
	return move.GetPhase() == phase && keyspan.Contains(move.Span, key)
}

// Machine is the consensus.StateMachine of an index group.
//
// Readers see a batch atomically. Those that read the database hold commitMutex while they open an
// iterator, so they never see a batch before it is published. LoadRecentHeads is the exception, and checks its keys
// afterwards. It and those that read only the cache need only mutex, which is never held during I/O.
//
// Two kinds of read are skipped for a key whose slot in modifiedIndexes is at most some log index i, with
// i >= restoredIndex, because no entry after i can have changed it. With the entry's basis_index as i, Apply
// uses the head that the leader read. With FlushedIndex as i, a reader omits the memtables. A collision of slots
// only causes a read.
type Machine struct {
	// The fields of this paragraph belong to Restore, Apply and Commit.
	next                Summary
	decoder             entryDecoder
	planBuffer          []plannedMutation // always empty; validateCommand reuses its capacity
	batch               *pebble.Batch
	writes              store.SortedWrites // of heads and secondary indexes, for batch
	pendingHeads        map[string][]byte  // the uncommitted heads; empty for a deleted key
	maxPendingCount     int                // the largest size that pendingHeads has had
	pendingBytes        store.Arena
	codec               store.HeadCodec
	encoder             store.SecondaryEncoder
	results             *resultTable
	keyBuffer           []byte
	valueBuffer         []byte
	histories           map[uint64]*wire.TenantHistory // by tenant id
	pendingRecords      map[string]pendingRecord       // the uncommitted history records, by database key
	maxUncertainEndMs   int64                          // at least the end of each history's uncertain times
	changedHistorySpans []*wire.Span                   // the ranges to whose history the current entry has added
	historyErr          error                          // of a read for a history record; it fails the entry

	Tenants tenantTable
	seed    maphash.Seed
	// modifiedIndexes has, per hash slot, the last log index that changed a head since Restore.
	modifiedIndexes [modificationSlotCount]atomic.Uint64
	// FlushedIndex is a log index up to which the tables contain all entries.
	FlushedIndex atomic.Uint64
	applyReads   prometheus.Counter
	// unownedOrigins has one entry for each of published.boundaries.
	unownedOrigins [2]atomic.Pointer[unownedOrigin]

	commitMutex sync.RWMutex
	mutex       sync.RWMutex
	published   Summary // written under both mutexes
	// highestIndex exceeds published.AppliedIndex after Restore has gone back to an older database.
	highestIndex uint64
	Cache        store.HeadCache
	lists        *listcache.Cache
}

// NewMachine returns a Machine that needs a Restore. applyReads counts the heads that Apply reads from the database.
func NewMachine(cacheBytes int64, applyReads prometheus.Counter) *Machine {
	m := &Machine{seed: maphash.MakeSeed(), applyReads: applyReads}
	m.Cache = store.NewHeadCache(cacheBytes, m.seed)
	m.lists = listcache.New(int(cacheBytes / 2))
	m.published.Ownership = &wire.Ownership{}
	return m
}

func (m *Machine) getModifiedIndex(key []byte) *atomic.Uint64 {
	return &m.modifiedIndexes[maphash.Bytes(m.seed, key)%modificationSlotCount]
}

// Restore implements consensus.StateMachine.
func (m *Machine) Restore(database *consensus.Store) error {
	m.next = Summary{store: database, generation: m.next.generation + 1, Ownership: &wire.Ownership{}}
	m.pendingHeads, m.results, m.writes = map[string][]byte{}, newResultTable(), store.SortedWrites{}
	m.histories, m.pendingRecords, m.historyErr = map[uint64]*wire.TenantHistory{}, map[string]pendingRecord{}, nil
	m.Tenants.reset()
	iterator, err := database.DB.NewIter(nil)
	if err != nil {
		return err
	}
	var decodeErr error
	load := func(prefix byte, decode func(key, value []byte) error) error {
		return store.ScanBounds(iterator, store.GetPrefixBounds(prefix), func(key, value []byte) bool {
			decodeErr = errors.Join(decodeErr, decode(key, value))
			return decodeErr == nil
		})
	}
	err = errors.Join(load(store.OwnershipPrefix, m.loadOwnership), load(store.JournalPrefix, m.loadJournalRecord), load(store.ResultPrefix, m.results.loadRecord),
		load(store.AcceptedClockPrefix, m.loadAcceptedClock), load(store.TenantHistoryPrefix, m.loadTenantHistory), load(store.RewindPrefix, m.loadRewindTime))
	if err = errors.Join(err, decodeErr, store.CheckPrefixes(iterator), iterator.Close()); err != nil {
		m.Close()
		return fmt.Errorf("restore index state: %w", err)
	}
	m.next.restoredIndex, m.next.Changes = m.next.AppliedIndex, changelog.New(m.next.AppliedIndex)
	m.next.recent = newRecentCommits(&m.next)
	m.commitMutex.Lock()
	defer m.commitMutex.Unlock()
	m.FlushedIndex.Store(0)
	m.publish(m.Cache.Clear)
	return nil
}

func (m *Machine) loadOwnership(_, value []byte) error {
	if err := wire.DecodeKnown(m.next.Ownership, value); err != nil {
		return err
	}
	if version := m.next.Ownership.FormatVersion; version > FormatVersion {
		return fmt.Errorf("index has format_version %d; this program supports up to %d", version, FormatVersion)
	}
	return nil
}

func (m *Machine) loadJournalRecord(key, value []byte) error {
	optionalSize := (len(value) - CountersSize) % tenantRowSize
	if optionalSize != 0 && optionalSize != elapsedTimeSize {
		return fmt.Errorf("journal record %x has invalid length %d", key, len(value))
	}
	m.next.AppliedIndex = binary.BigEndian.Uint64(key[1:])
	m.next.TimeMs = int64(binary.LittleEndian.Uint64(value))
	m.next.lastVersion = binary.LittleEndian.Uint64(value[8:])
	m.next.EpochFloor = binary.LittleEndian.Uint64(value[16:])
	if optionalSize != 0 {
		m.next.stampedElapsed = newRedundantTime(int64(binary.LittleEndian.Uint64(value[CountersSize:])))
	}
	return m.Tenants.loadRows(value[CountersSize+optionalSize:])
}

// writeJournalRecord saves the counters and the tenant rows that the current entry changed, in one
// index write. From time to time the record holds all rows and replaces the earlier records.
func (m *Machine) writeJournalRecord() {
	value := binary.LittleEndian.AppendUint64(m.valueBuffer[:0], uint64(m.next.TimeMs))
	value = binary.LittleEndian.AppendUint64(value, m.next.lastVersion)
	value = binary.LittleEndian.AppendUint64(value, m.next.EpochFloor)
	if elapsedMs := m.next.stampedElapsed.getMs(); elapsedMs != 0 { // An entry of format 1 must give the same bytes in every release.
		value = binary.LittleEndian.AppendUint64(value, uint64(elapsedMs))
	}
	value, isCheckpoint := m.Tenants.appendJournalRows(value)
	key := store.AppendNumberedKey(m.keyBuffer[:0], store.JournalPrefix, m.next.AppliedIndex)
	if isCheckpoint {
		m.deleteRange(store.Bounds{Lower: []byte{store.JournalPrefix}, Upper: key})
	}
	m.set(key, value)
	m.keyBuffer, m.valueBuffer = key, value
}

// Writes to a batch fail only if it is indexed and its index overflows.

func (m *Machine) set(key, value []byte) { _ = m.batch.Set(key, value, nil) }

func (m *Machine) deleteRange(keys store.Bounds) {
	_ = m.batch.DeleteRange(keys.Lower, keys.Upper, nil)
}

// Commit implements consensus.StateMachine.
func (m *Machine) Commit(commitBatch func() error) error {
	m.writes.MoveTo(m.batch)
	m.commitMutex.Lock()
	defer m.commitMutex.Unlock()
	if err := commitBatch(); err != nil {
		return err
	}
	m.publish(func() { m.Cache.ReplaceAll(m.pendingHeads) })
	m.maxPendingCount = max(m.maxPendingCount, len(m.pendingHeads))
	if m.maxPendingCount > maxPendingHeadsSparsity*(1+len(m.pendingHeads)) {
		m.pendingHeads, m.maxPendingCount = map[string][]byte{}, 0
	}
	clear(m.pendingHeads)
	if len(m.pendingRecords) > 0 {
		m.pendingRecords = map[string]pendingRecord{}
	}
	m.batch, m.pendingBytes.Block = nil, m.pendingBytes.Block[:0]
	return nil
}

// publish requires commitMutex.
func (m *Machine) publish(updateCache func()) {
	m.next.ResultCount, m.next.resultCounts = m.results.countResults(), m.results.counts
	m.next.KeyCount = m.Tenants.GetTotalUsage().KeyCount
	m.updateBoundaries()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	updateCache()
	if m.next.generation != m.published.generation || m.next.rescanIndex != m.published.rescanIndex {
		m.lists.Clear()
	}
	m.lists.ReplaceAll(m.pendingHeads)
	m.published, m.highestIndex = m.next, max(m.highestIndex, m.next.AppliedIndex)
}

// Close implements consensus.StateMachine.
func (m *Machine) Close() {
	m.commitMutex.Lock()
	defer m.commitMutex.Unlock()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.published.store = nil
	m.Cache.Clear()
	m.lists.Clear()
}

// FormatVersion is that of the ownership record.
const FormatVersion = 1
