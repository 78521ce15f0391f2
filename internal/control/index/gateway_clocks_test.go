package index

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clocks"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// reportGatewayClock sends a sample of the gateway at index, whose clock has not stepped since it showed steadySince.
func (h *harness) reportGatewayClock(index uint32, offset time.Duration, steadySince time.Time) {
	sample := &wire.GatewayClock{NodeId: firstGatewayID + index, UnixMs: h.runtime.now.Add(offset).UnixMilli(), SteadySinceUnixMs: steadySince.UnixMilli()}
	call(h, h.service.Commit, &wire.CommitRequest{GroupId: firstGroup, GatewayClock: sample})
}

func TestDelayedGatewaySampleContradictsNoOutage(t *testing.T) {
	h := newHarnessWithGateway(t, 15*time.Second, 0)
	startedAt := h.runtime.now
	h.reportGatewayClock(0, 0, startedAt)
	h.stopLeader(20 * time.Second)
	h.reportGatewayClock(0, -12*time.Second, startedAt)
	require.Nil(t, h.getHead(firstGroup, "key"))
	require.Equal(t, &wire.ClockReport{}, h.getClockReport())
}

func TestOnlyAGatewayThatRanThroughTheOutageMayLengthenIt(t *testing.T) {
	for _, hasRestarted := range []bool{false, true} {
		h := newHarnessWithGateway(t, 30*time.Minute, 0)
		steadySince := h.runtime.now
		h.restartWithOffset(20*time.Second, 0)
		if hasRestarted {
			steadySince = h.runtime.now.Add(time.Hour)
		}
		h.reportGatewayClock(0, time.Hour, steadySince)
		if !hasRestarted {
			h.requireUndecided("key")
			continue
		}
		h.commitAll([]*wire.Write{h.newExpiringPut("new", time.Minute)})
		require.InDelta(t, h.runtime.now.Add(time.Minute).UnixMilli(), h.getHead(firstGroup, "new").ExpiresAtMs, 1000)
		require.NotNil(t, h.getHead(firstGroup, "key"))
	}
}

func TestDowntimeIsAcceptedWhenAGatewayThatIsBehindReportsFirst(t *testing.T) {
	h := newHarnessWithGateway(t, 59*time.Minute, 0)
	h.restartWithOffset(time.Hour, 0)
	h.advanceClock(2 * clocks.DowntimeDelayMs * time.Millisecond)
	h.advanceWithGateways(gatewayReportInterval, -5*time.Minute)
	h.advanceWithGateways(2*clocks.DowntimeDelayMs*time.Millisecond, -5*time.Minute, 0)
	require.Nil(t, h.getHead(firstGroup, "key"))
	require.Equal(t, &wire.ClockReport{}, h.getClockReport())
}

func TestGatewayClockThatWasWrongConfirmsNoStepBeforeTheOthersReport(t *testing.T) {
	const step = 55 * time.Second
	for _, gatewayOffset := range []time.Duration{step, -time.Hour} {
		for _, doesOtherReport := range []bool{true, false} {
			h := newHarnessWithGateway(t, 50*time.Second, gatewayOffset)
			h.publishMap(func(next *clustermap.Map) {
				next.Nodes = maps.Clone(next.Nodes)
				next.Nodes[firstGatewayID+1] = &wire.Node{Id: firstGatewayID + 1, Role: wire.Role_ROLE_GATEWAY, State: wire.NodeState_NODE_STATE_UP}
			})
			h.restartWithOffset(time.Second, step)
			h.advanceWithGateways(gatewayReportInterval, gatewayOffset)
			if doesOtherReport {
				h.advanceWithGateways(2*gatewayReportInterval, gatewayOffset, 0)
				h.requireUndecided("key")
			} else { // The wait ends.
				h.advanceWithGateways(2*gatewayReportInterval, gatewayOffset)
				h.requireStatus(committed, firstGroup, h.newExpiringPut("new", time.Minute))
				if gatewayOffset != step { // Less its logged error, this clock measures the step.
					h.requireUndecided("key")
					require.Equal(t, step.Milliseconds(), h.getClockReport().StepMs)
					require.NoError(t, h.confirmTime(firstGroup, step))
				}
				require.Nil(t, h.getHead(firstGroup, "key"))
			}
		}
	}
}

func TestNewGatewayThatIsAheadContradictsNoAcceptedDowntime(t *testing.T) {
	const offset = 25 * time.Second
	h := newHarnessWithGateway(t, time.Minute, 0)
	h.restartWithOffset(90*time.Second, 0)
	steadySince := h.runtime.now.Add(offset)
	for range 15 {
		h.reportGatewayClock(0, offset, steadySince)
		h.advanceClock(gatewayReportInterval)
	}
	require.Nil(t, h.getHead(firstGroup, "key"))
	require.Equal(t, &wire.ClockReport{}, h.getClockReport())
}

func TestGatewayClockThatWasWrongBlocksNoDowntime(t *testing.T) {
	const offset = -50 * time.Second
	h := newHarnessWithGateway(t, time.Minute, offset)
	h.restartWithOffset(70*time.Second, 0)
	h.advanceWithGateways(2*clocks.DowntimeDelayMs*time.Millisecond, offset, 0)
	require.Equal(t, &wire.ClockReport{}, h.getClockReport())
	require.Nil(t, h.getHead(firstGroup, "key"))
}

func TestMostGatewaysContradictAStepAlthoughTheyCountAsWrong(t *testing.T) {
	const offset = -3 * time.Second
	h := newHarnessWithGateway(t, time.Hour, 0)
	h.advanceWithGateways(2*gatewayReportInterval, 0, offset, offset)
	h.restartWithOffset(time.Second, day)
	h.advanceWithGateways(2*stepDelay, day, offset, offset)
	require.EqualValues(t, 2, h.getKeyCount(firstGroup))
}

func TestCorrectedGatewaysHelpToContradictAStep(t *testing.T) {
	const offset = -3 * time.Second
	h := newHarnessWithGateway(t, time.Hour, 0)
	h.advanceWithGateways(2*gatewayReportInterval, 0, 0, 0, offset, offset)
	h.restartWithOffset(time.Second, day)
	h.advanceWithGateways(2*stepDelay, day, day, 0, 0, 0)
	require.EqualValues(t, 2, h.getKeyCount(firstGroup))
}

func TestCorrectedGatewayContradictsAStepInATie(t *testing.T) {
	for _, offset := range []time.Duration{-3 * time.Second, 3 * time.Second, -13 * time.Hour} {
		h := newHarnessWithGateway(t, time.Hour, offset)
		h.restartWithOffset(time.Second, day)
		h.advanceWithGateways(2*stepDelay, 0, day)
		h.requireUndecided("key")
		require.EqualValues(t, 2, h.getKeyCount(firstGroup), "offset=%s", offset)
	}
}

func TestGatewaysWithALoggedErrorContradictAnOutage(t *testing.T) {
	const step = 55 * time.Second
	for _, offset := range []time.Duration{-3 * time.Second, 3 * time.Second, -time.Hour} {
		for _, isConfirmed := range []bool{false, true} {
			h := newHarnessWithGateway(t, 50*time.Second, offset)
			h.restartWithOffset(time.Second, step)
			h.advanceWithGateways(2*gatewayReportInterval, offset)
			h.requireUndecided("key")
			if isConfirmed {
				require.NoError(t, h.confirmTime(firstGroup, step))
				require.Nil(t, h.getHead(firstGroup, "key"), "offset=%s", offset)
				h.stopLeader(time.Second)
			} else {
				h.replicas[firstGroup].clockOffset, h.replicas[firstGroup].minorityClockOffset = 0, 0
				require.NotNil(t, h.getHead(firstGroup, "key"), "offset=%s", offset)
			}
			h.advanceWithGateways(gatewayReportInterval, offset)
			require.Equal(t, &wire.ClockReport{}, h.getClockReport(), "offset=%s isConfirmed=%t", offset, isConfirmed)
		}
	}
}

func TestLoggedErrorLetsNoRestartedGatewayLengthenAnOutage(t *testing.T) {
	h := newHarnessWithGateway(t, 30*time.Minute, -day)
	h.restartWithOffset(20*time.Second, 0)
	h.reportGatewayClock(0, time.Hour-day, h.runtime.now.Add(time.Hour-day))
	require.NotNil(t, h.getHead(firstGroup, "key"))
}

func TestWrongGatewaysShortenNoOutageThatARightOneShows(t *testing.T) {
	const gatewayError = -30 * time.Second
	h := newHarnessWithGateway(t, 40*time.Second, 0)
	h.advanceWithGateways(2*gatewayReportInterval, 0, gatewayError, gatewayError)
	h.restartWithOffset(45*time.Second, -45*time.Second)
	h.advanceWithGateways(2*gatewayReportInterval, 0, gatewayError, gatewayError)
	h.requireUndecided("key")
}
