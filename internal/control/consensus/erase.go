package consensus

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/corvane/certkv/internal/platform/budget"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	erasurePollInterval   = 200 * time.Millisecond
	erasureBytesPerSecond = 64 << 20
	// erasureRangeBytes bounds the temporary disk space. Each range also rewrites the base level, of up to 512 MiB.
	erasureRangeBytes = 1 << 30
	// No record's key has markerSuffixBytes, so the deletion of a key with such a suffix changes no state.
	markerSuffixBytes = 8 << 10
)

var errStoreReplaced = errors.New("the store is being replaced")

// Erase rewrites the log and the stores, so that they have nothing of the records that the replicas had deleted at its
// start, except for the first and last keys of former tables in a MANIFEST. It must return before Close is called.
func (h *Host) Erase(ctx context.Context) error {
	err := h.eraseLog(ctx)
	limiter := &budget.Limiter{Budget: h.options.Budget, Clock: pace.SystemRuntime{}, GetBytesPerSecond: func() float64 { return erasureBytesPerSecond }}
	for _, r := range h.listRunning() {
		if store := r.retainStore(); store != nil {
			if storeErr := store.erase(ctx, limiter); storeErr != nil {
				err = errors.Join(err, fmt.Errorf("group=%d: %w", r.GroupID(), storeErr))
			}
			store.Release()
		}
	}
	return err
}

// eraseLog usually takes two checkpoints: the first starts a new file, and the second truncates the older ones.
func (h *Host) eraseLog(ctx context.Context) error {
	h.writer.mutex.Lock()
	err := h.writer.wal.StartErasure()
	h.writer.mutex.Unlock()
	for err == nil && !h.advanceLogErasure() {
		pace.Sleep(ctx, erasurePollInterval)
		err = ctx.Err()
	}
	return err
}

func (h *Host) advanceLogErasure() (isErased bool) {
	h.writer.mutex.Lock()
	defer h.writer.mutex.Unlock()
	if h.writer.wal.IsErased() {
		return true
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.startTruncation()
	return false
}

// keyRange includes both bounds.
type keyRange struct {
	first, last []byte
	byteCount   int
}

func (s *Store) erase(ctx context.Context, limiter *budget.Limiter) error {
	for s.DB.Metrics().Snapshots.Count > 0 { // A compaction keeps what a scrub in progress can see.
		if !pace.Sleep(ctx, erasurePollInterval) {
			return ctx.Err()
		}
	}
	if err := s.waitForFlush(ctx.Done()); err != nil {
		return err
	}
	levels, err := s.DB.SSTables()
	if err != nil {
		return err
	}
	tables := slices.Concat(levels...)
	var lastSequence pebble.SeqNum
	for _, table := range tables {
		lastSequence = max(lastSequence, table.LargestSeqNum)
	}
	for _, keys := range divideKeys(tables, erasureRangeBytes) {
		if err := limiter.Wait(ctx, budget.Normal, keys.byteCount); err != nil {
			return err
		}
		if err := s.eraseRange(ctx, keys, lastSequence); err != nil {
			return err
		}
	}
	return nil
}

// divideKeys returns adjacent ranges that cover tables, each with about targetBytes.
func divideKeys(tables []pebble.SSTableInfo, targetBytes int) (ranges []keyRange) {
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Largest.UserKey, b.Largest.UserKey) })
	var current keyRange
	for index, table := range tables {
		current.last, current.byteCount = table.Largest.UserKey, current.byteCount+int(table.Size)
		if current.byteCount >= targetBytes || index == len(tables)-1 {
			ranges, current = append(ranges, current), keyRange{first: current.last}
		}
	}
	return ranges
}

// eraseRange compacts keys to the last level, where each tombstone removes its record and itself. But Pebble moves a
// table that overlaps no other, and keeps what a snapshot saw. So a table that still has tombstones up to lastSequence
// gets an overlapping marker, which makes a second compaction rewrite it.
func (s *Store) eraseRange(ctx context.Context, keys keyRange, lastSequence pebble.SeqNum) error {
	if err := s.compactRange(ctx, keys.first, keys.last); err != nil {
		return err
	}
	levels, err := s.DB.SSTables(pebble.WithProperties(), pebble.WithKeyRangeFilter(append([]byte{}, keys.first...), getSuccessor(keys.last)))
	if err != nil {
		return err
	}
	var markers [][]byte
	for _, table := range slices.Concat(levels...) {
		if table.SmallestSeqNum <= lastSequence && (table.Properties.NumDeletions > 0 || table.Properties.SnapshotPinnedKeys > 0) {
			marker := slices.Concat(table.Smallest.UserKey, make([]byte, markerSuffixBytes))
			markers, err = append(markers, marker), errors.Join(err, s.DB.Delete(marker, pebble.NoSync))
		}
	}
	if err != nil || len(markers) == 0 {
		return err
	}
	return s.compactRange(ctx, slices.MinFunc(markers, bytes.Compare), slices.MaxFunc(markers, bytes.Compare))
}

func (s *Store) compactRange(ctx context.Context, first, last []byte) error {
	if s.isDamaged.Load() || s.isObsolete.Load() {
		return errStoreReplaced
	}
	if err := s.waitForFlush(ctx.Done()); err != nil { // Compact selects its levels before its own flush.
		return err
	}
	return s.DB.Compact(ctx, first, getSuccessor(last), false)
}

func getSuccessor(key []byte) []byte { return append(slices.Clip(key), 0) }
