package consensus

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

// The host's keys in a store. A store without them is empty.
const (
	appliedKey    = "\x00applied"    // an appliedRecord
	membershipKey = "\x00membership" // format version, cluster id, and the membership as of that entry
)

var errStoreDamaged = errors.New("store is damaged")

// Store is the reference-counted database of a replica. A state machine may use the store of its
// last Restore until the next Restore or Close returns. A reader that may outlast that, because it
// does not hold the machine's lock, calls Retain under that lock and Release when it has finished.
type Store struct {
	// DB has no write-ahead log. Write to it only through the batch of StateMachine.Apply.
	DB *pebble.DB

	id              uint64
	path            string
	cache           *blockCache // nil outside a host
	options         *pebble.Options
	disk            overlappingFS
	tables          checksummedFS
	compactions     compactionThrottle
	tombstones      tombstoneCompactor
	manifest        atomic.Pointer[syncedManifest]
	referenceCount  atomic.Int64
	isDamaged       atomic.Bool   // a read has failed, or a scrub has selected the store for replacement
	isObsolete      atomic.Bool   // the log no longer names this store
	resumedTerm     atomic.Uint64 // the value of resumedTermKey, or 0
	onClose         func(closeErr error)
	checksum        uint64          // of the checked records; owned by the apply task
	lastCheckedKeys map[byte]string // by kind, an upper bound of the keys; owned by the apply task
	savedFindings   digestFindings  // guarded by Host.mutex once a replica uses the store
}

// Retain keeps DB open until the matching Release.
func (s *Store) Retain() {
	if count := s.referenceCount.Add(1); count <= 1 {
		panic(fmt.Sprintf("Retain of a closed store: reference_count=%d", count))
	}
}

// Release undoes one Retain. The caller must have closed its iterators and snapshots.
func (s *Store) Release() {
	if s.referenceCount.Add(-1) == 0 {
		s.compactions.isClosing.Store(true)
		if s.tombstones.stop != nil {
			s.tombstones.stop()
		}
		s.onClose(s.DB.Close())
	}
}

// discard releases one reference, and has the last one remove the files.
func (s *Store) discard() {
	s.isObsolete.Store(true)
	s.Release()
}

// NewMemoryStore returns an empty in-memory store with one reference, for tests of a state machine.
func NewMemoryStore() (*Store, error) {
	db, err := pebble.Open("store", makePebbleOptions(vfs.NewMem(), slog.Default(), 4<<20))
	if err != nil {
		return nil, err
	}
	store := &Store{DB: db, onClose: func(err error) {
		if err != nil {
			panic(fmt.Sprintf("close in-memory store: %v", err))
		}
	}}
	store.referenceCount.Store(1)
	return store, nil
}

// openStore opens a store with one reference. Damage gives an error that matches errStoreDamaged.
func (h *Host) openStore(groupID uint32, storeID uint64, isNew bool) (*Store, error) {
	path := h.directory.getStorePath(groupID, storeID)
	logger := h.options.Logger.With("store", path)
	store := &Store{id: storeID, path: path, cache: h.blockCache, disk: overlappingFS{FS: h.options.FS}}
	store.tables.FS = &store.disk
	store.referenceCount.Store(1)
	store.onClose = func(err error) {
		if store.isDamaged.Load() {
			err = errors.Join(err, h.directory.setAsideStore(groupID, storeID))
		} else if store.isObsolete.Load() {
			err = errors.Join(err, h.options.FS.RemoveAll(path))
		}
		if err != nil {
			logger.Error("closing the store failed", "error", err)
		}
	}
	reportDamage := func(path string, err error) {
		if !store.isDamaged.Swap(true) {
			logger.Error("store is corrupt", "file", path, "error", errors.Join(err, h.directory.markFailedRead(groupID, storeID)).Error())
		}
	}
	monitor := &tableReadMonitor{FS: &store.tables, reportDamage: reportDamage, gate: h.GetReadGate(groupID)}
	options := makePebbleOptions(monitor, logger, h.options.MemTableBytes)
	options.ErrorIfExists, options.ErrorIfNotExists = isNew, !isNew
	h.blockCache.install(options)
	if kind := h.options.GetLookupKind(groupID); kind != 0 {
		span := pebble.KeyRange{Start: []byte{kind}, End: []byte{kind + 1}}
		options.Experimental.SpanPolicyFunc = pebble.MakeStaticSpanPolicyFunc(bytes.Compare, span, pebble.SpanPolicy{})
	}
	options.EventListener.DataCorruption = func(info pebble.DataCorruptionInfo) { reportDamage(info.Path, info.Details) }
	store.compactions.install(options, h.options.Throttle)
	options.EnsureDefaults()
	monitor.sizes.install(options)
	store.tombstones.install(options)
	store.options = options
	var err error
	if !isNew {
		var current *syncedManifest
		current, err = verifyCurrentManifest(h.options.FS, path)
		store.manifest.Store(current) // Pebble writes a new one only if it has a log to replay.
	}
	if err == nil {
		store.tables.removeOrphanedChecksums(path)
		guard := &manifestGuard{pebbleLogger: pebbleLogger{logger}, closing: h.closing, synced: &store.manifest}
		store.DB, err = guard.openDatabase(path, options)
	}
	if err != nil {
		if isNew {
			err = errors.Join(err, h.options.FS.RemoveAll(path))
		} else if !isEnvironmentError(err) {
			err = errors.Join(err, errStoreDamaged)
		}
		return nil, fmt.Errorf("open store=%s: %w", path, err)
	}
	monitor.sizes.addExistingTables(store.DB)
	store.tombstones.start(store.DB, logger)
	return store, nil
}

func (h *Host) createStore(groupID uint32) (*Store, error) {
	return h.openStore(groupID, drawRandomID(), true)
}

// isEnvironmentError reports errors such as a full disk or a denied permission, which say nothing
// about the contents of the files.
func isEnvironmentError(err error) bool {
	var errno syscall.Errno
	return errors.As(err, &errno) && errno != syscall.ENOENT && errno != syscall.EIO && errno != syscall.EINVAL
}

// isDamagedBy reports whether err, from an operation on the store, or an earlier one, means damage.
func (s *Store) isDamagedBy(err error) bool {
	if pebble.IsCorruptionError(err) || errors.Is(err, errStoreDamaged) || errors.Is(err, syscall.EIO) {
		s.isDamaged.Store(true)
	}
	return s.isDamaged.Load()
}

// readValue passes a decoder of the value of key to decode, if the key exists.
func (s *Store) readValue(key string, decode func(*protocol.Decoder)) error {
	value, closer, err := s.DB.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	decoder := protocol.NewDecoder(value)
	decode(decoder)
	if decoder.Err() != nil {
		err = fmt.Errorf("key=%q: %w: %w", key, decoder.Err(), errStoreDamaged)
	}
	return errors.Join(err, closer.Close())
}

// saveValue durably sets one of the host's keys outside the apply task.
func (s *Store) saveValue(key string, value []byte) error {
	if err := s.DB.Set([]byte(key), value, pebble.NoSync); err != nil {
		return err
	}
	return s.flushWithTimeout()
}

func (s *Store) flushWithTimeout() error {
	ctx, cancel := context.WithTimeout(context.Background(), damagedFlushTimeout)
	defer cancel()
	return s.flushMemtables(ctx.Done())
}

// readMetadata returns the applied position and membership of a store that is not being written,
// and loads the host's other records.
func (s *Store) readMetadata(clusterID string) (applied protocol.Position, membership Membership, err error) {
	version, foundClusterID := uint64(formatVersion), clusterID
	err = s.readValue(membershipKey, func(decoder *protocol.Decoder) {
		version, foundClusterID, membership = readMembershipRecord(decoder)
	})
	if version > formatVersion || err == nil && foundClusterID != clusterID {
		err = fmt.Errorf("store has format_version=%d cluster_id=%s, expected %d and %s", version, foundClusterID, formatVersion, clusterID)
	}
	if err == nil {
		applied, err = s.readApplied()
	}
	if err == nil {
		err = errors.Join(s.readFindings(), s.readResumedTerm())
	}
	return applied, membership, err
}

func writeMembership(batch *pebble.Batch, clusterID string, membership Membership) error {
	value := protocol.AppendBytes(protocol.AppendUints(nil, formatVersion), []byte(clusterID))
	return batch.Set([]byte(membershipKey), protocol.AppendMembership(value, membership), nil)
}

// flush makes the store durable up to at least the returned position.
func (s *Store) flush(cancel <-chan struct{}) (protocol.Position, error) {
	applied, err := s.readApplied()
	if err != nil {
		return applied, err
	}
	return applied, s.waitForFlush(cancel)
}

// flushMemtables is waitForFlush without the throttle.
func (s *Store) flushMemtables(cancel <-chan struct{}) error {
	s.compactions.waiterCount.Add(1)
	defer s.compactions.waiterCount.Add(-1)
	return s.waitForFlush(cancel)
}

// waitForFlush starts a flush. Pebble retries a failed one forever, so closing cancel ends the wait.
func (s *Store) waitForFlush(cancel <-chan struct{}) error {
	flushed, err := s.DB.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case <-cancel:
		return ErrStopped
	}
}
