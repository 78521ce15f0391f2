package index

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/consensus"
	"github.com/corvane/certkv/internal/keyspan"
	"github.com/corvane/certkv/internal/wire"
)

const (
	maintenanceInterval = time.Second
	// These limit the removal of expired heads to about 50,000 a second,
	maxSweepKeyCount = 512
	sweepInterval    = 5 * time.Millisecond
	// and these that of moved heads and of deleted tenants' heads to 16,000, in batches that delay lookups little.
	maxPurgeKeyCount = 64
	purgeInterval    = 4 * time.Millisecond
	// With correct clocks, group time has removed a head this long after its elapsed expiry.
	elapsedSweepDelayMs = 1500

	// A source cancels a move whose driver has been silent for this long. Writes wait while it is
	// frozen; before that, only its change log grows.
	frozenTimeout    = 2 * time.Second
	exportingTimeout = 30 * time.Second
)

// maintainer does a leader's background work: it removes expired and purged heads, ends moves, and
// measures the load.
type maintainer struct {
	group   *group
	runtime consensus.Runtime
	task    consensus.Task

	// lastMoveActivity is the time of the last request of a move.
	lastMoveActivity atomic.Pointer[time.Time]
	// lastStandbyActivity is when this replica last received keys or stopped leading, or nil.
	lastStandbyActivity atomic.Pointer[time.Time]
	// isSweeping transfers the cursors to the callback of the sweep in progress.
	isSweeping atomic.Bool
	cursors    sweepCursors
	ledTerm    uint64 // 0 while this replica is no leader
	// hasUndecidedKey reports whether the last sweep found an expiry between the clock's two times.
	hasUndecidedKey atomic.Bool
}

// sweepCursors let a sweep skip the tombstones of earlier sweeps. They are database keys below which
// no garbage is left.
type sweepCursors struct {
	// expiry and elapsedExpiry come from the state at appliedIndex.
	expiry, elapsedExpiry []byte
	appliedIndex          uint64
	purge                 []byte
	// purgeSpan is the tenant's or the move's span to which purge belongs.
	purgeSpan       *wire.Span
	purgeMoveNumber uint64
}

func newMaintainer(g *group) *maintainer {
	m := &maintainer{group: g, runtime: g.service.options.Runtime}
	m.task = m.runtime.NewTask("index maintenance", m.runMaintenance)
	return m
}

func (m *maintainer) recordMoveActivity() { m.lastMoveActivity.Store(new(m.runtime.Now())) }

func (m *maintainer) runMaintenance() {
	status := m.group.replica.Status()
	if !status.IsServingLeader {
		if m.ledTerm != 0 {
			m.recordStandbyActivity()
		}
		m.ledTerm = 0
		m.maintainStandbyCache()
		return
	}
	if m.ledTerm != status.Term {
		m.ledTerm = status.Term
		m.recordMoveActivity()
		m.group.load.reset(m.runtime.Now())
	}
	m.task.Schedule(maintenanceInterval)
	m.group.load.updateRates(m.runtime.Now())
	ledCount, _ := m.group.service.countCachingGroups()
	m.group.machine.divideCache(max(1, ledCount))
	m.group.forwardSample()
	m.cancelAbandonedMove()
	m.group.maintainClock()
	_ = m.group.machine.updateFlushedIndex() // After a failure, reads only search more; the sweep reports it.
	if clock, err := m.group.readClock(); err == nil && !m.isSweeping.Load() {
		if err := m.sweep(clock); err != nil {
			m.group.service.options.Logger.Warn("index sweep failed", "group_id", m.group.id, "error", err)
		}
	}
}

func (m *maintainer) cancelAbandonedMove() {
	move, timeout := m.group.machine.getState().ownership.Move, exportingTimeout
	if move.GetPhase() == phaseFrozen {
		timeout = frozenTimeout
	}
	if isServingExports(move) && m.runtime.Now().Sub(*m.lastMoveActivity.Load()) > timeout {
		m.group.service.options.Logger.Warn("canceling a range move without a driver", "group_id", m.group.id, "move_number", move.Number)
		m.proposeMovePhase(move, phaseCanceled)
	}
}

// proposeMovePhase leaves a failure to the next run.
func (m *maintainer) proposeMovePhase(move *wire.MoveProgress, phase wire.MovePhase) {
	m.group.propose(&wire.IndexEntry{MoveStep: &wire.StepMoveRequest{Number: move.Number, Span: move.Span, Phase: phase}}, func(any, error) {})
}

func (m *maintainer) sweep(clock clockReading) error {
	batch := sweepBatch{cursors: m.cursors}
	err := m.group.machine.readSnapshot(func(s *snapshot) error {
		if err := errors.Join(batch.addExpiredKeys(s, clock), m.findUndecidedKey(s, clock)); err != nil {
			return err
		}
		return batch.addPurgedKeys(s, &m.group.machine.tenants)
	})
	if err != nil {
		return err
	}
	if move := batch.purgedMove; move.GetPhase() == phaseReleased {
		m.proposeMovePhase(move, phasePurged)
	} else if move != nil {
		m.proposeMovePhase(move, phaseDiscarded)
	}
	if len(batch.keys) == 0 && batch.rewindFromMs == 0 {
		m.cursors = batch.cursors
		return nil
	}
	entry := &wire.IndexEntry{SweepKeys: batch.keys, RewindFromMs: batch.rewindFromMs}
	m.group.attachPreviousHeads(entry, batch.keys, false)
	m.group.service.metrics.sweptKeys.Add(float64(len(batch.keys)))
	m.isSweeping.Store(true)
	m.group.propose(entry, func(_ any, err error) {
		if err == nil {
			m.cursors = batch.cursors
		}
		m.isSweeping.Store(false)
		if err == nil && batch.hasMoreExpired {
			m.task.Schedule(sweepInterval)
		} else if err == nil && batch.hasMorePurged {
			m.task.Schedule(purgeInterval)
		}
	})
	return nil
}

func (m *maintainer) findUndecidedKey(s *snapshot, clock clockReading) error {
	isFound := false
	keys := bounds{getExpiryEnd(expiryPrefix, clock.nowMs), getExpiryEnd(expiryPrefix, clock.latestMs-maxClockSkewMs)}
	err := s.scan(keys, func(_, _ []byte) bool {
		isFound = true
		return false
	})
	m.hasUndecidedKey.Store(isFound)
	return err
}

// sweepBatch collects the keys of one sweep, and the cursors that are valid once it has been applied.
type sweepBatch struct {
	keys                          [][]byte
	copies                        arena
	cursors                       sweepCursors
	hasMoreExpired, hasMorePurged bool
	// purgedMove is a move whose span has no heads left.
	purgedMove *wire.MoveProgress
	// rewindFromMs is a group time that is ahead of the clocks, and by which no stored head has expired.
	rewindFromMs int64
}

// addKeys takes up to maxKeyCount index keys, which start at keyOffset of the database keys. It
// returns the first database key that it has not taken, or keys.upper.
func (b *sweepBatch) addKeys(s *snapshot, keys bounds, cursor []byte, keyOffset, maxKeyCount int) (next []byte, err error) {
	if len(cursor) > 0 {
		keys.lower = cursor
	}
	next, limit := keys.upper, len(b.keys)+maxKeyCount
	err = s.scan(keys, func(key, _ []byte) bool {
		if len(b.keys) == limit {
			next = bytes.Clone(key)
			return false
		}
		b.keys = append(b.keys, b.copies.clone(key[keyOffset:]))
		return true
	})
	return next, err
}

func (b *sweepBatch) addExpiredKeys(s *snapshot, clock clockReading) (err error) {
	cursors := &b.cursors
	if cursors.appliedIndex < max(s.rescanIndex, s.restoredIndex) {
		cursors.expiry, cursors.elapsedExpiry = nil, nil
	}
	cursors.appliedIndex = s.appliedIndex
	cursors.expiry, err = b.addDueKeys(s, expiryPrefix, cursors.expiry, max(clock.nowMs, s.timeMs), s.timeMs)
	if len(b.keys) == 0 && s.timeMs > clock.nowMs+maxClockSkewMs {
		b.rewindFromMs = s.timeMs
	}
	if err == nil && !b.hasMoreExpired {
		dueMs := clock.elapsedMs - elapsedSweepDelayMs
		cursors.elapsedExpiry, err = b.addDueKeys(s, elapsedExpiryPrefix, cursors.elapsedExpiry, dueMs, s.getElapsedMs())
	}
	return err
}

// addDueKeys takes keys up to dueMs from one of the two expiry indexes, and returns its next cursor.
func (b *sweepBatch) addDueKeys(s *snapshot, prefix byte, cursor []byte, dueMs, committedMs int64) ([]byte, error) {
	next, err := b.addKeys(s, bounds{[]byte{prefix}, getExpiryEnd(prefix, dueMs)}, cursor, expiryKeyOffset, maxSweepKeyCount-len(b.keys))
	b.hasMoreExpired = len(b.keys) == maxSweepKeyCount
	// A later write can add any expiry after committedMs.
	return slices.MinFunc([][]byte{next, getExpiryEnd(prefix, committedMs)}, bytes.Compare), err
}

// getExpiryEnd returns the database key that follows those of all expiries up to timeMs.
func getExpiryEnd(prefix byte, timeMs int64) []byte {
	return appendExpiryKey(nil, prefix, max(0, timeMs+1), nil)
}

func (b *sweepBatch) addPurgedKeys(s *snapshot, tenants *tenantTable) (err error) {
	move := s.ownership.Move
	span := move.GetSpan()
	if !isPurging(move) {
		tenantID, ok := tenants.findPurging()
		if !ok {
			return nil
		}
		move, span = nil, keyspan.ForTenant(tenantID)
	}
	if !span.EqualVT(b.cursors.purgeSpan) || move.GetNumber() != b.cursors.purgeMoveNumber {
		b.cursors.purge, b.cursors.purgeSpan, b.cursors.purgeMoveNumber = nil, span, move.GetNumber()
	}
	previousCount := len(b.keys)
	b.cursors.purge, err = b.addKeys(s, getHeadBounds(span), b.cursors.purge, 1, maxPurgeKeyCount)
	if len(b.keys) > previousCount {
		b.hasMorePurged = true
	} else {
		// The tenant table can be ahead of the snapshot, so a tenant that remains is scanned again.
		b.purgedMove, b.cursors.purge = move, nil
	}
	return err
}
