package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clocks"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/index/state"
	"github.com/corvane/certkv/internal/control/index/store"
)

const (
	day       = 24 * time.Hour
	stepDelay = clocks.StepDelayMs * time.Millisecond
)

// setClocks offsets most of the group's clocks, and lets its leader's maintenance run.
func (h *harness) setClocks(groupID uint32, offset time.Duration) {
	h.replicas[groupID].clockOffset = offset
	h.advanceClock(2 * maintenanceInterval)
}

func (h *harness) startTerm(groupID uint32) {
	h.restart(groupID)
	h.replicas[groupID].status.Term++
}

func (h *harness) confirmTime(groupID uint32, offset time.Duration) error {
	request := &wire.ConfirmTimeRequest{GroupId: groupID, TimeMs: h.runtime.now.Add(offset).UnixMilli()}
	return startCall(h, h.service.ConfirmTime, request).waitForError()
}

func (h *harness) acceptJump(groupID uint32, offset time.Duration) {
	h.replicas[groupID].clockOffset = offset
	require.NoError(h.t, h.confirmTime(groupID, offset))
}

func (h *harness) requireUndecided(name string) {
	require.Equal(h.t, []uint32{0}, h.startLookup(firstGroup, name).waitForResponse().UnownedIndexes)
}

func (h *harness) getClockReport() *wire.ClockReport {
	return call(h, h.service.GetGroupStats, &wire.GetGroupStatsRequest{GroupId: firstGroup}).Clock
}

func (h *harness) newAbsolutePut(name string, lifetime time.Duration) *wire.Write {
	write := h.newPut(name, name)
	write.ExpiresAtMs = h.runtime.now.Add(lifetime).UnixMilli()
	return write
}

func TestUncertainTimeRefusesOnlyTheRequestsThatDependOnIt(t *testing.T) {
	for name, clocks := range map[string]struct{ offset, spread time.Duration }{
		"half ahead": {0, day}, "most ahead": {day, 0}, "half ahead and half behind": {-day, 2 * day},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			replica, acknowledged := h.replicas[firstGroup], h.newExpiringPut("short", time.Hour)
			h.commitAll([]*wire.Write{h.newExpiringPut("long", 2*day), h.newPut("permanent", ""), acknowledged})
			replica.clockSpread = clocks.spread
			h.setClocks(firstGroup, clocks.offset)

			h.requireUndecided("short")
			list := startCall(h, h.service.ListKeys, &wire.ListKeysRequest{GroupId: firstGroup, Start: makeKey(""), Limit: 10})
			require.Equal(t, rpc.CodeUnavailable, rpc.Classify(list.waitForError()).Code)
			require.Nil(t, list.response)
			require.NotNil(t, h.getHead(firstGroup, "long"))
			require.Contains(t, h.getClockReport().WrongClocks, &wire.ClockOffset{NodeId: 2, OffsetMs: day.Milliseconds()})

			newReplacement := func(name string) *wire.Write {
				write := h.newPut(name, "new")
				write.Condition = &wire.Condition{MustExist: true}
				return write
			}
			h.requireStatus(notOwned, firstGroup, newReplacement("short"))
			h.commitAll([]*wire.Write{
				newReplacement("permanent"), acknowledged, h.newExpiringPut("new", time.Minute), h.newAbsolutePut("absolute", time.Hour),
			})
			require.NotNil(t, h.getHead(firstGroup, "new"))

			replica.clockOffset, replica.clockSpread = 0, 0
			h.advanceClock(time.Minute - time.Second)
			require.Equal(t, []string{"absolute", "long", "new", "permanent", "short"}, h.listNames("", 10))
			require.Equal(t, &wire.ClockReport{}, h.getClockReport())
			h.advanceClock(4 * time.Second)
			require.Nil(t, h.getHead(firstGroup, "new"))
			checkDerivedState(t, replica)
		})
	}
}

func TestSpreadWithinTheSkewLimitIsNotUncertain(t *testing.T) {
	h := newHarness(t)
	h.commitAll([]*wire.Write{h.newExpiringPut("short", 2*time.Second)})
	h.replicas[firstGroup].clockSpread = clocks.MaxSkewMs * time.Millisecond
	h.advanceClock(2*time.Second - time.Millisecond)
	require.NotNil(t, h.getHead(firstGroup, "short"))
	h.advanceClock(time.Millisecond)
	require.Nil(t, h.getHead(firstGroup, "short"))
	expectedMs := h.runtime.now.Add(time.Minute).UnixMilli()
	require.Equal(t, expectedMs, h.requireStatus(committed, firstGroup, h.newExpiringPut("new", time.Minute)).ExpiresAtMs)
}

func TestWrongClocksChangeNeitherRetentionNorTTL(t *testing.T) {
	for _, clocks := range []struct{ offset, spread time.Duration }{{day, 0}, {-day, 0}, {0, day}, {-day, day}} {
		h := newHarness(t)
		replica := h.replicas[firstGroup]
		h.commitAll([]*wire.Write{h.newExpiringPut("before", time.Minute)})
		replica.clockOffset, replica.clockSpread = clocks.offset, clocks.spread
		write := h.newExpiringPut("during", time.Minute)
		write.RetentionMs = 60_000
		version := h.requireStatus(committed, firstGroup, write).Version
		h.advanceClock(59 * time.Second)
		require.Equal(t, version, h.requireStatus(committed, firstGroup, write).Version)
		require.NotNil(t, h.getHead(firstGroup, "during"))
		require.EqualValues(t, 2, h.getKeyCount(firstGroup))
		h.advanceClock(20 * time.Second)
		require.Zero(t, replica.machine.GetSummary().ResultCount)
		require.Empty(t, h.listNames("", 10))
		h.requireStatus(deadlineExceeded, firstGroup, write)
	}
}

func TestStepIsAcceptedOnceItHasLastedAndEndsWithItsCorrection(t *testing.T) {
	h := newHarness(t)
	h.commitAll([]*wire.Write{h.newExpiringPut("before", time.Hour)})
	h.replicas[firstGroup].minorityClockOffset = day
	h.setClocks(firstGroup, day)
	h.advanceClock(stepDelay / 2)
	h.putKeys("permanent")
	h.startTerm(firstGroup)
	h.advanceClock(stepDelay/2 - 10*time.Second)
	h.requireUndecided("before")
	require.InDelta(t, day.Milliseconds(), h.getClockReport().StepMs, clocks.MaxIdleMs)
	h.advanceClock(20 * time.Second)
	require.Nil(t, h.getHead(firstGroup, "before"))
	h.commitAll([]*wire.Write{h.newExpiringPut("during", time.Minute)})

	h.setClocks(firstGroup, 0)
	h.commitAll([]*wire.Write{h.newAbsolutePut("after", time.Minute)})
	require.Equal(t, []string{"after", "during", "permanent"}, h.listNames("", 10))
	h.advanceClock(time.Minute + 2*time.Second)
	require.EqualValues(t, 1, h.getKeyCount(firstGroup))
}

func TestClocksThatStayBehindShortenNoTTL(t *testing.T) {
	h := newHarness(t)
	h.setClocks(firstGroup, -day)
	h.advanceClock(2 * stepDelay)
	h.commitAll([]*wire.Write{h.newExpiringPut("key", time.Hour)})
	h.setClocks(firstGroup, 0)
	require.NotNil(t, h.getHead(firstGroup, "key"))

	h.setClocks(firstGroup, -time.Minute)
	h.advanceClock(stepDelay)
	require.Zero(t, h.getClockReport().StepMs)
}

func TestGroupWithoutARangeFollowsTheClocksAtOnce(t *testing.T) {
	h := newHarness(t)
	h.putKeys("key")
	h.acceptJump(secondGroup, -day)
	h.setClocks(secondGroup, 0)
	h.beginMove(1, firstGroup, secondGroup, "a", "z").finish()
	require.NotNil(t, h.getHead(secondGroup, "key"))
}

func TestDowntimeIsAcceptedSoonUnlessAVoterContradictsIt(t *testing.T) {
	for minorityOffset, isAccepted := range map[time.Duration]bool{day: true, -day: true, 2 * day: true, 0: false} {
		h := newHarness(t)
		h.commitAll([]*wire.Write{h.newExpiringPut("before", time.Hour)})
		h.startTerm(firstGroup)
		h.replicas[firstGroup].minorityClockOffset = minorityOffset
		h.setClocks(firstGroup, day)
		h.requireUndecided("before")
		require.NotZero(t, h.getClockReport().StepMs)
		h.commitAll([]*wire.Write{h.newExpiringPut("after", time.Hour)})
		h.advanceClock(clocks.DowntimeDelayMs * time.Millisecond)
		require.Equal(t, isAccepted, h.getKeyCount(firstGroup) == 1, "minority_offset=%s", minorityOffset)
		require.NotNil(t, h.getHead(firstGroup, "after"))
	}
}

func TestJumpDuringAChangeOfLeaderIsNoDowntime(t *testing.T) {
	for _, localStep := range []time.Duration{day, day - time.Hour, day + time.Hour, -day} {
		h := newHarness(t)
		h.commitAll([]*wire.Write{h.newExpiringPut("key", time.Hour)})
		h.startTerm(firstGroup)
		h.localOffset = localStep
		h.replicas[firstGroup].minorityClockOffset = day
		h.setClocks(firstGroup, day)
		h.advanceClock(2 * clocks.DowntimeDelayMs * time.Millisecond)
		h.requireUndecided("key")
		h.setClocks(firstGroup, 0)
		require.NotNil(t, h.getHead(firstGroup, "key"))
	}
}

func TestDowntimeThatExpiresNoKeyIsNotReported(t *testing.T) {
	h := newHarness(t)
	h.commitAll([]*wire.Write{h.newExpiringPut("key", 2*day)})
	h.startTerm(firstGroup)
	h.replicas[firstGroup].minorityClockOffset = day
	h.setClocks(firstGroup, day)
	require.Equal(t, &wire.ClockReport{}, h.getClockReport())
	require.Equal(t, []string{"key"}, h.listNames("", 10))
}

func TestConfirmationMustMatchTheClocks(t *testing.T) {
	h := newHarness(t)
	h.commitAll([]*wire.Write{h.newExpiringPut("key", time.Hour)})
	h.setClocks(firstGroup, day)
	require.Equal(t, rpc.CodeInvalid, rpc.Classify(h.confirmTime(firstGroup, 0)).Code)
	h.requireUndecided("key")
	require.NoError(t, h.confirmTime(firstGroup, day))
	require.Nil(t, h.getHead(firstGroup, "key"))
}

func TestRewindRevivesNoExpiredKey(t *testing.T) {
	h := newHarness(t)
	var writes []*wire.Write
	for _, name := range makeKeyNames(3 * state.MaxSweepKeyCount) {
		writes = append(writes, h.newExpiringPut(name, time.Hour))
	}
	h.commitAll(writes)
	h.acceptJump(firstGroup, day)
	require.Empty(t, h.listNames("", 1000))
	require.EqualValues(t, len(writes), h.getKeyCount(firstGroup))
	h.setClocks(firstGroup, 0)
	require.LessOrEqual(t, h.replicas[firstGroup].machine.GetSummary().TimeMs, h.runtime.now.UnixMilli())
	require.Empty(t, h.listNames("", 1000))
}

func TestFormat1StoreThatIsADayAheadRecovers(t *testing.T) {
	database, previous := newMemoryStore(t), state.NewMachine(0, newMetrics(nil).applyReads)
	require.NoError(t, previous.Restore(database))
	timeMs, id := startTimeMs+day.Milliseconds(), make([]byte, state.RequestIDSize)
	entry := &wire.IndexEntry{TimeMs: timeMs, Writes: []*wire.LoggedWrite{{Key: makeKey("key"), RequestId: id, DeadlineMs: timeMs + 10_000}}}
	log := []consensus.Entry{
		{Index: 1, Data: BuildGenesisEntries(firstGroup, []*wire.Route{{GroupId: firstGroup}})[0]}, {Index: 2, Data: state.EncodeEntry(entry)},
	}
	applyEntries(t, previous, database, log)
	for _, record := range dumpRecords(t, database, store.JournalPrefix) {
		require.Len(t, record, state.CountersSize)
	}

	h := newHarnessWithStores(t, database)
	h.advanceClock(2 * maintenanceInterval)
	put := h.newAbsolutePut("key", time.Minute)
	put.DeadlineMs = h.startCommit(firstGroup).waitForResponse().ElapsedMs + 10_000
	h.requireStatus(committed, firstGroup, put)
	h.requireStatus(committed, firstGroup, &wire.Write{Key: put.Key, RequestId: id, DeadlineMs: put.DeadlineMs})
	require.NotNil(t, h.getHead(firstGroup, "key"), "the delete with a stored result was executed again")
	h.advanceClock(time.Minute + 2*time.Second)
	require.Zero(t, h.getKeyCount(firstGroup))
	require.Zero(t, h.replicas[firstGroup].machine.GetSummary().ResultCount)
}

func TestMoveBetweenGroupsWithDifferentTimesIsRefused(t *testing.T) {
	for _, groupID := range []uint32{firstGroup, secondGroup} {
		h := newHarness(t)
		h.acceptJump(groupID, day)
		move := h.beginMove(1, firstGroup, secondGroup, "a", "z")
		chunk := call(h, h.service.ExportMove, &wire.ExportMoveRequest{GroupId: firstGroup, Number: 1})
		step := &wire.StepMoveRequest{GroupId: secondGroup, Number: 1, Span: move.span, Phase: state.PhaseImporting, Chunk: chunk}
		require.ErrorContains(t, startCall(h, h.service.StepMove, step).waitForError(), "time differs")
	}
}

func TestJumpAfterTheLastChunkDoesNotReachTheTarget(t *testing.T) {
	h := newHarness(t)
	move := h.beginMove(1, firstGroup, secondGroup, "a", "z")
	move.freezeAndCopy()
	h.acceptJump(firstGroup, day)
	require.Equal(t, state.PhaseCanceled, move.sendStep(firstGroup, state.PhaseReleased, nil).Phase)

	h = newHarness(t)
	move = h.beginMove(1, firstGroup, secondGroup, "a", "z")
	move.freezeAndCopy()
	move.requirePhase(firstGroup, state.PhaseReleased)
	h.acceptJump(firstGroup, day)
	move.sendStep(firstGroup, state.PhaseReleased, nil)
	require.LessOrEqual(t, move.handover.TimeMs, h.runtime.now.UnixMilli())
}

func TestMoveConvertsElapsedTimes(t *testing.T) {
	for _, stoppedGroup := range []uint32{firstGroup, secondGroup} {
		h := newHarness(t)
		h.replicas[stoppedGroup].status.IsServingLeader = false
		h.advanceClock(50 * time.Second)
		h.replicas[stoppedGroup].status.IsServingLeader = true
		h.startTerm(stoppedGroup)
		h.service.getGroup(stoppedGroup).maintainer.task.Schedule(0)

		h.replicas[firstGroup].clockSpread = day
		write := h.newExpiringPut("key", time.Minute)
		write.DeadlineGroupId, write.RetentionMs = firstGroup, 60_000
		version := h.requireStatus(committed, firstGroup, write).Version
		h.beginMove(1, firstGroup, secondGroup, "a", "z").finish()
		h.advanceClock(55 * time.Second)
		require.Equal(t, version, h.requireStatus(committed, secondGroup, write).Version)
		require.NotNil(t, h.getHead(secondGroup, "key"))
		h.advanceClock(10 * time.Second)
		h.requireStatus(deadlineExceeded, secondGroup, write)
		require.Nil(t, h.getHead(secondGroup, "key"))
	}
}
