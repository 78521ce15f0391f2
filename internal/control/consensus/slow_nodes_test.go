package consensus_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/consensustest"
)

// unevenCluster is a simulated group under a light load, in which isAffected selects the nodes with a slowdown.
type unevenCluster struct {
	*cluster
	simulator  *consensustest.Simulator
	random     *rand.Rand
	isAffected func(nodeID uint32) bool
	leader     uint32  // at the start
	usedCores  float64 // of each process's simulatedCoreCount
}

type meteredRuntime struct {
	consensus.Runtime
	cluster *unevenCluster
	cpuTime time.Duration
	readAt  time.Time
}

const simulatedCoreCount = 3

func (r *meteredRuntime) ReadCPUTime() (cpuTime time.Duration, coreCount int) {
	r.cpuTime, r.readAt = r.cpuTime+time.Duration(r.cluster.usedCores*float64(min(r.Now().Sub(r.readAt), time.Hour))), r.Now()
	return r.cpuTime, simulatedCoreCount
}

func newUnevenCluster(t *testing.T, voterCount int) *unevenCluster {
	cryptotest.SetGlobalRandom(t, 1)
	c := &unevenCluster{simulator: consensustest.NewSimulator(), random: rand.New(rand.NewPCG(1, 1))}
	c.cluster = newCluster(t, c.simulator, voterCount, 1, func(options *consensus.Options) {
		options.Runtime = &meteredRuntime{Runtime: options.Runtime, cluster: c}
	})
	c.runLoad(3*time.Second, nil)
	c.leader = c.waitForLeader(testGroup)
	c.isAffected = func(nodeID uint32) bool { return nodeID == c.leader }
	return c
}

// runLoad reports whether isDone, which may be nil, became true within duration.
func (c *unevenCluster) runLoad(duration time.Duration, isDone func() bool) bool {
	const interval = 50 * time.Millisecond
	for range duration / interval {
		if leader := c.findLeader(testGroup); leader != 0 {
			c.simulator.After(leader, 0, func() { c.propose(leader, testGroup) })
		}
		if c.simulator.RunFor(interval); isDone != nil && isDone() {
			return true
		}
	}
	return false
}

// countLeaderChanges runs the load for duration, and offers the leadership to c.leader after 2 s, as a supervisor does.
func (c *unevenCluster) countLeaderChanges(duration time.Duration) (count int) {
	previous, electedAt := c.waitForLeader(testGroup), c.simulator.Now()
	c.runLoad(duration, func() bool {
		switch leader := c.findLeader(testGroup); {
		case leader == 0:
		case leader != previous:
			previous, electedAt, count = leader, c.simulator.Now(), count+1
		case c.simulator.Now().Sub(electedAt) >= 2*time.Second:
			_ = c.getReplica(leader).TransferLeadership(c.leader) // It refuses a slow node.
		}
		return false
	})
	return count
}

func (c *unevenCluster) listSlowNodes() (nodeIDs []uint32) {
	for _, nodeID := range c.listRunning() {
		if c.nodes[nodeID].host.GetSlownessCause() != "" {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	return nodeIDs
}

type slowdown func(*unevenCluster)

func stopPeriodically(stopped, period time.Duration) slowdown {
	return func(c *unevenCluster) {
		for _, nodeID := range c.listRunning() {
			var stop func()
			stop = func() {
				if c.isAffected(nodeID) {
					c.simulator.Pause(nodeID, stopped)
				}
				c.simulator.After(0, period, stop)
			}
			c.simulator.After(0, time.Duration(c.random.Int64N(int64(period))), stop)
		}
	}
}

func delaySyncs(delay time.Duration) slowdown {
	return func(c *unevenCluster) {
		c.simulator.TaskDelay = func(nodeID uint32, name string) time.Duration {
			if name == "log" && c.isAffected(nodeID) {
				return delay
			}
			return 0
		}
	}
}

func delayFrames(drawDelay func(*rand.Rand) time.Duration) slowdown {
	return func(c *unevenCluster) {
		c.simulator.FrameDelays = func(from, to uint32) []time.Duration {
			if c.isAffected(from) || c.isAffected(to) {
				return []time.Duration{drawDelay(c.random)}
			}
			return []time.Duration{time.Millisecond}
		}
	}
}

// losePackets delays a share of the frames by TCP's retransmission timeout.
func losePackets(share float64) slowdown {
	return delayFrames(func(random *rand.Rand) time.Duration {
		if random.Float64() < share {
			return 200 * time.Millisecond
		}
		return time.Millisecond
	})
}

func addDistance(delay time.Duration) slowdown {
	return delayFrames(func(random *rand.Rand) time.Duration { return delay + time.Duration(random.Int64N(int64(delay/4))) })
}

// queueBehindRequests delays the frames of a node that uses under half of its cores.
func queueBehindRequests(maxDelay time.Duration) slowdown {
	return func(c *unevenCluster) {
		c.usedCores = 1.3
		delayFrames(func(random *rand.Rand) time.Duration {
			return time.Duration(float64(maxDelay) * math.Pow(random.Float64(), 3))
		})(c)
	}
}

// holdProbes is a Simulator.TaskDelay for tests that count the frames of Raft.
func holdProbes(_ uint32, name string) time.Duration {
	if name == "probe" {
		return time.Hour
	}
	return 0
}

var slowdowns = map[string]slowdown{
	"cpu_80_of_100ms":  stopPeriodically(80*time.Millisecond, 100*time.Millisecond),
	"cpu_130_of_230ms": stopPeriodically(130*time.Millisecond, 230*time.Millisecond),
	"sync_40ms":        delaySyncs(40 * time.Millisecond),
	"sync_300ms":       delaySyncs(300 * time.Millisecond),
	"loss_15_percent":  losePackets(0.15),
}

func runWithEachSlowdown(t *testing.T, slowdowns map[string]slowdown, test func(*testing.T, *unevenCluster)) {
	for name, slowDown := range slowdowns {
		for _, voterCount := range []int{3, 5} {
			t.Run(fmt.Sprintf("%s/voters=%d", name, voterCount), func(t *testing.T) {
				c := newUnevenCluster(t, voterCount)
				slowDown(c)
				test(t, c)
			})
		}
	}
}

func TestSlowLeaderHandsOverUntilItHasRecovered(t *testing.T) {
	runWithEachSlowdown(t, slowdowns, func(t *testing.T, c *unevenCluster) {
		start := c.simulator.Now()
		require.True(t, c.runLoad(5*time.Second, func() bool { leader := c.findLeader(testGroup); return leader != 0 && leader != c.leader }))
		t.Logf("handover after %s", c.simulator.Now().Sub(start))
		require.Equal(t, []uint32{c.leader}, c.listSlowNodes())
		require.Zero(t, c.countLeaderChanges(35*time.Second))

		c.isAffected = func(uint32) bool { return false }
		require.Zero(t, c.countLeaderChanges(10*time.Second))
		require.Empty(t, c.listSlowNodes())
		require.Equal(t, 1, c.countLeaderChanges(30*time.Second))
	})
}

func TestLoadedLeaderHandsOverForAnExternalCause(t *testing.T) {
	runWithEachSlowdown(t, slowdowns, func(t *testing.T, c *unevenCluster) {
		c.usedCores = 1.3
		start := c.simulator.Now()
		require.True(t, c.runLoad(5*time.Second, func() bool { leader := c.findLeader(testGroup); return leader != 0 && leader != c.leader }))
		t.Logf("handover after %s", c.simulator.Now().Sub(start))
	})
}

func TestCommonSlownessCausesNoHandover(t *testing.T) {
	runWithEachSlowdown(t, slowdowns, func(t *testing.T, c *unevenCluster) {
		c.isAffected = func(uint32) bool { return true }
		require.False(t, c.runLoad(30*time.Second, func() bool { return len(c.listSlowNodes()) > 0 }))
	})
}

func TestLeaderIsNotSlowForAnotherCause(t *testing.T) {
	onFollower := func(slowDown slowdown) slowdown {
		return func(c *unevenCluster) {
			follower := c.listOthers(c.leader)[0]
			c.isAffected = func(nodeID uint32) bool { return nodeID == follower }
			slowDown(c)
		}
	}
	causes := map[string]slowdown{
		"distant_leader":   addDistance(75 * time.Millisecond),
		"distant_follower": onFollower(addDistance(75 * time.Millisecond)),
		"rare_stalls":      stopPeriodically(300*time.Millisecond, 5*time.Second),
		"saturated_cores": func(c *unevenCluster) {
			c.usedCores = simulatedCoreCount
			slowdowns["cpu_80_of_100ms"](c)
		},
		"short_request_queue": queueBehindRequests(40 * time.Millisecond),
		"long_request_queue":  queueBehindRequests(120 * time.Millisecond),
		"pause_with_backlog": func(c *unevenCluster) {
			for _, nodeID := range c.listRunning() {
				c.simulator.Pause(nodeID, 20*time.Second)
			}
			c.simulator.RunFor(20 * time.Second)
			losePackets(0.4)(c)
			c.simulator.After(0, 1500*time.Millisecond, func() { c.isAffected = func(uint32) bool { return false } })
		},
		"one_lossy_link": func(c *unevenCluster) {
			losePackets(0.3)(c)
			follower, drawDelays := c.listOthers(c.leader)[0], c.simulator.FrameDelays
			c.simulator.FrameDelays = func(from, to uint32) []time.Duration {
				if from != follower && to != follower {
					return []time.Duration{time.Millisecond}
				}
				return drawDelays(from, to)
			}
		},
		"earlier_feature_level": func(c *unevenCluster) {
			c.featureLevel = release.FeatureLevel2
			for _, nodeID := range c.listRunning() {
				c.replaceDisk(nodeID, nil)
				c.requireConvergence(testGroup, nodeID)
			}
			c.leader = c.waitForLeader(testGroup)
			slowdowns["sync_300ms"](c)
		},
	}
	runWithEachSlowdown(t, causes, func(t *testing.T, c *unevenCluster) {
		require.False(t, c.runLoad(30*time.Second, func() bool { return len(c.listSlowNodes()) > 0 || c.findLeader(testGroup) != c.leader }))
	})
}

func TestProbesOfAHealthyGroupAreRare(t *testing.T) {
	c := newUnevenCluster(t, 5)
	const secondCount, maxFramesPerNodeAndSecond = 20, 20
	frameCount := 0
	c.simulator.FrameDelays = func(from, to uint32) []time.Duration {
		if from != c.leader && to != c.leader { // Followers exchange nothing else.
			frameCount++
		}
		return []time.Duration{time.Millisecond}
	}
	c.runLoad(secondCount*time.Second, nil)
	require.Positive(t, frameCount)
	require.LessOrEqual(t, frameCount, secondCount*maxFramesPerNodeAndSecond*3) // 12 of the 20 ordered pairs
}

func TestSlowFollowerIsTheLastSuccessor(t *testing.T) {
	runWithEachSlowdown(t, slowdowns, func(t *testing.T, c *unevenCluster) {
		follower := consensus.GetReplicaNodeID(c.getReplica(c.leader).ListSuccessors()[0])
		c.isAffected = func(nodeID uint32) bool { return nodeID == follower }
		require.Zero(t, c.countLeaderChanges(10*time.Second))
		require.Equal(t, []uint32{follower}, c.listSlowNodes())
		require.NotEqual(t, makeVoters(follower), c.getReplica(c.leader).ListSuccessors()[:1])
		c.crash(c.leader)
		require.NotEqual(t, follower, c.waitForLeader(testGroup))
	})
}

// Each node is slow exactly while it leads, so no handover helps.
func TestSlownessThatFollowsTheLeaderCausesFewHandovers(t *testing.T) {
	c := newUnevenCluster(t, 5)
	c.isAffected = func(nodeID uint32) bool { return nodeID == c.findLeader(testGroup) }
	slowdowns["cpu_80_of_100ms"](c)
	require.LessOrEqual(t, c.countLeaderChanges(30*time.Second), 2)
	require.LessOrEqual(t, c.countLeaderChanges(2*time.Minute), 8)
}

func TestSlowLeaderDoesNotHandOverToAnUnreadableStore(t *testing.T) {
	c := newUnevenCluster(t, 3)
	for _, nodeID := range c.listRunning() { // Without an intact store, none is replaced.
		flipBit(t, c.nodes[nodeID].disk, c.compactStore(nodeID), 10)
	}
	c.runScrub()
	delaySyncs(40 * time.Millisecond)(c)
	require.Zero(t, c.countLeaderChanges(10*time.Second))
	require.Equal(t, []uint32{c.leader}, c.listSlowNodes())
	require.True(t, c.getReplica(c.listOthers(c.leader)[0]).GetDamage().IsUnreadable)
}
