package consensus_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/consensustest"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of TestRandomFaults")
	seedCount = flag.Uint64("seed-count", 4, "number of seeds of TestRandomFaults")
)

const (
	simulatedGroupCount = 2
	simulatedPhaseCount = 40
	maxSimulatedNodeID  = 9
)

// faultSimulation injects random faults into a cluster under load. At most one disk is faulty at a
// time, and its fault lasts until the node has caught up in every group that it belongs to.
type faultSimulation struct {
	*cluster
	simulator *consensustest.Simulator
	random    *rand.Rand

	lossRate    float64
	maxDelay    time.Duration
	blocked     map[[2]uint32]bool
	slowTasks   map[uint32]string
	backups     map[uint32][]*vfs.MemFS
	faultyNode  uint32
	targetNodes []uint32 // the voters that all groups converge to
	trace       uint64   // a digest of everything that the run has sent
}

func newFaultSimulation(t *testing.T, seed uint64) *faultSimulation {
	cryptotest.SetGlobalRandom(t, seed)
	s := &faultSimulation{
		simulator: consensustest.NewSimulator(), random: rand.New(rand.NewPCG(seed, 0)), maxDelay: time.Millisecond,
		backups: map[uint32][]*vfs.MemFS{}, targetNodes: listNodeIDs(3 + 2*int(seed%2)),
	}
	s.simulator.FrameDelays, s.simulator.TaskDelay = s.drawFrameDelays, s.drawTaskDelay
	s.cluster = newCluster(t, s.simulator, len(s.targetNodes), simulatedGroupCount, func(options *consensus.Options) {
		useSmallLimits(options)
		options.FileChunkCount = 12
		options.Runtime = consensustest.ReplayableRuntime{Runtime: options.Runtime}
	})
	s.entryBytes = 100
	return s
}

func (s *faultSimulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit)))
}

func (s *faultSimulation) drawFrameDelays(from, to uint32) (delays []time.Duration) {
	s.trace = s.trace*31 + uint64(s.simulator.Now().UnixNano()) + uint64(from<<8|to)
	if s.blocked[[2]uint32{from, to}] || s.random.Float64() < s.lossRate {
		return nil
	}
	delays = append(delays, s.drawDuration(s.maxDelay))
	if s.random.Float64() < s.lossRate/4 {
		delays = append(delays, s.drawDuration(5*time.Second))
	}
	return delays
}

func (s *faultSimulation) drawTaskDelay(nodeID uint32, name string) time.Duration {
	if s.slowTasks[nodeID] == name {
		return s.drawDuration(1500 * time.Millisecond)
	}
	return s.drawDuration(3 * time.Millisecond)
}

func pick[T any](random *rand.Rand, values []T) T { return values[random.IntN(len(values))] }

func (s *faultSimulation) pickMillis(values ...int) time.Duration {
	return time.Duration(pick(s.random, values)) * time.Millisecond
}

// pickNode prefers the leader, whose faults are the most interesting.
func (s *faultSimulation) pickNode() uint32 {
	if leader := s.findLeader(testGroup); leader != 0 && s.random.IntN(3) == 0 {
		return leader
	}
	return uint32(s.random.IntN(len(s.nodes))) + 1
}

func (s *faultSimulation) heal() {
	s.lossRate, s.maxDelay, s.blocked, s.slowTasks = 0, time.Millisecond, nil, nil
	for _, nodeID := range listNodeIDs(len(s.nodes)) {
		if s.nodes[nodeID].host == nil {
			s.start(nodeID)
		}
	}
}

func (s *faultSimulation) injectFault() {
	nodeID := s.pickNode()
	switch s.random.IntN(14) {
	case 0, 1, 2:
		s.heal()
	case 3:
		s.lossRate, s.maxDelay = s.random.Float64()*0.4, s.pickMillis(2, 30, 250)
	case 4:
		s.partition()
	case 5:
		s.crash(nodeID)
	case 6:
		s.restart(nodeID)
	case 7:
		for _, other := range s.listRunning() {
			s.restart(other)
		}
	case 8:
		s.simulator.Pause(nodeID, s.drawDuration(2*time.Second))
	case 9:
		s.slowTasks = map[uint32]string{nodeID: pick(s.random, []string{"log", "apply", "snapshot", "checkpoint"}), s.pickNode(): "apply"}
	case 10, 11:
		s.damageDisk(nodeID)
	case 12:
		s.replaceVoter()
	case 13:
		if leader := s.findLeader(testGroup); leader != 0 {
			_ = s.getReplica(leader).TransferLeadership(nodeID) // It refuses an unsuitable node.
		}
	}
}

func (s *faultSimulation) partition() {
	s.blocked = map[[2]uint32]bool{}
	sides, isOneWay := s.random.Uint32(), s.random.IntN(3) == 0
	for _, from := range listNodeIDs(maxSimulatedNodeID) {
		for _, to := range listNodeIDs(maxSimulatedNodeID) {
			fromSide, toSide := sides>>from&1, sides>>to&1
			s.blocked[[2]uint32{from, to}] = fromSide < toSide || fromSide > toSide && !isOneWay
		}
	}
}

func (s *faultSimulation) damageDisk(nodeID uint32) {
	if s.faultyNode != 0 && s.faultyNode != nodeID {
		return
	}
	s.faultyNode = nodeID
	s.replaceDisk(nodeID, pick(s.random, append(slices.Clone(s.backups[nodeID]), nil)))
}

func (s *faultSimulation) replaceVoter() {
	if len(s.nodes) == maxSimulatedNodeID || !s.hasTargetVoters() {
		return
	}
	newNode := uint32(len(s.nodes)) + 1
	s.start(newNode)
	s.targetNodes[s.random.IntN(len(s.targetNodes))] = newNode
	slices.Sort(s.targetNodes)
}

// hasTargetVoters also moves every group toward them.
func (s *faultSimulation) hasTargetVoters() bool {
	isDone := true
	for _, groupID := range listNodeIDs(simulatedGroupCount) {
		isGroupDone := false
		if leader := s.findLeader(groupID); leader != 0 && !s.simulator.IsPaused(leader) {
			isGroupDone, _ = s.nodes[leader].host.Replica(groupID).ConvergeVoters(makeVoters(s.targetNodes...))
		}
		isDone = isDone && isGroupDone
	}
	return isDone
}

func (s *faultSimulation) runLoad(duration time.Duration) {
	for deadline := s.simulator.Now().Add(duration); s.simulator.Now().Before(deadline); {
		groupID := uint32(s.random.IntN(simulatedGroupCount)) + 1
		for _, nodeID := range s.listRunning() {
			if s.simulator.IsPaused(nodeID) {
				continue
			}
			s.propose(nodeID, groupID)
			if s.random.IntN(3) == 0 {
				s.read(nodeID, groupID)
			}
		}
		isConverged := s.hasTargetVoters()
		if node := s.nodes[s.faultyNode]; node != nil && node.host != nil && len(node.host.AppendTerms(nil)) == simulatedGroupCount ||
			isConverged && !slices.Contains(s.targetNodes, s.faultyNode) && s.haveAllTargetsCaughtUp() {
			s.retireFaultyNode()
		}
		s.simulator.RunFor(s.drawDuration(60 * time.Millisecond))
	}
}

func (s *faultSimulation) haveAllTargetsCaughtUp() bool {
	return !slices.ContainsFunc(s.targetNodes, func(nodeID uint32) bool {
		host := s.nodes[nodeID].host
		return host == nil || len(host.AppendTerms(nil)) < simulatedGroupCount
	})
}

// retireFaultyNode ends the current disk fault. A node that was replaced never catches up, so its
// fault ends with the removal of its replicas.
func (s *faultSimulation) retireFaultyNode() {
	if s.faultyNode != 0 && !slices.Contains(s.targetNodes, s.faultyNode) && s.hasTargetVoters() {
		s.backups[s.faultyNode] = nil
		s.replaceDisk(s.faultyNode, nil)
	}
	s.faultyNode = 0
}

func (s *faultSimulation) run() {
	for range simulatedPhaseCount {
		if nodeID := s.pickNode(); s.random.IntN(3) == 0 {
			s.backups[nodeID] = append(s.backups[nodeID], s.copyDisk(nodeID))
		}
		s.injectFault()
		s.runLoad(s.pickMillis(5, 50, 400, 1200, 2000))
		s.requireSafety()
	}
	s.heal()
	s.simulator.RunFor(2 * time.Second) // Pauses end.
	s.waitUntil("all groups have the target voters", s.hasTargetVoters)
	for _, groupID := range listNodeIDs(simulatedGroupCount) {
		s.requireConvergence(groupID, s.targetNodes...)
	}
}

// TestRandomFaults runs longer with: go test -run TestRandomFaults -first-seed 1000 -seed-count 5000
func TestRandomFaults(t *testing.T) {
	entryCount := uint64(0)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			s := newFaultSimulation(t, seed)
			s.run()
			entryCount += s.histories[testGroup].getCount()
		})
	}
	t.Logf("the first group committed %d entries in total", entryCount)
}

func TestSeedReplays(t *testing.T) {
	var traces []uint64
	for range 2 {
		t.Run("run", func(t *testing.T) {
			s := newFaultSimulation(t, 7)
			s.run()
			traces = append(traces, s.trace)
		})
	}
	require.Equal(t, traces[0], traces[1])
}
