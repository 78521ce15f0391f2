package index

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/cluster/clocks"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/index/state"
	"github.com/corvane/certkv/internal/platform/budget"
)

const (
	maintenanceInterval = time.Second
	// With the sizes of sweeps, these limit the removal of expired heads to about 50,000 a second, and that of deleted
	// tenants' heads to 16,000.
	sweepInterval = 5 * time.Millisecond
	purgeInterval = 4 * time.Millisecond
	// sweepDurationPerKey is the time for a key at the highest of those rates.
	sweepDurationPerKey = 20 * time.Microsecond
	sweptKeysPerWrite   = 2

	// A source cancels a move whose driver has been silent for this long. Writes wait while it is
	// frozen; before that, only its change log grows.
	frozenTimeout    = 2 * time.Second
	exportingTimeout = 30 * time.Second
)

// maintainer does a leader's background work: it removes expired and purged heads and old history, ends moves, and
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
	cursors    state.SweepCursors
	ledTerm    uint64 // 0 while this replica is no leader
	// HasUndecidedKey reports whether the last sweep found an expiry between the clock's two times.
	hasUndecidedKey atomic.Bool
	priority        priorityTenants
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
		m.group.historyQuotas.clearLimits()
		m.group.load.reset(m.runtime.Now())
	}
	m.task.Schedule(maintenanceInterval)
	m.group.load.updateRates(m.runtime.Now())
	ledCount, _ := m.group.service.countCachingGroups()
	m.group.machine.DivideCache(max(1, ledCount))
	m.group.forwardSample()
	m.cancelAbandonedMove()
	m.group.maintainClock()
	m.group.migrator.scheduleStep()
	_ = m.group.machine.UpdateFlushedIndex() // After a failure, reads only search more; the sweep reports it.
	if clock, err := m.group.readClock(); err == nil && !m.isSweeping.Load() {
		if err := m.sweep(clock); err != nil {
			m.group.service.options.Logger.Warn("index sweep failed", "group_id", m.group.id, "error", err)
		}
	}
}

func (m *maintainer) cancelAbandonedMove() {
	move, timeout := m.group.machine.GetSummary().Ownership.Move, exportingTimeout
	if move.GetPhase() == state.PhaseFrozen {
		timeout = frozenTimeout
	}
	if state.IsServingExports(move) && m.runtime.Now().Sub(*m.lastMoveActivity.Load()) > timeout {
		m.group.service.options.Logger.Warn("canceling a range move without a driver", "group_id", m.group.id, "move_number", move.Number)
		m.proposeMovePhase(move, state.PhaseCanceled)
	}
}

// proposeMovePhase leaves a failure to the next run.
func (m *maintainer) proposeMovePhase(move *wire.MoveProgress, phase wire.MovePhase) {
	m.group.propose(&wire.IndexEntry{MoveStep: &wire.StepMoveRequest{Number: move.Number, Span: move.Span, Phase: phase}}, func(any, error) {})
}

func (m *maintainer) sweep(clock clocks.Reading) error {
	batch, priority, isPurgingMove := state.SweepBatch{Cursors: m.cursors}, budget.Normal, false
	err := m.group.machine.ReadSnapshot(func(s *state.Snapshot) error {
		isUndecided, err := s.HasUndecidedKey(clock)
		m.hasUndecidedKey.Store(isUndecided)
		isPurgingMove = state.IsPurging(s.Ownership.Move)
		err = errors.Join(err, batch.AddExpiredKeys(s, clock))
		expiredCount := len(batch.Keys)
		if err = errors.Join(err, batch.AddPriorityKeys(s, m.priority.takeTenants)); len(batch.Keys) > expiredCount {
			priority = budget.Urgent
		}
		tenants, excessBytes := &m.group.machine.Tenants, m.group.historyQuotas.listExcessBytes(m.group.machine, m.runtime.Now())
		return errors.Join(err, batch.AddOldRecords(s, tenants, clock.NowMs, excessBytes), batch.AddPurgedKeys(s, tenants))
	})
	if err != nil {
		return err
	}
	if move := batch.PurgedMove; move.GetPhase() == state.PhaseReleased {
		m.proposeMovePhase(move, state.PhasePurged)
	} else if move != nil {
		m.proposeMovePhase(move, state.PhaseDiscarded)
	}
	sweptCount := len(batch.Keys) + len(batch.Records)
	if sweptCount == 0 && batch.RewindFromMs == 0 {
		if m.cursors = batch.Cursors; batch.HasMoreExpired {
			m.task.Schedule(sweepInterval)
		}
		return nil
	}
	entry := &wire.IndexEntry{SweepKeys: batch.Keys, SweepRecords: batch.Records, OverQuotaTenantIds: batch.OverQuotaTenantIDs, RewindFromMs: batch.RewindFromMs}
	m.group.attachPreviousHeads(entry, batch.Keys, false)
	m.group.service.metrics.sweptKeys.Add(float64(len(batch.Keys)))
	m.isSweeping.Store(true)
	m.group.propose(entry, func(_ any, err error) {
		if err == nil {
			m.cursors = batch.Cursors
		}
		m.isSweeping.Store(false)
		switch {
		case err != nil:
		case batch.HasMoreExpired:
			m.task.Schedule(sweepInterval + m.group.computePause(priority, sweptCount, sweepDurationPerKey, sweptKeysPerWrite))
		case batch.HasMorePurged && isPurgingMove:
			m.task.Schedule(m.group.computeMovePause(sweptCount))
		case batch.HasMorePurged:
			m.task.Schedule(purgeInterval + m.group.computePause(priority, sweptCount, sweepDurationPerKey, sweptKeysPerWrite))
		}
	})
	return nil
}

// computePause returns by how much the budget delays a sweep or a move after keyCount keys. It leaves them time for
// minKeysPerWrite times the rate of the group's writes, so that they finish even if every write adds to their work.
func (g *group) computePause(priority budget.Priority, keyCount int, durationPerKey time.Duration, minKeysPerWrite float64) time.Duration {
	options, duration := &g.service.options, time.Duration(keyCount)*durationPerKey
	pause := options.Budget.ComputePause(priority, duration, options.Runtime.Now())
	if _, writesPerSecond := g.load.getRates(); minKeysPerWrite*writesPerSecond*(pause+duration).Seconds() > float64(keyCount) {
		return max(time.Duration(float64(keyCount)/(minKeysPerWrite*writesPerSecond)*float64(time.Second))-duration, 0)
	}
	return pause
}
