package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
	"github.com/corvane/certkv/internal/control/index/store"
	"github.com/corvane/certkv/internal/platform/budget"
)

const (
	stepKeyCount      = minMigratedKeysPerSecond / migrationStepsPerSecond
	migrationInterval = time.Second / migrationStepsPerSecond
	migratedKeyCount  = 5*stepKeyCount + 7
)

func newHarnessBeforeMigration(t *testing.T) (h *harness, names []string) {
	h, names = newHarness(t), makeKeyNames(migratedKeyCount)
	h.setFeatureLevel(release.FeatureLevel2)
	h.putKeys(names...)
	return h, names
}

func (h *harness) getUnmigratedKeyCount(groupID uint32) uint64 {
	return call(h, h.service.GetGroupStats, &wire.GetGroupStatsRequest{GroupId: groupID}).UnmigratedKeyCount
}

func (h *harness) countOldHeads(groupID uint32) (count int) {
	for _, record := range dumpRecords(h.t, h.replicas[groupID].store, store.HeadPrefix) {
		if !store.IsCompactHead([]byte(record)) {
			count++
		}
	}
	return count
}

// advanceToNextStep returns the time until a step of firstGroup has changed its progress.
func (h *harness) advanceToNextStep() time.Duration {
	start := h.runtime.now
	for before := h.getUnmigratedKeyCount(firstGroup); h.getUnmigratedKeyCount(firstGroup) == before; h.advanceClock(time.Millisecond) {
		require.Less(h.t, h.runtime.now.Sub(start), 2*maintenanceInterval)
	}
	return h.runtime.now.Sub(start)
}

func (h *harness) lookUpUncached(groupID uint32, names []string) [][]byte {
	h.replicas[groupID].machine.ClearCache()
	request := &wire.LookupRequest{GroupId: groupID}
	for _, name := range names {
		request.Keys = append(request.Keys, makeKey(name))
	}
	return call(h, h.service.Lookup, request).Heads
}

func TestIdleGroupMigratesInPacedStepsAcrossRestarts(t *testing.T) {
	h, names := newHarnessBeforeMigration(t)
	h.advanceClock(3 * maintenanceInterval)
	require.Equal(t, migratedKeyCount, h.countOldHeads(firstGroup))
	require.Zero(t, h.getUnmigratedKeyCount(firstGroup))
	heads, references := h.lookUpUncached(firstGroup, names), h.listReferences(firstGroup).References

	h.setFeatureLevel(release.FeatureLevel3)
	require.EqualValues(t, migratedKeyCount, h.getUnmigratedKeyCount(firstGroup))
	for remainingCount := migratedKeyCount; remainingCount > 0; h.restart(firstGroup) {
		require.GreaterOrEqual(t, h.advanceToNextStep(), migrationInterval)
		remainingCount = max(0, remainingCount-stepKeyCount)
		require.Equal(t, remainingCount, h.countOldHeads(firstGroup))
		require.EqualValues(t, remainingCount, h.getUnmigratedKeyCount(firstGroup))
		require.Equal(t, heads, h.lookUpUncached(firstGroup, names))
		require.Equal(t, names, h.listNames("", 1000))
		require.Equal(t, references, h.listReferences(firstGroup).References)
	}
	checkDerivedState(t, h.replicas[firstGroup])
}

func TestLargeGroupMigratesFaster(t *testing.T) {
	migrator := &migrator{group: newHarness(t).service.getGroup(firstGroup)}
	for keyCount, expected := range map[uint64]int{1_000_000: 50, 72_000_000: 250, 1_000_000_000: 500} {
		count, interval := migrator.computePace(keyCount)
		require.Equal(t, expected, count)
		require.Equal(t, migrationInterval, interval)
	}
}

func TestMigrationFollowsTheBackgroundBudget(t *testing.T) {
	h, _ := newHarnessBeforeMigration(t)
	h.setFeatureLevel(release.FeatureLevel3)
	h.advanceToNextStep()
	h.loadBudget()
	h.advanceToNextStep() // It was scheduled before the load.
	require.Equal(t, time.Duration(float64(migrationInterval)/budget.MinShare), h.advanceToNextStep())
}

func TestMigrationStepKeepsWritesThatPrecedeItInTheLog(t *testing.T) {
	h, names := newHarnessBeforeMigration(t)
	h.setFeatureLevel(release.FeatureLevel3)
	h.advanceToNextStep()
	leader, replaced, deleted := h.replicas[firstGroup], names[stepKeyCount], names[stepKeyCount+1]
	leader.isApplyPaused = true
	commit := h.startCommit(firstGroup, h.newPut(replaced, "new"), h.newDelete(deleted))
	h.advanceClock(2 * migrationInterval)
	leader.isApplyPaused = false
	version := commit.waitForResponse().Results[0].Version
	h.advanceClock(maintenanceInterval)

	require.Zero(t, h.countOldHeads(firstGroup))
	heads := h.lookUpUncached(firstGroup, []string{replaced, deleted})
	require.Equal(t, version, decodeHead(t, heads[0]).Version)
	require.Empty(t, heads[1])
	checkDerivedState(t, leader)

	// The follower applies the entries of both feature levels in one batch.
	database, follower := newMemoryStore(t), state.NewMachine(0, newMetrics(nil).applyReads)
	require.NoError(t, follower.Restore(database))
	applyEntries(t, follower, database, leader.log)
	require.Equal(t, dumpRecords(t, leader.store, store.OwnershipPrefix, store.HeadPrefix), dumpRecords(t, database, store.OwnershipPrefix, store.HeadPrefix))
}

func TestMigrationPausesDuringAMove(t *testing.T) {
	h, names := newHarnessBeforeMigration(t)
	heads, movedCount := h.lookUpUncached(firstGroup, names), 2*stepKeyCount
	h.setFeatureLevel(release.FeatureLevel3)
	h.advanceToNextStep()
	move, oldCount := h.beginMove(1, firstGroup, secondGroup, names[0], names[movedCount]), h.countOldHeads(firstGroup)
	late := &wire.MigrationStep{Keys: [][]byte{makeKey(names[movedCount])}}
	h.service.getGroup(firstGroup).propose(&wire.IndexEntry{MigrationStep: late}, func(any, error) {})
	h.advanceClock(3 * maintenanceInterval)
	require.Equal(t, oldCount, h.countOldHeads(firstGroup))

	move.finish()
	require.Zero(t, h.countOldHeads(secondGroup))
	h.advanceClock(2 * maintenanceInterval)
	require.Zero(t, h.countOldHeads(firstGroup))
	require.Zero(t, h.getUnmigratedKeyCount(firstGroup)+h.getUnmigratedKeyCount(secondGroup))
	require.Equal(t, heads[:movedCount], h.lookUpUncached(secondGroup, names[:movedCount]))
	require.Equal(t, heads[movedCount:], h.lookUpUncached(firstGroup, names[movedCount:]))
}

func TestMigrationDoesNotSpreadTheWrongHeadOfALeader(t *testing.T) {
	h, names := newHarnessBeforeMigration(t)
	heads := h.lookUpUncached(firstGroup, names[:2])
	h.overwriteLeaderHead(names[0], heads[1])
	h.setFeatureLevel(release.FeatureLevel3)
	h.advanceClock(2 * maintenanceInterval)
	require.Zero(t, h.countOldHeads(firstGroup))
	require.Equal(t, heads[0], readStoredHead(t, h.buildFollower(), names[0]))
}
