package index

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clocks"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func (h *harness) setVoterOffset(offset time.Duration) {
	h.replicas[firstGroup].clockOffset, h.replicas[firstGroup].minorityClockOffset = offset, offset
}

func (h *harness) readClockRange() (nowError, latestError time.Duration) {
	reading, err := h.service.getGroup(firstGroup).readClock()
	require.NoError(h.t, err)
	return time.UnixMilli(reading.NowMs).Sub(h.runtime.now), time.UnixMilli(reading.LatestMs).Sub(h.runtime.now)
}

func TestSmallStepsAgainstRightGatewaysDoNotAddUp(t *testing.T) {
	const maxError = (clocks.MaxErrorMs + clocks.MaxJitterMs) * time.Millisecond
	for name, stepClocks := range map[string]func(h *harness, offset time.Duration){
		"at elections": func(h *harness, offset time.Duration) { h.restartWithOffset(time.Second, offset) },
		"after elections": func(h *harness, offset time.Duration) {
			h.stopLeader(time.Second)
			h.advanceWithGateways(gatewayReportInterval, 0)
			h.setVoterOffset(offset)
		},
		"in one term": (*harness).setVoterOffset,
	} {
		for _, stepMs := range []int{600, 1400, 1900, -600, -1400, -1900} {
			step := time.Duration(stepMs) * time.Millisecond
			t.Run(fmt.Sprint(name, "/", step), func(t *testing.T) {
				h := newHarnessWithGateway(t, time.Hour, 0)
				h.setFeatureLevel(release.FeatureLevel3)
				for count := range 16 {
					stepClocks(h, time.Duration(count+1)*step)
					h.advanceWithGateways(8*gatewayReportInterval, 0)
					nowError, latestError := h.readClockRange()
					require.LessOrEqual(t, nowError, maxError, "count=%d", count)
					require.GreaterOrEqual(t, latestError, -maxError, "count=%d", count)
				}
				h.setVoterOffset(0)
				h.advanceWithGateways(8*gatewayReportInterval, 0)
				require.Equal(t, &wire.ClockReport{}, h.getClockReport())
			})
		}
	}
}

func TestDriftingGatewayDisputesNoElection(t *testing.T) {
	const term = 1100 * time.Second
	for _, drift := range []time.Duration{550 * time.Millisecond, -550 * time.Millisecond} { // 500 ppm
		h := newHarnessWithGateway(t, day, 0)
		h.setFeatureLevel(release.FeatureLevel3)
		for count := range 14 {
			h.advanceWithGateways(term, time.Duration(count)*drift)
			h.stopLeader(time.Second)
			h.advanceWithGateways(gatewayReportInterval, time.Duration(count+1)*drift)
			require.Equal(t, &wire.ClockReport{}, h.getClockReport(), "count=%d drift=%s", count, drift)
		}
	}
}

// The dispute is a known issue. The range must still contain the true time, so that no key expires early or late.
func TestDriftingGatewayDisputesFrequentElectionsButMovesNoTime(t *testing.T) {
	const term, tolerance = 50 * time.Second, 10 * time.Millisecond
	isDisputed := false
	for _, drift := range []time.Duration{25 * time.Millisecond, -25 * time.Millisecond} { // 500 ppm
		h := newHarnessWithGateway(t, day, 0)
		h.setFeatureLevel(release.FeatureLevel3)
		for count := range 120 {
			h.advanceWithGateways(term, time.Duration(count)*drift)
			h.stopLeader(time.Second)
			h.advanceWithGateways(gatewayReportInterval, time.Duration(count+1)*drift)
			isDisputed = isDisputed || !h.getClockReport().EqualVT(&wire.ClockReport{})
			nowError, latestError := h.readClockRange()
			require.LessOrEqual(t, nowError, tolerance, "count=%d drift=%s", count, drift)
			require.GreaterOrEqual(t, latestError, -tolerance, "count=%d drift=%s", count, drift)
		}
	}
	require.True(t, isDisputed, "no election was disputed; remove that trigger from docs/known-issues.md")
}

func TestWitnessThatRanThroughTheOutageLetsARestartedGatewayLengthenIt(t *testing.T) {
	const outage = 95 * time.Second
	for name, test := range map[string]struct {
		voterOffset, gatewayOffset time.Duration
		nextIncarnation            uint64
		isDisputed                 bool
	}{
		"voters are behind":           {-85 * time.Second, 0, 1, true},
		"voters are far behind":       {-time.Hour, 0, 1, true},
		"gateway is ahead":            {0, time.Hour, 1, false},
		"witness has restarted again": {-85 * time.Second, 0, 2, false},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarnessWithGateway(t, 90*time.Second, 0)
			h.setFeatureLevel(release.FeatureLevel3)
			witnessID, startedAt := h.service.getGroup(firstGroup).clock.ListWitnesses()[0], h.runtime.now.Add(-day)
			reportUptime := func(incarnation uint64) {
				h.service.RecordWitnessUptime(witnessID, &wire.WitnessedCommits{Incarnation: incarnation, UptimeMs: h.runtime.now.Sub(startedAt).Milliseconds()})
			}
			reportUptime(1)
			h.advanceWithGateways(gatewayReportInterval, 0)
			h.restartWithOffset(outage, test.voterOffset)
			h.service.options.IsHistoryVerified = func(uint32) bool { return false }
			gatewayMs := h.runtime.now.Add(test.gatewayOffset).UnixMilli()
			call(h, h.service.ReportClock, &wire.GatewayClock{NodeId: firstGatewayID, UnixMs: gatewayMs, SteadySinceUnixMs: gatewayMs})
			h.advanceClock(maintenanceInterval)
			reportUptime(test.nextIncarnation)
			h.service.options.IsHistoryVerified = nil
			h.advanceClock(maintenanceInterval)
			require.Equal(t, test.isDisputed, h.service.getGroup(firstGroup).clock.leader.GetAcceptedClock().IsContradicted)
			if test.isDisputed {
				h.requireUndecided("key")
				h.setVoterOffset(0)
				h.advanceWithGateways(8*gatewayReportInterval, 0)
				require.Nil(t, h.getHead(firstGroup, "key"))
				require.Equal(t, &wire.ClockReport{}, h.getClockReport())
			}
		})
	}
}
