package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clocks"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	gatewayReportInterval = 5 * time.Second
	firstGatewayID        = 100
)

// advanceWithGateways lets one gateway per offset report its clock for duration.
func (h *harness) advanceWithGateways(duration time.Duration, offsets ...time.Duration) {
	for end := h.runtime.now.Add(duration); h.runtime.now.Before(end); h.advanceClock(gatewayReportInterval) {
		for index, offset := range offsets {
			sample := &wire.GatewayClock{NodeId: firstGatewayID + uint32(index), UnixMs: h.runtime.now.Add(offset).UnixMilli()}
			call(h, h.service.Commit, &wire.CommitRequest{GroupId: firstGroup, GatewayClock: sample})
		}
	}
}

func TestWrongClocksAtAStartAreNotAcceptedWhileGatewaysContradictThem(t *testing.T) {
	h := newHarness(t)
	h.commitAll([]*wire.Write{h.newExpiringPut("key", time.Hour)})
	h.replicas[firstGroup].clockOffset, h.replicas[firstGroup].minorityClockOffset = day, day
	for range 2 {
		h.startTerm(firstGroup)
		h.advanceClock(2 * gatewayReportInterval)
		h.advanceWithGateways(stepDelay, 0, day)
		h.requireUndecided("key")
		h.advanceClock(clocks.GatewaySampleLifetime - gatewayReportInterval)
	}
	h.setClocks(firstGroup, 0)
	h.advanceWithGateways(gatewayReportInterval, 0, day)
	require.NotNil(t, h.getHead(firstGroup, "key"))
}

func TestDowntimeCountsUnlessHalfOfTheGatewaysContradictIt(t *testing.T) {
	for _, offsets := range [][]time.Duration{{day}, {day - time.Hour}, {-day}, {day, day, 0}} {
		h := newHarness(t)
		h.commitAll([]*wire.Write{h.newExpiringPut("key", time.Hour)})
		h.startTerm(firstGroup)
		h.replicas[firstGroup].clockOffset, h.replicas[firstGroup].minorityClockOffset = day, day
		h.advanceWithGateways(clocks.DowntimeDelayMs*time.Millisecond+gatewayReportInterval, offsets...)
		require.Zero(t, h.getKeyCount(firstGroup), "offsets=%v", offsets)
	}
}

func TestContradictionLastsUntilAGatewayWithdrawsIt(t *testing.T) {
	h := newHarness(t)
	h.commitAll([]*wire.Write{h.newExpiringPut("key", time.Hour)})
	h.replicas[firstGroup].clockOffset = day
	h.advanceWithGateways(2*stepDelay, 0)
	require.NotNil(t, h.getHead(firstGroup, "key"))
	h.advanceClock(clocks.GatewaySampleLifetime + stepDelay)
	h.startTerm(firstGroup)
	h.advanceClock(stepDelay)
	h.requireUndecided("key")
	h.advanceWithGateways(stepDelay+gatewayReportInterval, day)
	require.Zero(t, h.getKeyCount(firstGroup))
}

func TestWrongClocksHaveNoEffectWhileGatewaysConfirmTheTime(t *testing.T) {
	for _, clocks := range []struct{ offset, spread time.Duration }{{day, 0}, {-day, 0}, {4 * time.Second, 0}, {0, day}, {-day, day}} {
		h := newHarness(t)
		h.publishMap(func(next *clustermap.Map) { next.Settings = &wire.Settings{FeatureLevel: release.FeatureLevel2} })
		h.commitAll([]*wire.Write{h.newExpiringPut("before", time.Hour), h.newPut("live", "")})
		h.replicas[firstGroup].clockOffset, h.replicas[firstGroup].clockSpread = clocks.offset, clocks.spread
		h.advanceWithGateways(2*stepDelay, 0)

		expectedMs := h.runtime.now.Add(time.Minute).UnixMilli()
		require.Equal(t, expectedMs, h.requireStatus(committed, firstGroup, h.newExpiringPut("new", time.Minute)).ExpiresAtMs, "clocks=%v", clocks)
		h.requireStatus(committed, firstGroup, h.newAbsolutePut("live", time.Minute))
		h.advanceWithGateways(time.Minute-gatewayReportInterval, 0)
		h.advanceClock(gatewayReportInterval - time.Millisecond)
		require.Equal(t, []string{"before", "live", "new"}, h.listNames("", 10))
		h.advanceClock(time.Millisecond)
		require.Equal(t, []string{"before"}, h.listNames("", 10))
		require.NotEmpty(t, h.getClockReport().WrongClocks)
	}
}

func TestSmallStepsDoNotAddUp(t *testing.T) {
	for _, step := range []time.Duration{time.Second, 4 * time.Second} {
		h := newHarness(t)
		h.commitAll([]*wire.Write{h.newExpiringPut("key", time.Minute)})
		expiryTime := h.runtime.now.Add(time.Minute)
		for count := range 10 {
			h.setClocks(firstGroup, time.Duration(count+1)*step)
		}
		h.startTerm(firstGroup)
		h.advanceClock(expiryTime.Sub(h.runtime.now) - clocks.MaxJitterMs*time.Millisecond)
		h.requireUndecided("key")
		h.replicas[firstGroup].clockOffset = 0
		require.NotNil(t, h.getHead(firstGroup, "key"), "step=%s", step)
	}
}

func TestDriftAndLaggingSamplesAreNoStep(t *testing.T) {
	h := newHarness(t)
	for count := range 4000 {
		h.setClocks(firstGroup, time.Duration(count-count%2*1000)*time.Millisecond) // 500 ppm
		require.Zero(t, h.getClockReport().StepMs, "count=%d", count)
	}
}

func TestCorrectionAtBootDoesNotDelayTheAcceptanceOfDowntime(t *testing.T) {
	h := newHarness(t)
	h.commitAll([]*wire.Write{h.newExpiringPut("key", time.Hour)})
	h.startTerm(firstGroup)
	h.localOffset = 20 * time.Second
	h.replicas[firstGroup].minorityClockOffset = day
	h.setClocks(firstGroup, day)
	h.advanceClock(clocks.DowntimeDelayMs * time.Millisecond)
	require.Zero(t, h.getKeyCount(firstGroup))
}

func TestLaggingSamplesShortenNoTTL(t *testing.T) {
	h := newHarness(t)
	h.replicas[firstGroup].sampleLag = 700 * time.Millisecond
	h.advanceClock(3 * time.Second)
	h.commitAll([]*wire.Write{h.newExpiringPut("key", 4*time.Second)})
	h.replicas[firstGroup].sampleLag = 0
	h.advanceClock(4*time.Second - time.Millisecond)
	require.NotNil(t, h.getHead(firstGroup, "key"))
	h.advanceClock(time.Millisecond)
	require.Nil(t, h.getHead(firstGroup, "key"))
}

// stopLeader leaves the group without a leader for duration.
func (h *harness) stopLeader(duration time.Duration) {
	h.replicas[firstGroup].status.IsServingLeader = false
	h.advanceClock(duration)
	h.replicas[firstGroup].status.IsServingLeader = true
	h.startTerm(firstGroup)
	h.service.getGroup(firstGroup).maintainer.task.Schedule(0)
}

func TestGatewayDoesNotSettleSplitClocksAfterAnOutage(t *testing.T) {
	const lag = 30 * time.Second
	h := newHarness(t)
	h.commitAll([]*wire.Write{h.newExpiringPut("old", lag-time.Second)})
	h.stopLeader(lag + time.Second)
	h.replicas[firstGroup].clockOffset, h.replicas[firstGroup].clockSpread = -lag, lag
	h.advanceWithGateways(gatewayReportInterval, -lag)
	h.requireUndecided("old")
	expectedMs := h.runtime.now.Add(time.Minute).UnixMilli()
	require.Equal(t, expectedMs, h.requireStatus(committed, firstGroup, h.newExpiringPut("new", time.Minute)).ExpiresAtMs)
}

func TestOutageDoesNotJoinAPendingJump(t *testing.T) {
	for _, step := range []time.Duration{2 * time.Second, day, -day} {
		h := newHarness(t)
		h.commitAll([]*wire.Write{h.newExpiringPut("key", time.Hour)})
		h.setClocks(firstGroup, step)
		h.stopLeader(40 * time.Second)
		h.advanceWithGateways(gatewayReportInterval, 0)
		require.Equal(t, step.Milliseconds(), h.getClockReport().StepMs)
		require.NotNil(t, h.getHead(firstGroup, "key"), "step=%s", step)
	}
}

func TestSmallPendingJumpDoesNotDelayTheAcceptanceOfDowntime(t *testing.T) {
	h := newHarness(t)
	h.commitAll([]*wire.Write{h.newExpiringPut("key", time.Minute)})
	h.setClocks(firstGroup, 2*time.Second)
	h.stopLeader(time.Hour)
	h.advanceClock(clocks.DowntimeDelayMs*time.Millisecond + 2*maintenanceInterval)
	require.Zero(t, h.getKeyCount(firstGroup))
}

func TestJumpStaysPendingIfANewLeaderFirstHearsOnlyOneWrongClock(t *testing.T) {
	const step = 40 * time.Second
	h := newHarness(t)
	replica := h.replicas[firstGroup]
	h.commitAll([]*wire.Write{h.newExpiringPut("key", step)})
	h.setClocks(firstGroup, step)
	h.stopLeader(2 * time.Second)
	replica.clockOffset, replica.clockSpread = 0, step
	h.advanceWithGateways(gatewayReportInterval, 0)
	replica.clockOffset, replica.clockSpread = step, 0
	h.startTerm(firstGroup)
	h.advanceWithGateways(gatewayReportInterval, 0)
	require.NotNil(t, h.getHead(firstGroup, "key"))
}

func TestJumpDoesNotCountWhileOnlyHalfOfTheClocksShowIt(t *testing.T) {
	h := newHarness(t)
	h.commitAll([]*wire.Write{h.newExpiringPut("key", time.Hour)})
	h.setClocks(firstGroup, day)
	h.replicas[firstGroup].clockOffset, h.replicas[firstGroup].clockSpread = 0, day
	for range 2 * clocks.StepDelayMs / 1000 {
		h.advanceClock(time.Second)
		h.requireUndecided("key")
	}
}

func TestSmallStepCountsSoonUnlessGatewaysContradictIt(t *testing.T) {
	for gatewayOffset, expectedStepMs := range map[time.Duration]int64{0: 4000, 4 * time.Second: 0} {
		h := newHarness(t)
		h.replicas[firstGroup].clockOffset = 4 * time.Second
		h.advanceWithGateways(clocks.DowntimeDelayMs*time.Millisecond+gatewayReportInterval, gatewayOffset)
		require.Equal(t, expectedStepMs, h.getClockReport().StepMs)
	}
}

func TestCorrectionDuringAnOutageEndsAPendingJump(t *testing.T) {
	for step, outage := range map[time.Duration]time.Duration{-40 * time.Second: 5 * time.Second, 10 * time.Second: 12 * time.Second} {
		for _, isCorrected := range []bool{true, false} {
			h := newHarness(t)
			h.setClocks(firstGroup, step)
			h.advanceWithGateways(gatewayReportInterval, 0)
			expectedStepMs, actualOutage := step.Milliseconds(), outage-step // The voters show the same time in both cases.
			if isCorrected {
				h.replicas[firstGroup].clockOffset, expectedStepMs, actualOutage = 0, 0, outage
			}
			h.stopLeader(actualOutage)
			h.advanceWithGateways(gatewayReportInterval, 0)
			h.startTerm(firstGroup)
			h.advanceWithGateways(clocks.DowntimeDelayMs*time.Millisecond, 0)
			require.Equal(t, expectedStepMs, h.getClockReport().StepMs, "step=%s isCorrected=%t", step, isCorrected)
		}
	}
}

func TestCorrectionDuringAnOutageEndsAnUncontradictedStepBack(t *testing.T) {
	h := newHarness(t)
	h.setClocks(firstGroup, -40*time.Second)
	h.replicas[firstGroup].clockOffset = 0
	h.stopLeader(5 * time.Second)
	require.Zero(t, h.getClockReport().StepMs)
}

func TestClocksBehindAfterAnOutageServeNoExpiredKey(t *testing.T) {
	h := newHarness(t)
	h.commitAll([]*wire.Write{h.newExpiringPut("expired", 30*time.Second), h.newExpiringPut("live", time.Hour)})
	h.stopLeader(40 * time.Second)
	h.replicas[firstGroup].clockOffset = -time.Hour
	h.advanceWithGateways(gatewayReportInterval, 0, 0, day)
	h.requireUndecided("expired")
	require.NotNil(t, h.getHead(firstGroup, "live"))
	h.startTerm(firstGroup)
	h.advanceWithGateways(gatewayReportInterval, 0, 0, day)
	h.requireUndecided("expired")
}
