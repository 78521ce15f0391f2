package index

import (
	"bytes"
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
}

// sweepCursors let a sweep skip the tombstones of earlier sweeps. They are database keys below which
// no garbage is left.
type sweepCursors struct {
	expiry []byte
	purge  []byte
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
	_ = m.group.machine.updateFlushedIndex() // After a failure, reads only search more; the sweep reports it.
	if clock, err := m.group.readClock(); err == nil && !m.isSweeping.Load() {
		if err := m.sweep(clock.nowMs); err != nil {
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

func (m *maintainer) sweep(nowMs int64) error {
	batch := sweepBatch{cursors: m.cursors}
	err := m.group.machine.readSnapshot(func(s *snapshot) error {
		if err := batch.addExpiredKeys(s, nowMs); err != nil {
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
	if len(batch.keys) == 0 {
		m.cursors = batch.cursors
		return nil
	}
	entry := &wire.IndexEntry{TimeMs: nowMs, SweepKeys: batch.keys}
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

// sweepBatch collects the keys of one sweep, and the cursors that are valid once it has been applied.
type sweepBatch struct {
	keys                          [][]byte
	copies                        arena
	cursors                       sweepCursors
	hasMoreExpired, hasMorePurged bool
	// purgedMove is a move whose span has no heads left.
	purgedMove *wire.MoveProgress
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

func (b *sweepBatch) addExpiredKeys(s *snapshot, nowMs int64) error {
	next, err := b.addKeys(s, bounds{[]byte{expiryPrefix}, appendExpiryKey(nil, nowMs+1, nil)}, b.cursors.expiry, expiryKeyOffset, maxSweepKeyCount)
	b.hasMoreExpired = len(b.keys) == maxSweepKeyCount
	// A later write can add any expiry after the snapshot's group time.
	b.cursors.expiry = slices.MinFunc([][]byte{next, appendExpiryKey(nil, s.timeMs+1, nil)}, bytes.Compare)
	return err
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
