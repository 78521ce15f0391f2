package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clocks"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
)

// newHarnessWithGateway stores "key" with ttl, after a gateway with gatewayOffset has reported its clock.
func newHarnessWithGateway(t *testing.T, ttl, gatewayOffset time.Duration) *harness {
	h := newHarness(t)
	h.publishMap(func(next *clustermap.Map) { next.Settings = &wire.Settings{FeatureLevel: release.FeatureLevel2} })
	h.advanceWithGateways(gatewayReportInterval, gatewayOffset)
	h.commitAll([]*wire.Write{h.newExpiringPut("key", ttl), h.newPut("permanent", "")})
	return h
}

// restartWithOffset starts the control nodes after outage, with clocks that are ahead by offset.
func (h *harness) restartWithOffset(outage, offset time.Duration) {
	h.stopLeader(outage)
	h.restartNodeClocks()
	h.replicas[firstGroup].clockOffset, h.replicas[firstGroup].minorityClockOffset = offset, offset
}

func TestGatewaysLimitTheOutageThatClocksAheadShow(t *testing.T) {
	for outage, offset := range map[time.Duration]time.Duration{2 * time.Second: 40 * time.Second, 90 * time.Second: 80 * time.Second} {
		h := newHarnessWithGateway(t, outage+time.Minute, 0)
		h.restartWithOffset(outage, offset)
		h.advanceWithGateways(time.Minute-gatewayReportInterval, 0)
		h.requireUndecided("key")
		require.Equal(t, offset.Milliseconds(), h.getClockReport().StepMs)
		h.advanceWithGateways(2*gatewayReportInterval, 0)
		require.Nil(t, h.getHead(firstGroup, "key"))
	}
}

func TestClocksBehindHideNoOutageAndTheirCorrectionIsAcceptedAfterAnElection(t *testing.T) {
	for _, offset := range []time.Duration{-85 * time.Second, -time.Hour} {
		h := newHarnessWithGateway(t, 90*time.Second, 0)
		h.restartWithOffset(95*time.Second, offset)
		for range 2 {
			h.advanceWithGateways(gatewayReportInterval, 0)
			h.requireUndecided("key")
			h.requireStatus(notOwned, firstGroup, h.newAbsolutePut("permanent", -time.Second))
			h.stopLeader(time.Second)
		}
		h.advanceWithGateways(gatewayReportInterval, 0)
		h.localOffset -= offset
		h.replicas[firstGroup].clockOffset, h.replicas[firstGroup].minorityClockOffset = 0, 0
		h.advanceWithGateways(clocks.DowntimeDelayMs*time.Millisecond+gatewayReportInterval, 0)
		require.Nil(t, h.getHead(firstGroup, "key"))
		require.Equal(t, &wire.ClockReport{}, h.getClockReport())
	}
}

func TestRequestsThatDependOnTheOutageWaitForAGatewayClock(t *testing.T) {
	h := newHarnessWithGateway(t, 15*time.Second, 0)
	acknowledged := h.newExpiringPut("acknowledged", time.Hour)
	acknowledged.RetentionMs = 60_000
	h.requireStatus(committed, firstGroup, acknowledged)
	h.restartWithOffset(25*time.Second, -time.Hour)
	newReplacement := func(name string) *wire.Write {
		write := h.newPut(name, "new")
		write.Condition = &wire.Condition{MustExist: true}
		return write
	}
	h.requireUndecided("key")
	for _, write := range []*wire.Write{newReplacement("key"), h.newExpiringPut("new", time.Minute), h.newAbsolutePut("new", time.Minute)} {
		h.requireStatus(notOwned, firstGroup, write)
	}
	h.commitAll([]*wire.Write{newReplacement("permanent"), acknowledged})
	require.NotNil(t, h.getHead(firstGroup, "permanent"))
	h.advanceWithGateways(gatewayReportInterval, 0)
	h.requireStatus(committed, firstGroup, h.newExpiringPut("new", time.Minute))
}

func TestDowntimeIsAcceptedOnlyWithAGatewayWhichProlongsNoDelay(t *testing.T) {
	for offset, expectedKeyCount := range map[time.Duration]uint64{0: 1, day: 2} {
		h := newHarnessWithGateway(t, time.Hour, 0)
		h.restartWithOffset(2*time.Hour-min(offset, 2*time.Hour), offset)
		h.advanceClock(2 * stepDelay)
		require.EqualValues(t, 2, h.getKeyCount(firstGroup))
		require.Equal(t, &wire.ClockReport{}, h.getClockReport())
		h.advanceWithGateways(gatewayReportInterval, 0)
		require.Equal(t, expectedKeyCount, h.getKeyCount(firstGroup))
	}
}

func TestGatewayClockThatWasWrongBeforeAnElectionContradictsNothing(t *testing.T) {
	for _, gatewayOffset := range []time.Duration{day, -10 * time.Second} {
		h := newHarnessWithGateway(t, 45*time.Second, gatewayOffset)
		h.restartWithOffset(30*time.Second, 0)
		h.advanceWithGateways(2*gatewayReportInterval, gatewayOffset)
		require.NotNil(t, h.getHead(firstGroup, "key"))
		require.Equal(t, &wire.ClockReport{}, h.getClockReport())
	}
}

func TestConfirmationOverridesTheGateways(t *testing.T) {
	for _, gatewayOffset := range []time.Duration{day, -20 * time.Second} {
		h := newHarnessWithGateway(t, 45*time.Second, 0)
		h.restartWithOffset(30*time.Second, 0)
		h.advanceWithGateways(gatewayReportInterval, gatewayOffset)
		require.Equal(t, -gatewayOffset.Milliseconds(), h.getClockReport().StepMs)
		require.NoError(t, h.confirmTime(firstGroup, 0))
		h.stopLeader(time.Second)
		h.advanceWithGateways(gatewayReportInterval, gatewayOffset)
		require.NotNil(t, h.getHead(firstGroup, "key"))
		require.Equal(t, &wire.ClockReport{}, h.getClockReport())
	}
}

func TestElectionKeepsKeysReadableWithOneVoterDownAndOneWrongClock(t *testing.T) {
	h := newHarnessWithGateway(t, time.Hour, 0)
	voters := [3]modelNode{{}, {offset: day}, {isStopped: true}}
	h.service.getGroup(firstGroup).replica = modelReplica{h.replicas[firstGroup], &voters}
	h.advanceWithGateways(gatewayReportInterval, 0)
	h.stopLeader(time.Second)
	require.NotNil(t, h.getHead(firstGroup, "key"))
}

func TestMoveIsRefusedIfTheTargetHasAcceptedAContradictedStep(t *testing.T) {
	for _, step := range []time.Duration{4 * time.Second, -4 * time.Second} {
		h := newHarnessWithGateway(t, time.Minute, 0)
		h.replicas[firstGroup].clockOffset, h.replicas[secondGroup].clockOffset = step, step
		h.advanceWithGateways(2*gatewayReportInterval, 0)
		move := h.beginMove(1, firstGroup, secondGroup, "a", "z")
		chunk := call(h, h.service.ExportMove, &wire.ExportMoveRequest{GroupId: firstGroup, Number: 1})
		request := &wire.StepMoveRequest{GroupId: secondGroup, Number: 1, Span: move.span, Phase: state.PhaseImporting, Chunk: chunk}
		require.ErrorContains(t, startCall(h, h.service.StepMove, request).waitForError(), "time differs")
	}
}

func TestMoveWaitsWhileTheGatewaysContradictTheOutageOfItsSource(t *testing.T) {
	h := newHarnessWithGateway(t, time.Minute, 0)
	h.restartWithOffset(50*time.Second, -40*time.Second)
	h.replicas[secondGroup].clockOffset = -40 * time.Second
	h.advanceWithGateways(gatewayReportInterval, 0)
	move := h.beginMove(1, firstGroup, secondGroup, "a", "z")
	export := startCall(h, h.service.ExportMove, &wire.ExportMoveRequest{GroupId: firstGroup, Number: 1})
	require.ErrorContains(t, export.waitForError(), "contradict")
	h.replicas[firstGroup].clockOffset, h.replicas[secondGroup].clockOffset = 0, 0
	h.advanceWithGateways(gatewayReportInterval, 0)
	move.requirePhase(firstGroup, state.PhaseCanceled)
	move.sendStep(secondGroup, state.PhaseDiscarding, nil)
	h.advanceWithGateways(gatewayReportInterval, 0)
	h.beginMove(2, firstGroup, secondGroup, "a", "z").finish()
}

func TestMoveToleratesADelayedChunk(t *testing.T) {
	h := newHarnessWithGateway(t, time.Minute, 0)
	move := h.beginMove(1, firstGroup, secondGroup, "a", "z")
	chunk := call(h, h.service.ExportMove, &wire.ExportMoveRequest{GroupId: firstGroup, Number: 1})
	h.advanceClock(4 * time.Second)
	move.sendStep(secondGroup, state.PhaseImporting, chunk)
	move.finish()
	require.NotNil(t, h.getHead(secondGroup, "key"))
}

func TestOnlyAnOperatorAcceptsAStepOfOverAWeek(t *testing.T) {
	const offset = 8 * day
	for _, isOutage := range []bool{true, false} {
		for _, areClocksRight := range []bool{true, false} {
			h := newHarnessWithGateway(t, day, 0)
			if isOutage {
				h.restartWithOffset(time.Second, offset)
			}
			h.replicas[firstGroup].clockOffset, h.replicas[firstGroup].minorityClockOffset = offset, offset
			h.advanceWithGateways(2*stepDelay, offset)
			h.requireUndecided("key")
			require.True(t, h.getClockReport().NeedsConfirmation)
			h.commitAll([]*wire.Write{h.newExpiringPut("new", time.Hour)})
			require.NotNil(t, h.getHead(firstGroup, "new"))

			if areClocksRight {
				require.NoError(t, h.confirmTime(firstGroup, offset))
				h.advanceWithGateways(gatewayReportInterval, offset)
			} else {
				h.replicas[firstGroup].clockOffset, h.replicas[firstGroup].minorityClockOffset = 0, 0
				h.advanceWithGateways(2*gatewayReportInterval, 0)
			}
			require.Equal(t, areClocksRight, h.getHead(firstGroup, "key") == nil)
			require.NotNil(t, h.getHead(firstGroup, "new"))
			require.Equal(t, &wire.ClockReport{}, h.getClockReport())
		}
	}
}

// newHarnessWithUncertainTTL stores "uncertain" with a TTL of 30 s while the voters' clocks are an hour ahead, and
// corrects them 10 s later.
func newHarnessWithUncertainTTL(t *testing.T, featureLevel uint32) *harness {
	h := newHarnessWithGateway(t, day, 0)
	h.publishMap(func(next *clustermap.Map) { next.Settings = &wire.Settings{FeatureLevel: featureLevel} })
	h.restartWithOffset(time.Second, time.Hour)
	h.advanceWithGateways(gatewayReportInterval, 0)
	write := h.newExpiringPut("uncertain", 30*time.Second)
	write.Metadata = []byte("[1]")
	h.commitAll([]*wire.Write{write})
	h.advanceWithGateways(gatewayReportInterval, 0)
	require.NotNil(t, h.getHead(firstGroup, "uncertain"), "without an outage, elapsed time is exact")
	h.replicas[firstGroup].clockOffset, h.replicas[firstGroup].minorityClockOffset = 0, 0
	h.advanceWithGateways(gatewayReportInterval, 0)
	return h
}

func (h *harness) startListFrom(groupID uint32, name string) *future[wire.ListKeysResponse] {
	return startCall(h, h.service.ListKeys, &wire.ListKeysRequest{GroupId: groupID, Start: makeKey(name), End: makeKey("z"), Limit: 1})
}

func TestUncertainTTLIsNotServedAfterAnOutage(t *testing.T) {
	h := newHarnessWithUncertainTTL(t, release.FeatureLevel3)
	h.stopLeader(10 * time.Second)
	h.advanceWithGateways(gatewayReportInterval, 0)
	head := h.getHead(firstGroup, "uncertain")
	entry, _ := wire.UnpackListEntry(nil, h.startListFrom(firstGroup, "uncertain").waitForResponse().Entries)
	require.Equal(t, []any{head.Metadata, head.ElapsedExpiryMs}, []any{entry.GetMetadata(), entry.GetElapsedExpiryMs()})

	h.advanceWithGateways(2*gatewayReportInterval, 0)
	h.requireUndecided("uncertain")
	require.ErrorContains(t, h.startListFrom(firstGroup, "uncertain").waitForError(), "cannot tell yet")
	replacement := h.newPut("uncertain", "new")
	replacement.Condition = &wire.Condition{MustExist: true}
	h.requireStatus(notOwned, firstGroup, replacement)
	h.advanceWithGateways(3*gatewayReportInterval, 0)
	require.Nil(t, h.getHead(firstGroup, "uncertain"))
}

func TestMoveKeepsTheEarliestExpiryButNotTheOutageCount(t *testing.T) {
	h := newHarnessWithUncertainTTL(t, release.FeatureLevel3)
	before := h.getHead(firstGroup, "uncertain")
	require.NotZero(t, before.OutageCount)
	h.beginMove(1, firstGroup, secondGroup, "a", "z").finish()
	after := h.getHead(secondGroup, "uncertain")
	require.Equal(t, before.EarliestExpiryMs, after.EarliestExpiryMs)
	require.Zero(t, after.OutageCount)
}

func TestEarliestExpiryNeedsFeatureLevel3(t *testing.T) {
	h := newHarnessWithUncertainTTL(t, release.FeatureLevel2)
	require.Zero(t, h.getHead(firstGroup, "uncertain").EarliestExpiryMs)
	require.Zero(t, h.replicas[firstGroup].machine.GetSummary().AcceptedClock.OutageCount)
}

// pauseMachine stops the leader's monotonic clock for duration.
func (h *harness) pauseMachine(duration time.Duration) {
	h.runtime.now, h.stoppedTime = h.runtime.now.Add(duration), h.stoppedTime+duration
}

func TestSuspensionIsDowntime(t *testing.T) {
	h := newHarnessWithGateway(t, 80*time.Second, 0)
	h.pauseMachine(90 * time.Second)
	h.suspendedTime = h.stoppedTime
	h.requireUndecided("key")
	h.advanceWithGateways(gatewayReportInterval, 0)
	require.Empty(t, h.getClockReport().WrongClocks)
	h.advanceWithGateways(clocks.DowntimeDelayMs*time.Millisecond, 0)
	require.Nil(t, h.getHead(firstGroup, "key"))
}

func TestSamplesFromBeforeALocalStepRefuteNoStep(t *testing.T) {
	for _, isPause := range []bool{true, false} {
		h := newHarnessWithGateway(t, 80*time.Second, 0)
		if isPause {
			h.pauseMachine(90 * time.Second)
		} else {
			h.localOffset, h.replicas[firstGroup].clockOffset = 90*time.Second, 90*time.Second
		}
		h.requireUndecided("key")
		h.advanceWithGateways(gatewayReportInterval, 0)
		if isPause {
			h.requireUndecided("key")
		} else {
			require.NotNil(t, h.getHead(firstGroup, "key"))
		}
	}
}

func TestGatewaysShowAPauseThatNoClockOfTheVotersShows(t *testing.T) {
	const duration = 90 * time.Second
	h := newHarnessWithGateway(t, 80*time.Second, 0)
	steadySince := h.runtime.now
	for index := range uint32(2) {
		h.reportGatewayClock(index, 0, steadySince)
	}
	h.pauseMachine(duration)
	replica := h.replicas[firstGroup]
	h.localOffset, replica.clockOffset, replica.minorityClockOffset = -duration, -duration, -duration
	h.reportGatewayClock(0, 0, steadySince) // The other gateway has stopped.
	h.requireUndecided("key")
	require.Equal(t, -duration.Milliseconds(), h.getClockReport().StepMs)

	h.localOffset, replica.clockOffset, replica.minorityClockOffset = 0, 0, 0
	h.advanceWithGateways(clocks.DowntimeDelayMs*time.Millisecond+gatewayReportInterval, 0)
	require.Nil(t, h.getHead(firstGroup, "key"))
}

func TestRequestShowsAPauseBeforeItsAnswer(t *testing.T) {
	const duration = 4 * time.Second
	h := newHarnessWithGateway(t, time.Second, 0)
	steadySince := h.runtime.now
	h.reportGatewayClock(0, 0, steadySince)
	h.pauseMachine(duration)
	replica := h.replicas[firstGroup]
	h.localOffset, replica.clockOffset, replica.minorityClockOffset = -duration, -duration, -duration
	sample := &wire.GatewayClock{NodeId: firstGatewayID, UnixMs: h.runtime.now.UnixMilli(), SteadySinceUnixMs: steadySince.UnixMilli()}
	response := call(h, h.service.Lookup, &wire.LookupRequest{GroupId: firstGroup, Keys: [][]byte{makeKey("key")}, GatewayClock: sample})
	require.Equal(t, []uint32{0}, response.UncertainIndexes)
}
