// Package scheduler decides what the root group changes: node states, placement, voters and epochs,
// and which placement groups each storage node reconciles.
//
// It performs no I/O and reads no clock. Its output depends only on the replicated state, the
// heartbeats and the times that it is given, so a seeded simulation can drive it. Every command
// follows from the current state, so one that fails to commit is planned again.
package scheduler

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

const (
	// TickInterval is the expected time between calls of Plan.
	TickInterval = 200 * time.Millisecond
	// Without new input, the placement groups are scanned only this often.
	idleScanInterval = 5 * time.Second
	epochInterval    = 10 * time.Second
	// fenceDelay lets the puts of earlier epochs commit before a fence refuses them.
	fenceDelay = time.Second
)

// Scheduler holds what the root leader knows beyond the replicated state. It lasts for one term, and
// is not safe for concurrent use.
type Scheduler struct {
	state        *root.State
	startedAt    time.Time
	startClockMs int64
	startEpoch   uint64
	lastPlanAt   time.Time
	lastScanAt   time.Time
	needsScan    bool
	scanCount    uint64

	// nodes has every node of state.Map, ordered by id.
	nodes              []*observedNode
	nodesByID          map[uint32]*observedNode
	lastRegistrationAt time.Time
	lastArrivalAt      time.Time // the last registration of a node that had been silent in this term

	fences         []pendingFence
	lastFenceEpoch uint64
	lastFenceAt    time.Time
	// requestedFenceEpoch is the highest floor that a removal waits for.
	requestedFenceEpoch uint64

	// audits is indexed like the placement groups.
	audits       []audit
	auditCursor  float64
	missingBytes int
	// The gaps that were observed before gapsCommittedClockMs are in the replicated state.
	lastGapClockMs, gapsCommittedClockMs int64
	unregisteredWriters                  map[uint64]unregisteredWriter // by incarnation
	// passFloor is the floor of the last requested pass over all placement groups.
	passFloor, completedPassFloor uint64

	voterChanges map[uint32]time.Time // when each unsettled group was first seen
	history      historyReports
}

type pendingFence struct {
	epoch uint64
	dueAt time.Time
}

// New returns the scheduler of a leader that was elected at now, with state.
func New(state *root.State, now time.Time) *Scheduler {
	s := &Scheduler{
		state: root.NewState(), startedAt: now, startClockMs: state.Header.ClockMs, startEpoch: state.Map.Epoch,
		lastPlanAt: now, lastRegistrationAt: now, lastFenceAt: now,
		nodesByID: map[uint32]*observedNode{}, voterChanges: map[uint32]time.Time{}, unregisteredWriters: map[uint64]unregisteredWriter{},
		history: historyReports{map[uint32]bool{}, map[uint32]*root.Command{}},
	}
	// The wall clock only selects the phase, so that frequent elections do not audit the same groups.
	interval := getReconcileInterval(state.Map)
	s.auditCursor = float64(time.Duration(now.UnixNano())%interval) / float64(interval)
	s.observeState(state, now)
	return s
}

// GetClockMs returns the root group's clock. Unlike the other methods, it is safe for concurrent use.
func (s *Scheduler) GetClockMs(now time.Time) int64 {
	return s.startClockMs + now.Sub(s.startedAt).Milliseconds()
}

// Plan returns the commands that are due. The caller proposes them as one entry, and waits for the
// result before it plans again.
func (s *Scheduler) Plan(state *root.State, now time.Time) []*root.Command {
	s.observeState(state, now)
	elapsed := now.Sub(s.lastPlanAt)
	s.lastPlanAt = now
	s.scheduleAudits(elapsed, now)
	commands := slices.Concat(s.planGaps(), s.planGateways(), s.planNodeStates(elapsed, now), s.planHistory())
	if s.state.Map.CheckHistory() != nil {
		return commands
	}
	// Placement waits for the new node states, unless they keep changing.
	sinceScan := now.Sub(s.lastScanAt)
	mayScan := len(commands) == 0 || sinceScan >= 2*TickInterval
	if s.needsScan && mayScan || sinceScan >= idleScanInterval {
		commands = append(commands, s.scan(now)...)
	}
	if s.lastFenceEpoch < s.requestedFenceEpoch || now.Sub(s.lastFenceAt) >= min(epochInterval, max(getReconcileInterval(state.Map), 2*fenceDelay)) {
		commands = append(commands, &root.Command{Kind: &root.Command_AdvanceEpoch{AdvanceEpoch: &wire.Empty{}}})
	}
	return commands
}

func (s *Scheduler) scan(now time.Time) []*root.Command {
	s.lastScanAt, s.needsScan = now, false
	s.scanCount++
	commands := s.planGroups(now)
	if len(s.state.Progress) == 0 {
		return append(commands, s.planFirstPlacement(now)...)
	}
	placement := s.planPlacement(now)
	if len(placement) == 0 {
		s.checkPass()
	}
	commands = slices.Concat(commands, s.planDamage(now), s.planReports(), placement)
	s.needsScan = s.needsScan || len(commands) > 0
	return commands
}

// GetDueFence returns the floor that every index group must now commit, or 0.
func (s *Scheduler) GetDueFence(state *root.State, now time.Time) (floor uint64) {
	s.observeState(state, now)
	for len(s.fences) > 1 && !now.Before(s.fences[1].dueAt) {
		s.fences = s.fences[1:]
	}
	if len(s.fences) == 0 || s.fences[0].epoch <= s.state.Map.EpochFloor || now.Before(s.fences[0].dueAt) || s.state.Map.CheckHistory() != nil {
		return 0
	}
	return s.fences[0].epoch
}

// observeState brings the indexes up to date. Concurrent callers may pass their states out of order.
func (s *Scheduler) observeState(state *root.State, now time.Time) {
	previous := s.state
	if state == previous || state.Map.Epoch < previous.Map.Epoch {
		return
	}
	s.state = state
	if state.Map == previous.Map {
		return
	}
	s.needsScan = true
	s.indexNodes(now)
	if len(state.Progress) != len(previous.Progress) {
		s.resizeAudits()
	}
	if !slices.Equal(state.Map.PlacementGroups, previous.Map.PlacementGroups) {
		s.indexMemberships()
	}
	if epoch := state.Header.FenceEpoch; epoch > s.lastFenceEpoch {
		s.lastFenceEpoch, s.lastFenceAt = epoch, now
		if state.Map.EpochFloor == 0 {
			s.fences = []pendingFence{{epoch, now}}
		} else {
			s.fences = append(s.fences, pendingFence{epoch, now.Add(fenceDelay)})
		}
	}
}

func (s *Scheduler) indexNodes(now time.Time) {
	for nodeID, record := range s.state.Map.Nodes {
		node := s.nodesByID[nodeID]
		if node == nil {
			node = &observedNode{Node: record, lastHeardAt: now, completedFloors: map[int]passResult{}}
			s.nodesByID[nodeID] = node
		}
		s.observeRecord(node, record, now)
	}
	if len(s.nodes) != len(s.nodesByID) {
		s.nodes = slices.SortedFunc(maps.Values(s.nodesByID), func(a, b *observedNode) int { return cmp.Compare(a.Id, b.Id) })
	}
}

func (s *Scheduler) indexMemberships() {
	for _, node := range s.nodes {
		node.memberships, node.previousIndexes = node.memberships[:0], node.previousIndexes[:0]
	}
	for index, group := range s.state.Map.PlacementGroups {
		for slot, nodeID := range group.Members {
			node := s.nodesByID[nodeID]
			node.memberships = append(node.memberships, membership{index, slot})
		}
		for _, nodeID := range group.PreviousMembers {
			node := s.nodesByID[nodeID]
			node.previousIndexes = append(node.previousIndexes, index)
		}
	}
}

func getReconcileInterval(current *clustermap.Map) time.Duration {
	return time.Duration(max(current.Settings.GetReconcileIntervalMs(), 1)) * time.Millisecond
}
