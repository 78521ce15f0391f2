package budget

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/platform/pace"
)

// testNode drives a Budget in virtual time.
type testNode struct {
	Budget
	now time.Time
}

func newTestNode() *testNode { return &testNode{now: time.Unix(1e9, 0)} }

func (n *testNode) simulateCores(idleFraction *float64) {
	times, readAt := CoreTimes{Total: 1}, n.now
	n.ReadCoreTimes = func() CoreTimes {
		seconds := n.now.Sub(readAt).Seconds()
		times, readAt = CoreTimes{Idle: times.Idle + *idleFraction*seconds, Total: times.Total + seconds}, n.now
		return times
	}
}

func (n *testNode) recordWrites(latency time.Duration) {
	for range 100 {
		n.RecordWrite(latency)
	}
}

func (n *testNode) serveWithoutWork(latency time.Duration) {
	for range 10 {
		n.recordWrites(latency)
		n.now = n.now.Add(idleUpdateInterval)
		n.ObserveShare(n.now)
	}
}

// runWork returns the mean and the last share of count updates, in which getLatency gives the latency for the share.
func (n *testNode) runWork(count int, getLatency func(share float64) time.Duration) (meanShare, share float64) {
	share = n.UseShare(Normal, n.now)
	for range count {
		n.recordWrites(getLatency(share))
		n.now = n.now.Add(updateInterval)
		share = n.UseShare(Normal, n.now)
		meanShare += share / float64(count)
	}
	return meanShare, share
}

func (n *testNode) runWorkAt(count int, latency time.Duration) (share float64) {
	_, share = n.runWork(count, func(float64) time.Duration { return latency })
	return share
}

func TestShareFallsToTheMinimumAndRecovers(t *testing.T) {
	node := newTestNode()
	node.serveWithoutWork(2 * time.Millisecond)
	require.InDelta(t, 1, node.runWorkAt(20, 2200*time.Microsecond), 0)
	require.InDelta(t, MinShare, node.runWorkAt(10, 20*time.Millisecond), 0)
	require.InDelta(t, 1, node.runWorkAt(16, 2*time.Millisecond), 0)
	node.serveWithoutWork(50 * time.Millisecond)
	require.InDelta(t, 1, node.runWorkAt(20, 50*time.Millisecond), 0, "latency that background work did not cause")
}

func TestWorkBeginsAtTheMinimumOnlyOnANodeWithRequests(t *testing.T) {
	node := newTestNode()
	node.serveWithoutWork(time.Millisecond)
	require.InDelta(t, MinShare, node.ObserveShare(node.now), 0)
	require.InDelta(t, 1, node.UseShare(Normal, node.now.Add(idleUpdateInterval)), 0)
}

func TestBaselineDoesNotAcceptTheDelayThatWorkCauses(t *testing.T) {
	node := newTestNode()
	node.serveWithoutWork(10 * time.Millisecond)
	getLatency := func(share float64) time.Duration { return time.Duration((10 + 20*share) * float64(time.Millisecond)) }
	firstShare, _ := node.runWork(100, getLatency)
	node.runWork(10_000, getLatency)
	laterShare, _ := node.runWork(100, getLatency)
	require.Less(t, firstShare, 0.25)
	require.InDelta(t, firstShare, laterShare, 0.03)
}

func TestBaselineAcceptsALoadThatRoseDuringTheWork(t *testing.T) {
	node := newTestNode()
	node.serveWithoutWork(2 * time.Millisecond)
	require.InDelta(t, 1, node.runWorkAt(400, 20*time.Millisecond), 0)
}

func TestBusyCoresLowerTheShareOnlyOfANodeWithRequests(t *testing.T) {
	node, idleFraction := newTestNode(), 0.5
	node.simulateCores(&idleFraction)
	require.InDelta(t, 1, node.runWorkAt(20, time.Millisecond), 0)
	idleFraction = 0.2
	require.InDelta(t, MinShare, node.runWorkAt(5, time.Millisecond), 0)
	for range 5 {
		node.now = node.now.Add(updateInterval)
		node.UseShare(Normal, node.now)
	}
	require.InDelta(t, 1, node.UseShare(Normal, node.now), 0)
}

func TestUrgentWorkKeepsMoreAndDisplacesNormalWork(t *testing.T) {
	node := newTestNode()
	node.serveWithoutWork(time.Millisecond)
	require.InDelta(t, MinUrgentShare, node.UseShare(Urgent, node.now), 0)
	require.InDelta(t, MinShare, node.UseShare(Normal, node.now), 0)
	share := node.runWorkAt(12, time.Millisecond)
	require.Greater(t, share, MinUrgentShare)
	require.InDelta(t, share, node.UseShare(Urgent, node.now), 0)
	require.InDelta(t, share*displacedFraction, node.UseShare(Normal, node.now), 0)
}

func TestPauseStretchesWorkToItsShare(t *testing.T) {
	node := newTestNode()
	require.Zero(t, node.ComputePause(Normal, time.Second, node.now))
	node.serveWithoutWork(time.Millisecond)
	require.Equal(t, 31*time.Second, node.ComputePause(Normal, time.Second, node.now))
	require.Zero(t, (*Budget)(nil).ComputePause(Normal, time.Second, node.now))
}

func TestOnlyNormalWorkAtAReducedShareRunsAtLowPriority(t *testing.T) {
	ownNiceness := getNiceness()
	measureNiceness := func(throttle *pace.Throttle) (niceness int) {
		throttle.Run(func(*pace.Work) { niceness = getNiceness() })
		return niceness
	}
	loaded := &Budget{reduction: 1 - MinShare, updatedAt: time.Now().Add(time.Hour)}
	throttle := loaded.NewThrottle(Normal, 4)
	for range 100 {
		require.Equal(t, min(ownNiceness+nicenessIncrement, 19), measureNiceness(throttle))
		require.Equal(t, ownNiceness, getNiceness())
	}
	require.Equal(t, ownNiceness, measureNiceness(loaded.NewThrottle(Urgent, 4)))
	require.Equal(t, ownNiceness, measureNiceness((&Budget{}).NewThrottle(Normal, 4)))
	require.Equal(t, ownNiceness, measureNiceness(nil))
}

func TestSaturatedCoresDeferNormalWorkForABoundedTime(t *testing.T) {
	node, idleFraction := newTestNode(), 0.2
	node.simulateCores(&idleFraction)
	node.serveWithoutWork(time.Millisecond)
	require.InDelta(t, MinShare, node.runWorkAt(8, time.Millisecond), 0)

	idleFraction = 0.05
	require.InDelta(t, MinShare*minSaturationFactor, node.runWorkAt(1, time.Millisecond), 0)
	require.InDelta(t, MinUrgentShare, node.UseShare(Urgent, node.now), 0, "last copies and moves")
	require.GreaterOrEqual(t, node.GetMaxSlowdown(), 1/minSaturationFactor)
	require.InDelta(t, minSaturationFactor, node.ObserveSaturationFactor(node.now), 0)
	idleFraction = 0.2
	require.InDelta(t, MinShare, node.runWorkAt(3, time.Millisecond), 0)

	idleFraction = 0
	meanShare, _ := node.runWork(2000, func(float64) time.Duration { return time.Millisecond })
	require.Greater(t, meanShare, MinShare*2/3, "in a lasting overload")
}

func TestRecoveryFloorRisesWhileTheCoresStayBusy(t *testing.T) {
	node, idleFraction := newTestNode(), 0.2
	node.simulateCores(&idleFraction)
	node.serveWithoutWork(time.Millisecond)
	runRecovery := func(duration time.Duration) (share float64) {
		for end := node.now.Add(duration); !node.now.After(end); node.now = node.now.Add(updateInterval) {
			node.recordWrites(time.Millisecond)
			share = node.useRecoveryShare(node.now)
		}
		return share
	}
	require.InDelta(t, MinShare, runRecovery(0), 0)
	require.InDelta(t, maxRecoveryFloor, runRecovery(16*time.Second), 0)
	require.InDelta(t, maxRecoveryFloor, runRecovery(time.Minute), 0)
	node.recordWrites(time.Millisecond)
	require.InDelta(t, MinShare, node.UseShare(Normal, node.now), 0, "other work")
	node.serveWithoutWork(time.Millisecond)
	require.InDelta(t, MinShare, runRecovery(0), 0, "the next recovery")
}

func TestScansKeepHalfOfTheirRateWhileCoresAreIdle(t *testing.T) {
	node, idleFraction := newTestNode(), 0.4
	node.simulateCores(&idleFraction)
	node.serveWithoutWork(time.Millisecond)
	require.InDelta(t, MinUrgentShare, node.useScanShare(node.now), 0)
	require.InDelta(t, MinShare, node.runWorkAt(16, 20*time.Millisecond), 0)
	require.InDelta(t, maxScanFloor, node.useScanShare(node.now), 0)
	idleFraction = 0.2
	node.runWorkAt(3, 20*time.Millisecond)
	require.InDelta(t, MinUrgentShare, node.useScanShare(node.now), 0)
}

func TestScanFloorRisesDuringALongRepairOnBusyCores(t *testing.T) {
	node, idleFraction := newTestNode(), 0.2
	node.simulateCores(&idleFraction)
	node.serveWithoutWork(time.Millisecond)
	runRepair := func(duration time.Duration) (share float64) {
		for end := node.now.Add(duration); node.now.Before(end); {
			node.RecordPendingRepair(node.now)
			node.runWorkAt(1, 20*time.Millisecond)
		}
		return node.useScanShare(node.now)
	}
	require.InDelta(t, MinUrgentShare, runRepair(2*repairDoublingInterval), 0.01)
	require.InDelta(t, 1, runRepair(4*repairDoublingInterval), 0)
	node.runWorkAt(int(2*recoveryIdleTimeout/updateInterval), 20*time.Millisecond)
	require.InDelta(t, MinUrgentShare, node.useScanShare(node.now), 0)
}
