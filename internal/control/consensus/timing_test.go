package consensus_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/consensustest"
)

// These tests run in virtual time, so their limits do not depend on the machine.

// slowNetwork has 20 ms round trips, tasks that are up to 5 ms late, and an optional isolated node.
type slowNetwork struct {
	*cluster
	simulator  *consensustest.Simulator
	random     *rand.Rand
	isolated   uint32
	stalled    uint32
	stalledJob string
	frameCount int
}

// skewedRuntime shifts the phase of a node's ticks.
type skewedRuntime struct {
	consensus.Runtime
	skew time.Duration
}

func (r skewedRuntime) Now() time.Time { return r.Runtime.Now().Add(r.skew) }

func newSlowNetwork(t *testing.T, voterCount, groupCount int) *slowNetwork {
	return newSkewedNetwork(t, voterCount, groupCount, 0)
}

func newSkewedNetwork(t *testing.T, voterCount, groupCount int, maxSkew time.Duration) *slowNetwork {
	n := &slowNetwork{simulator: consensustest.NewSimulator(), random: rand.New(rand.NewPCG(1, 1))}
	n.simulator.FrameDelays = func(from, to uint32) []time.Duration {
		if n.frameCount++; from == n.isolated || to == n.isolated {
			return nil
		}
		return []time.Duration{10 * time.Millisecond}
	}
	n.simulator.TaskDelay = func(nodeID uint32, name string) time.Duration {
		if nodeID == n.stalled && name == n.stalledJob {
			return 10 * time.Second
		}
		return time.Duration(n.random.Int64N(int64(5 * time.Millisecond)))
	}
	n.cluster = newCluster(t, n.simulator, voterCount, groupCount, func(options *consensus.Options) {
		options.Runtime = skewedRuntime{options.Runtime, time.Duration(n.random.Int64N(int64(maxSkew) + 1))}
	})
	for groupID := range n.histories {
		n.requireConvergence(groupID, n.listRunning()...)
	}
	return n
}

// measureFailover returns the time until a node other than oldLeader has committed an entry.
func (n *slowNetwork) measureFailover(oldLeader uint32) time.Duration {
	start := n.simulator.Now()
	n.waitUntil("another node leads", func() bool { leader := n.findLeader(testGroup); return leader != 0 && leader != oldLeader })
	n.commit(testGroup, 1)
	return n.simulator.Now().Sub(start)
}

func TestFailoverTakesLessThanOneSecond(t *testing.T) {
	faults := map[string]func(n *slowNetwork, leader uint32) (undo func()){
		"crash": func(n *slowNetwork, leader uint32) func() {
			n.crash(leader)
			return func() { n.start(leader) }
		},
		"pause": func(n *slowNetwork, leader uint32) func() {
			n.simulator.Pause(leader, 2*time.Second)
			return func() { n.simulator.RunFor(2 * time.Second) }
		},
		"partition": func(n *slowNetwork, leader uint32) func() {
			n.isolated = leader
			return func() { n.isolated = 0 }
		},
	}
	for name, inject := range faults {
		for _, maxSkew := range []time.Duration{0, 20 * time.Millisecond, time.Second} {
			t.Run(fmt.Sprintf("%s/skew=%v", name, maxSkew), func(t *testing.T) {
				cryptotest.SetGlobalRandom(t, 1)
				n := newSkewedNetwork(t, 5, 1, maxSkew)
				var durations []time.Duration
				for range 50 {
					n.simulator.RunFor(2*time.Second + time.Duration(n.random.Int64N(int64(time.Second))))
					leader := n.waitForLeader(testGroup)
					n.propose(leader, testGroup)
					undo := inject(n, leader)
					durations = append(durations, n.measureFailover(leader))
					undo()
				}
				t.Logf("failover: minimum=%v maximum=%v", slices.Min(durations), slices.Max(durations))
				require.Less(t, slices.Max(durations), time.Second)
			})
		}
	}
}

func TestFailoverCompletesWithRoundTripsBelowOneSecond(t *testing.T) {
	t.Parallel()
	for _, voterCount := range []int{3, 5} {
		for _, roundTrip := range []time.Duration{450 * time.Millisecond, 700 * time.Millisecond, 950 * time.Millisecond} {
			n := newSlowNetwork(t, voterCount, 1)
			oldLeader := n.waitForLeader(testGroup)
			n.simulator.FrameDelays = func(from, to uint32) []time.Duration {
				if from == oldLeader || to == oldLeader {
					return nil
				}
				return []time.Duration{roundTrip / 2}
			}
			require.Less(t, n.measureFailover(oldLeader), 30*time.Second, "voterCount=%d roundTrip=%s", voterCount, roundTrip)
		}
	}
}

func TestNoElectionUnderLoadOrAfterPauses(t *testing.T) {
	t.Parallel()
	n := newSlowNetwork(t, 5, 1)
	leader := n.waitForLeader(testGroup)
	term := n.getReplica(leader).Status().Term
	for step := range 2000 {
		n.propose(leader, testGroup)
		n.read(leader, testGroup)
		n.simulator.RunFor(2 * time.Millisecond)
		if step%500 == 100 {
			n.simulator.Pause(leader%5+1, 800*time.Millisecond)
		}
	}
	for _, nodeID := range n.listRunning() { // The whole machine freezes.
		n.simulator.Pause(nodeID, time.Minute)
	}
	n.simulator.RunFor(time.Minute + 5*time.Second)
	n.requireConvergence(testGroup, n.listRunning()...)
	require.Equal(t, term, n.getReplica(leader).Status().Term)
}

func TestStalledLeaderHandsOver(t *testing.T) {
	t.Parallel()
	for task, limit := range map[string]time.Duration{"log": 1200 * time.Millisecond, "apply": 3500 * time.Millisecond} {
		n := newSlowNetwork(t, 5, 1)
		n.stalled, n.stalledJob = n.waitForLeader(testGroup), task
		n.propose(n.stalled, testGroup)
		require.Less(t, n.measureFailover(n.stalled), limit, "task=%s", task)
	}
}

func TestCommonDiskStallCausesNoHandover(t *testing.T) {
	t.Parallel()
	n := newSlowNetwork(t, 5, 1)
	leader, start := n.waitForLeader(testGroup), n.simulator.Now()
	expectedTerm := n.getReplica(leader).Status().Term
	stallStart, stallEnd := start.Add(50*time.Millisecond), start.Add(1500*time.Millisecond)
	n.simulator.TaskDelay = func(nodeID uint32, name string) time.Duration {
		// The followers finish one more sync than the leader.
		if now := n.simulator.Now(); name == "log" && now.Before(stallEnd) && (nodeID == leader || now.After(stallStart)) {
			return stallEnd.Sub(now)
		}
		return 0
	}
	for range 30 {
		n.propose(leader, testGroup)
		n.simulator.RunFor(100 * time.Millisecond)
	}
	require.Equal(t, expectedTerm, n.getReplica(leader).Status().Term)
}

func TestIsolatedLeaderFailsItsRequests(t *testing.T) {
	t.Parallel()
	n := newSlowNetwork(t, 3, 1)
	n.isolated = n.waitForLeader(testGroup)
	proposal, read := n.propose(n.isolated, testGroup), n.read(n.isolated, testGroup)
	require.ErrorIs(t, n.waitFor(proposal), consensus.ErrOutcomeUnknown)
	require.NotErrorIs(t, proposal.err, consensus.ErrNotAppended)
	require.ErrorIs(t, n.waitFor(read), consensus.ErrUnavailable)

	n.commit(testGroup, 1)
	leader := n.waitForLeader(testGroup)
	var refusal *consensus.NotLeaderError
	require.ErrorAs(t, n.waitFor(n.propose(6-leader-n.isolated, testGroup)), &refusal)
	require.Equal(t, leader, refusal.LeaderNode)
}

func TestEntryGoesAtOnceOnlyToAQuorum(t *testing.T) {
	t.Parallel()
	c, simulator := newSimulatedCluster(t, 5, nil)
	simulator.TaskDelay = holdProbes
	c.requireConvergence(testGroup, c.listRunning()...)
	simulator.RunFor(time.Second)
	frameCount, start := 0, simulator.Now()
	simulator.FrameDelays = func(uint32, uint32) []time.Duration {
		frameCount++
		return []time.Duration{time.Millisecond}
	}
	const entryCount, framesPerEntry, framesPerTick = 500, 4, 12
	c.commit(testGroup, entryCount)
	tickCount := int(simulator.Now().Sub(start)/(100*time.Millisecond)) + 1
	require.LessOrEqual(t, frameCount, entryCount*framesPerEntry+tickCount*framesPerTick)

	simulator.RunFor(210 * time.Millisecond)
	for _, nodeID := range c.listRunning() {
		require.Equal(t, c.histories[testGroup].getCount(), c.getState(nodeID).count, "node=%d lags by more than two ticks", nodeID)
	}
}

func TestPausedFollowerDelaysACommitOnlyBriefly(t *testing.T) {
	t.Parallel()
	c, simulator := newSimulatedCluster(t, 5, nil)
	c.requireConvergence(testGroup, c.listRunning()...)
	for _, follower := range c.listOthers(c.waitForLeader(testGroup)) {
		simulator.RunFor(2 * time.Second)
		simulator.Pause(follower, time.Second)
		for range 200 {
			start := simulator.Now()
			c.commit(testGroup, 1)
			require.LessOrEqual(t, simulator.Now().Sub(start), 12*time.Millisecond)
		}
	}
}

func TestGroupsShareFrames(t *testing.T) {
	t.Parallel()
	countFramesPerSecond := func(hasProbes bool) int {
		n := newSlowNetwork(t, 3, 20)
		if getTaskDelay := n.simulator.TaskDelay; !hasProbes {
			n.simulator.TaskDelay = func(nodeID uint32, name string) time.Duration {
				return getTaskDelay(nodeID, name) + holdProbes(nodeID, name)
			}
		}
		n.simulator.RunFor(time.Second)
		initialFrameCount := n.frameCount
		n.simulator.RunFor(time.Second)
		return n.frameCount - initialFrameCount
	}
	const orderedPairCount, tickCount, probeCount = 6, 11, 3 // Probes for slow nodes leave between the ticks.
	require.LessOrEqual(t, countFramesPerSecond(false), 2*orderedPairCount*tickCount)
	require.LessOrEqual(t, countFramesPerSecond(true), 2*orderedPairCount*(tickCount+probeCount))
}

func TestReadBarriersShareRounds(t *testing.T) {
	t.Parallel()
	n := newSlowNetwork(t, 3, 1)
	n.commit(testGroup, 1)
	follower := n.waitForLeader(testGroup)%3 + 1
	start, initialFrameCount := n.simulator.Now(), n.frameCount
	var last *outcome
	for range 1000 {
		last = n.read(follower, testGroup)
	}
	require.NoError(t, n.waitFor(last))
	require.Less(t, n.frameCount-initialFrameCount, 30)
	require.Less(t, n.simulator.Now().Sub(start), 60*time.Millisecond, "two round trips must suffice, without waiting for a heartbeat")
}

func TestOneWrongClockDoesNotAdvanceMedianTime(t *testing.T) {
	t.Parallel()
	for _, voterCount := range []int{3, 5} {
		offsets := map[uint32]time.Duration{}
		c, simulator := newSimulatedCluster(t, voterCount, func(options *consensus.Options) {
			runtime, nodeID := options.Runtime, options.NodeID
			options.WallClock = func() time.Time { return runtime.Now().Add(offsets[nodeID]) }
		})
		c.requireConvergence(testGroup, c.listRunning()...)
		leader := c.waitForLeader(testGroup)
		getSkew := func(wrongNode uint32, offset time.Duration) int64 {
			clear(offsets)
			offsets[wrongNode] = offset
			simulator.RunFor(2550 * time.Millisecond)
			median, _, ok := c.getReplica(leader).MedianTime()
			require.True(t, ok)
			return median - simulator.Now().UnixMilli()
		}
		for _, nodeID := range c.listRunning() {
			require.InDelta(t, -2, getSkew(nodeID, -time.Hour), 2)
		}
		for len(c.listRunning()) > voterCount/2 {
			for _, nodeID := range c.listRunning() {
				require.InDelta(t, -2, getSkew(nodeID, time.Hour), 2)
			}
			c.crash(c.listOthers(leader)[0])
		}
		simulator.RunFor(3 * time.Second)
		_, _, ok := c.getReplica(leader).MedianTime()
		require.False(t, ok, "samples of a minority must not suffice")
	}
}

// The frames that waited during a pause have old samples, by which an expired key would still be current.
func TestDelayedFramesDoNotSetMedianTimeBack(t *testing.T) {
	t.Parallel()
	c, simulator := newSimulatedCluster(t, 3, func(*consensus.Options) {})
	c.requireConvergence(testGroup, c.listRunning()...)
	leader := c.waitForLeader(testGroup)
	simulator.FrameDelays = func(uint32, uint32) []time.Duration { return []time.Duration{40 * time.Millisecond} }
	simulator.RunFor(time.Second)
	for range 20 {
		simulator.RunFor(30 * time.Millisecond)
		for _, nodeID := range c.listRunning() {
			simulator.Pause(nodeID, 12*time.Second)
		}
		simulator.RunUntil(15*time.Second, func() bool {
			if median, _, ok := c.getReplica(leader).MedianTime(); ok {
				require.InDelta(t, simulator.Now().UnixMilli(), median, 1000)
			}
			return false
		})
		leader = c.waitForLeader(testGroup)
	}
	simulator.RunFor(time.Second)
	_, _, ok := c.getReplica(leader).MedianTime()
	require.True(t, ok)
}

// Frames keep arriving at their normal rate, but each has waited for longer than any tolerance of expiry.
func TestLastingDelayDoesNotSetMedianTimeBack(t *testing.T) {
	t.Parallel()
	c, simulator := newSimulatedCluster(t, 3, func(*consensus.Options) {})
	c.requireConvergence(testGroup, c.listRunning()...)
	leader, delay := c.waitForLeader(testGroup), time.Millisecond
	simulator.FrameDelays = func(uint32, uint32) []time.Duration { return []time.Duration{delay} }
	for delay < 5*time.Second {
		delay += 20 * time.Millisecond
		simulator.RunFor(100 * time.Millisecond)
		if median, _, ok := c.getReplica(leader).MedianTime(); ok {
			require.InDelta(t, simulator.Now().UnixMilli(), median, 1000, "delay=%s", delay)
		}
	}
	delay = time.Millisecond
	simulator.RunFor(10 * time.Second)
	_, _, ok := c.getReplica(c.waitForLeader(testGroup)).MedianTime()
	require.True(t, ok)
}

func TestNewLeaderServesWithMedianTime(t *testing.T) {
	t.Parallel()
	n := newSlowNetwork(t, 5, 1)
	n.simulator.RunFor(3 * time.Second)
	previous := n.waitForLeader(testGroup)
	n.crash(previous)
	_, _, ok := n.getReplica(n.waitForLeader(testGroup)).MedianTime()
	require.True(t, ok, "a new leader must not wait for a tick before it has samples")
}

func TestMediansEncloseTheRightOneOfTwoClocks(t *testing.T) {
	t.Parallel()
	var wrongNode uint32
	c, simulator := newSimulatedCluster(t, 3, func(options *consensus.Options) {
		runtime, nodeID := options.Runtime, options.NodeID
		options.WallClock = func() time.Time {
			if nodeID == wrongNode {
				return runtime.Now().Add(-time.Hour)
			}
			return runtime.Now()
		}
	})
	c.requireConvergence(testGroup, c.listRunning()...)
	wrongNode = c.waitForLeader(testGroup)
	c.crash(c.listOthers(wrongNode)[0])
	simulator.RunFor(3 * time.Second)
	lower, upper, ok := c.getReplica(wrongNode).MedianTime()
	require.True(t, ok)
	require.InDelta(t, simulator.Now().Add(-time.Hour).UnixMilli(), lower, 10)
	require.InDelta(t, simulator.Now().UnixMilli(), upper, 10)
}

// A withheld append that leaves during the election is answered in the new term, with index 0.
func TestReelectedLeaderServesWithoutSnapshots(t *testing.T) {
	t.Parallel()
	c, simulator := newSimulatedCluster(t, 5, func(options *consensus.Options) { options.RetainedLogBytes = 32 << 10 })
	c.commit(testGroup, 1000)
	c.requireConvergence(testGroup, c.listRunning()...)
	delays := map[string]time.Duration{"snapshot": time.Hour}
	simulator.TaskDelay = func(_ uint32, name string) time.Duration { return delays[name] }
	for phase := time.Duration(0); phase < 100*time.Millisecond; phase += 5 * time.Millisecond {
		simulator.RunFor(5*time.Second - time.Duration(simulator.Now().UnixNano())%time.Second + phase)
		leader := c.waitForLeader(testGroup)
		delays["log"] = 0
		c.commit(testGroup, 1)
		delays["log"] = 10 * time.Millisecond
		c.restart(leader%5 + 1)
		simulator.RunFor(time.Second)
		c.requireConvergence(testGroup, c.listRunning()...)
	}
}
