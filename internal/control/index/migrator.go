package index

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/index/state"
	"github.com/corvane/certkv/internal/platform/budget"
)

const (
	// Within these limits, the rate is the one that converts a group in targetMigrationTime.
	minMigratedKeysPerSecond = 2_000
	maxMigratedKeysPerSecond = 20_000
	targetMigrationTime      = 2 * time.Hour
	// Each replica reads a step's heads while it applies it, so the steps are small and frequent.
	migrationStepsPerSecond = 40
)

// migrator is a leader's task that converts the heads from before feature level 3, with one log entry in flight.
// The maintainer schedules it, which also repeats a failed step.
type migrator struct {
	group      *group
	task       consensus.Task
	isInFlight atomic.Bool
}

func newMigrator(g *group) *migrator {
	m := &migrator{group: g}
	m.task = g.service.options.Runtime.NewTask("index migration", m.proposeStep)
	return m
}

// computePace returns the interval from the apply of one step to the next. The node's budget lengthens it under load.
func (m *migrator) computePace(groupKeyCount uint64) (stepKeyCount int, interval time.Duration) {
	targetRate := int(min(groupKeyCount/uint64(targetMigrationTime.Seconds()), maxMigratedKeysPerSecond))
	keysPerSecond := cmp.Or(m.group.service.options.MigratedKeysPerSecond, max(targetRate, minMigratedKeysPerSecond))
	stepKeyCount = max(1, keysPerSecond/migrationStepsPerSecond)
	return stepKeyCount, time.Duration(stepKeyCount) * time.Second / time.Duration(keysPerSecond)
}

// isLevelPending reports that the next log entry starts the migration. An idle group would otherwise have none.
func (m *migrator) isLevelPending(summary *state.Summary) bool {
	return summary.KeyCount > 0 && !summary.HasFeatureLevel(release.FeatureLevel3) &&
		m.group.service.options.Maps.Get().GetEntryFeatureLevel() >= release.FeatureLevel3
}

// estimateRemainingKeys returns 0 only if the cluster's feature level leaves the group nothing to convert.
func (m *migrator) estimateRemainingKeys(summary *state.Summary) uint64 {
	if m.isLevelPending(summary) {
		return summary.KeyCount
	}
	return summary.EstimateUnmigratedKeys()
}

func (m *migrator) scheduleStep() {
	if summary := m.group.machine.GetSummary(); summary.CanMigrate() || m.isLevelPending(&summary) {
		options := &m.group.service.options
		_, interval := m.computePace(summary.KeyCount)
		m.task.Schedule(interval + options.Budget.ComputePause(budget.Normal, interval, options.Runtime.Now()))
	}
}

func (m *migrator) proposeStep() {
	if m.isInFlight.Load() || !m.group.replica.Status().IsServingLeader {
		return
	}
	var entry *wire.IndexEntry
	err := m.group.machine.ReadSnapshot(func(read *state.Snapshot) (err error) {
		if read.CanMigrate() {
			entry = &wire.IndexEntry{}
			stepKeyCount, _ := m.computePace(read.KeyCount)
			entry.MigrationStep, err = read.PlanMigrationStep(stepKeyCount)
		} else if m.isLevelPending(&read.Summary) {
			entry = &wire.IndexEntry{}
		}
		return err
	})
	if err != nil {
		m.group.service.options.Logger.Warn("index migration step failed", "group_id", m.group.id, "error", err)
	}
	if err != nil || entry == nil {
		return
	}
	m.isInFlight.Store(true)
	m.group.propose(entry, func(_ any, err error) {
		m.isInFlight.Store(false)
		if err == nil {
			m.scheduleStep()
		}
	})
}
