package scheduler

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/root"
)

const (
	testRepairDelay = 30 * time.Second
	testCapacity    = 1 << 40
	// Storage node ids start here, above those of the control nodes.
	firstStorageID = 101
)

// simulation drives the scheduler and the root state in virtual time. Its nodes finish every order as
// soon as the floor permits.
type simulation struct {
	t         testing.TB
	state     *root.State
	scheduler *Scheduler
	now       time.Time
	tickCount int
	nodes     []*simulatedNode

	areFencesBlocked bool
	logBytes         int
	movedCopyCount   int
	passCounts       map[uint32]int // by prefix
	recentFloors     []uint64       // of each recent pass
}

type simulatedNode struct {
	record   *wire.Node
	isSilent bool
	// isStalled nodes send heartbeats, but finish no order and no change of voters.
	isStalled      bool
	missingCount   uint32
	stats          *wire.StorageStats
	orders         []*wire.ReconcileOrder
	damagedPrefix  []uint32
	damagedNodeIDs []uint32
	nonce          uint64
	// getSettledFloor, unless nil, fills a gateway's heartbeats.
	getSettledFloor func() uint64
	storeCounts     []*wire.StoreCounts

	refusedReplicaIDs map[uint32]uint64
}

type clusterShape struct {
	domainCount, controlCount, storageCount, placementGroupCount int
}

var defaultShape = clusterShape{domainCount: 6, controlCount: 6, storageCount: 60, placementGroupCount: 1024}

func getDomainName(index int) string { return fmt.Sprintf("domain-%d", index) }

// newUnplacedSimulation returns a cluster whose storage nodes have not registered.
func newUnplacedSimulation(t testing.TB, shape clusterShape) *simulation {
	s := &simulation{t: t, state: root.NewState(), now: time.Unix(1_800_000_000, 0), passCounts: map[uint32]int{}}
	first := &wire.MapDelta{Epoch: 1, Settings: &wire.Settings{
		RepairDelayMs: uint64(testRepairDelay.Milliseconds()), ReconcileIntervalMs: uint64((1000 * time.Hour).Milliseconds()),
	}}
	for index := range shape.controlCount {
		id := uint32(index + 1)
		record := &wire.Node{Id: id, Name: fmt.Sprint("control-", id), Role: wire.Role_ROLE_CONTROL, Domain: getDomainName(index % shape.domainCount), Incarnation: 1}
		record.MaxFeatureLevel = release.MaxFeatureLevel
		first.Nodes, s.nodes = append(first.Nodes, record), append(s.nodes, &simulatedNode{record: record.CloneVT()})
	}
	for index := range shape.controlCount + 1 {
		current, err := s.state.Map.Apply(first)
		require.NoError(t, err)
		nodeIDs := SelectVoters(current)
		group := &wire.Group{Id: uint32(index + 2), ChangedEpoch: 1, PreferredLeader: nodeIDs[0]}
		if index == shape.controlCount {
			nodeIDs, group = SelectRootVoters(current), &wire.Group{Id: 1, ChangedEpoch: 1}
		}
		for _, nodeID := range slices.Sorted(slices.Values(nodeIDs)) {
			group.Voters = append(group.Voters, consensus.MakeReplicaID(1, nodeID))
		}
		group.ReplicaIds, first.Groups = group.Voters, append(first.Groups, group)
	}
	s.state, _ = s.state.Apply(&root.Entry{Commands: []*root.Command{{Kind: &root.Command_Initialize{Initialize: &root.Initialize{
		Map: first, AdminToken: &wire.Token{Hash: make([]byte, 32)}, PlacementGroupCount: uint32(shape.placementGroupCount), StorageNodeCount: uint32(shape.storageCount),
	}}}}})
	s.electLeader()
	return s
}

func newSimulation(t testing.TB, shape clusterShape) *simulation {
	s := newUnplacedSimulation(t, shape)
	for index := range shape.storageCount {
		s.addStorage(index%shape.domainCount, testCapacity)
	}
	s.settle()
	return s
}

func (s *simulation) electLeader() { s.scheduler = New(s.state, s.now) }

func (s *simulation) apply(commands ...*root.Command) {
	entry, previous := &root.Entry{ClockMs: s.scheduler.GetClockMs(s.now), Commands: commands}, s.state.Map
	entry.FeatureLevel = previous.GetEntryFeatureLevel()
	var results []error
	s.state, results = s.state.Apply(entry)
	s.logBytes += entry.SizeVT()
	for _, err := range results {
		require.NoError(s.t, err)
	}
	for index, group := range previous.PlacementGroups {
		if len(previous.PlacementGroups) == len(s.state.Progress) && group != s.state.Map.PlacementGroups[index] {
			s.movedCopyCount += len(excludeNodes(s.state.Map.PlacementGroups[index].Members, group.Members))
		}
	}
}

func (s *simulation) addNode(record *wire.Node) *simulatedNode {
	record.Name, record.MaxFeatureLevel = fmt.Sprint("node-", record.Id), release.MaxFeatureLevel
	node := &simulatedNode{record: record}
	s.nodes = append(s.nodes, node)
	s.restart(node)
	return node
}

func (s *simulation) addStorage(domain int, capacity uint64) *simulatedNode {
	node := s.addNode(&wire.Node{Id: uint32(firstStorageID + len(s.listStorage())), Role: wire.Role_ROLE_STORAGE, Domain: getDomainName(domain), CapacityBytes: capacity})
	node.stats = &wire.StorageStats{FreeBytes: capacity}
	return node
}

func (s *simulation) listStorage() []*simulatedNode {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(node *simulatedNode) bool { return node.record.Role != wire.Role_ROLE_STORAGE })
}

func (s *simulation) getNode(nodeID uint32) *simulatedNode {
	return s.nodes[slices.IndexFunc(s.nodes, func(node *simulatedNode) bool { return node.record.Id == nodeID })]
}

func (s *simulation) getState(node *simulatedNode) wire.NodeState {
	return s.state.Map.Nodes[node.record.Id].State
}

func (s *simulation) restart(node *simulatedNode) {
	node.record.Incarnation++
	node.isSilent, node.orders = false, nil
	s.apply(s.scheduler.PlanRegistration(s.state, node.record.CloneVT(), s.now)...)
}

func (s *simulation) updateNode(node *simulatedNode, update *root.UpdateNodes) {
	update.NodeIds = []uint32{node.record.Id}
	s.apply(&root.Command{Kind: &root.Command_UpdateNodes{UpdateNodes: update}})
}

func (s *simulation) sendHeartbeat(node *simulatedNode) {
	request := &wire.HeartbeatRequest{Incarnation: node.record.Incarnation, Storage: node.stats.CloneVT(), DamagedPrefixes: node.damagedPrefix}
	request.StoreCounts, request.DamagedNodeIds, request.Nonce = node.storeCounts, node.damagedNodeIDs, node.nonce
	if node.getSettledFloor != nil {
		request.SettledFloor = node.getSettledFloor()
	}
	for _, order := range node.orders {
		if floor := s.state.Map.EpochFloor; order.MinEpochFloor <= floor && !node.isStalled {
			if order.RecentFloor != 0 {
				request.Reports = append(request.Reports, &wire.ReconcileReport{Prefix: order.Prefix, EpochFloor: floor, IsComplete: true, RecentFloor: order.RecentFloor})
				s.recentFloors = append(s.recentFloors, order.RecentFloor)
				continue
			}
			request.Reports = append(request.Reports, &wire.ReconcileReport{
				Prefix: order.Prefix, EpochFloor: floor, IsComplete: true, MissingCount: node.missingCount, MissingStorageIds: make([]byte, 32*node.missingCount),
			})
			s.passCounts[order.Prefix]++
		}
	}
	if node.record.Role == wire.Role_ROLE_CONTROL {
		request.Control = &wire.ControlStats{RefusedReplicaIds: node.refusedReplicaIDs}
		for groupID := range uint32(len(s.state.Map.Groups)) {
			if group := s.state.Map.Groups[groupID+1]; s.findLeader(group) == node && !node.isStalled {
				request.Control.LedGroups = append(request.Control.LedGroups, &wire.LedGroup{GroupId: group.Id, ConvergedEpoch: group.ChangedEpoch})
			}
		}
	}
	response := s.scheduler.HandleHeartbeat(s.state, node.record.Id, request, s.now)
	node.orders, node.nonce, node.damagedPrefix, node.damagedNodeIDs = response.Orders, response.Nonce, nil, nil
}

func (s *simulation) findLeader(group *wire.Group) *simulatedNode {
	for _, nodeID := range root.ListReplicaNodes(group.Voters) {
		if node := s.getNode(nodeID); !node.isSilent {
			return node
		}
	}
	return nil
}

func (s *simulation) tick() {
	s.now, s.tickCount = s.now.Add(TickInterval), s.tickCount+1
	for index, node := range s.nodes {
		if !node.isSilent && (index+s.tickCount)%int(time.Second/TickInterval) == 0 {
			s.sendHeartbeat(node)
		}
	}
	if commands := s.scheduler.Plan(s.state, s.now); len(commands) > 0 {
		s.apply(commands...)
	}
	if floor := s.scheduler.GetDueFence(s.state, s.now); floor != 0 && !s.areFencesBlocked {
		s.apply(&root.Command{Kind: &root.Command_PublishFloor{PublishFloor: &root.PublishFloor{EpochFloor: floor, GroupIds: s.state.Map.ListIndexGroups()}}})
	}
}

func (s *simulation) runFor(duration time.Duration) {
	for range duration / TickInterval {
		s.tick()
	}
}

// runUntil returns the virtual time that passed.
func (s *simulation) runUntil(timeout time.Duration, condition func() bool) time.Duration {
	s.t.Helper()
	start := s.now
	for !condition() {
		require.Less(s.t, s.now.Sub(start), timeout, "placement groups: %+v", s.getStatus().PlacementGroups)
		s.tick()
	}
	return s.now.Sub(start)
}

// settle runs until nothing has been degraded or changing for several seconds.
func (s *simulation) settle() {
	s.t.Helper()
	quietSince := s.now
	s.runUntil(30*time.Minute, func() bool {
		counts := s.getStatus().PlacementGroups
		if counts.Total == 0 || counts.Degraded+counts.Moving > 0 || len(s.scheduler.voterChanges) > 0 {
			quietSince = s.now
		}
		return s.now.Sub(quietSince) > idleScanInterval+time.Second
	})
}

func (s *simulation) getStatus() *admin.Status { return s.scheduler.BuildStatus(s.state, s.now) }

// listGroups returns the indexes of the placement groups of which node is a member.
func (s *simulation) listGroups(node *simulatedNode) (indexes []int) {
	for index, group := range s.state.Map.PlacementGroups {
		if slices.Contains(group.Members, node.record.Id) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// requireBalanced checks that nodes hold all copies, each within 10% of its share by capacity.
func (s *simulation) requireBalanced(nodes []*simulatedNode) {
	s.t.Helper()
	capacity, copyCount := 0.0, 0
	for _, node := range nodes {
		capacity += float64(node.record.CapacityBytes)
	}
	for _, node := range nodes {
		expected, load := 3*float64(len(s.state.Progress))*float64(node.record.CapacityBytes)/capacity, len(s.listGroups(node))
		require.LessOrEqual(s.t, math.Abs(float64(load)-expected), expected/10, "node %d has %d groups, expected %.1f", node.record.Id, load, expected)
		copyCount += load
	}
	require.Equal(s.t, 3*len(s.state.Progress), copyCount)
}
