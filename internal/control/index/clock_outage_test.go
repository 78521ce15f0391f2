package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
	clear(h.service.gatewayClocks.byNodeID)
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

func TestClocksBehindHideNoOutageAndTheirCorrectionCountsAfterAnElection(t *testing.T) {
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
		h.service.clockOrigin.unixMs += offset.Milliseconds()
		h.replicas[firstGroup].clockOffset, h.replicas[firstGroup].minorityClockOffset = 0, 0
		h.advanceWithGateways(downtimeDelayMs*time.Millisecond+gatewayReportInterval, 0)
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

func TestDowntimeCountsOnlyWithAGatewayWhichProlongsNoDelay(t *testing.T) {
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

func TestGatewayClockThatWasWrongBeforeAnElectionDisputesNothing(t *testing.T) {
	for _, gatewayOffset := range []time.Duration{day, -10 * time.Second} {
		h := newHarnessWithGateway(t, 45*time.Second, gatewayOffset)
		h.restartWithOffset(30*time.Second, 0)
		h.advanceWithGateways(2*gatewayReportInterval, gatewayOffset)
		require.NotNil(t, h.getHead(firstGroup, "key"))
		require.Equal(t, &wire.ClockReport{}, h.getClockReport())
	}
}

func TestConfirmationEndsADisputeWithTheGateways(t *testing.T) {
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
