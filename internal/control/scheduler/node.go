package scheduler

import (
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

const (
	// From its second return on, a node gets no voluntary move for a time that doubles with each return.
	minFlapPenalty = 10 * time.Second
	maxFlapPenalty = 10 * time.Minute
	// After any return, a node may be the destination of one more concurrent move in each such interval.
	moveRampInterval = time.Second
	// A disk is full below this much free space, or below 2% if that is more.
	minFreeBytes = 64 << 20
)

// observedNode is a node's record in the map and what its heartbeats have shown.
type observedNode struct {
	*wire.Node
	lastHeardAt time.Time
	wasHeard    bool
	heartbeatAt time.Time
	storage     *wire.StorageStats
	gateway     *wire.GatewayStats
	control     *wire.ControlStats
	problems    []string
	storeCounts []*wire.StoreCounts
	exclusion   exclusion
	reportClock reportClock
	// finishedIncarnation is that of a gateway's last final heartbeat.
	finishedIncarnation uint64
	// settledFloor is the highest that a gateway's current incarnation has reported, together with all its gaps.
	settledFloor uint64
	// inventoryPoint is that of the current incarnation's last heartbeat.
	inventoryPoint *wire.HistoryPoint

	statsAt                                         time.Time
	rateBase                                        *wire.StorageStats
	repairedBodiesPerSecond, repairedBytesPerSecond float64

	returnCount          int
	returnedAt, stableAt time.Time

	memberships     []membership
	previousIndexes []int              // of the placement groups of which it is a previous member
	completedFloors map[int]passResult // by placement group index, for the current incarnation
	auditFloor      uint64
	auditedAt       time.Time
	maxFreeBytes    uint64 // since auditedAt
	// These describe the last early collection.
	collectedPutBytes uint64
	collectedAt       time.Time
}

type membership struct{ index, slot int }

func (n *observedNode) isUp() bool { return n.State == wire.NodeState_NODE_STATE_UP }

func (n *observedNode) isRemoved() bool { return n.State == wire.NodeState_NODE_STATE_REMOVED }

func (n *observedNode) isStorage() bool { return n.Role == wire.Role_ROLE_STORAGE && !n.isRemoved() }

// isLost reports whether the node's copies and replicas must be rebuilt elsewhere.
func (n *observedNode) isLost() bool {
	return n.isRemoved() || n.State == wire.NodeState_NODE_STATE_DEAD && !n.IsInMaintenance
}

// isStable reports whether the node may be the destination of a voluntary move.
func (n *observedNode) isStable(now time.Time) bool {
	return n.isUp() && n.wasHeard && !n.IsDraining && !n.IsInMaintenance && !now.Before(n.stableAt)
}

// isWithinMoveRamp reports whether a node that has moveCount incoming moves may get another. Its return is work enough at first.
func (n *observedNode) isWithinMoveRamp(moveCount int, now time.Time) bool {
	return time.Duration(moveCount)*moveRampInterval <= now.Sub(n.returnedAt)
}

// getUsableBytes ignores the space that other programs take on the node's file system.
func (n *observedNode) getUsableBytes() uint64 {
	return n.storage.GetDiskBytes() + n.storage.GetFreeBytes()
}

// getFullThreshold must stay below the tenth of the usable space that compaction keeps free.
func (n *observedNode) getFullThreshold() uint64 {
	return max(min(minFreeBytes, n.CapacityBytes/20), n.getUsableBytes()/50)
}

func (n *observedNode) getFillingThreshold() uint64 {
	return max(min(2*minFreeBytes, n.CapacityBytes/5), n.getUsableBytes()/5)
}

func (n *observedNode) isFull() bool {
	return n.storage != nil && n.storage.FreeBytes < n.getFullThreshold()
}

// isFilling holds well before isFull, so that a node that was just relieved is not filled again.
func (n *observedNode) isFilling() bool {
	return n.storage != nil && n.storage.FreeBytes < n.getFillingThreshold()
}

func (n *observedNode) isWritable() bool { return n.isUp() && !n.isFull() }

func (s *Scheduler) observeRecord(node *observedNode, record *wire.Node, now time.Time) {
	previous := node.Node
	node.Node = record
	hasRestarted := record.Incarnation != previous.Incarnation
	// A registration in this term counts as a heartbeat.
	if hasRestarted || !node.wasHeard && record.RegisteredEpoch > s.startEpoch {
		if record.Role == wire.Role_ROLE_STORAGE {
			s.lastRegistrationAt = now
			if !node.wasHeard {
				s.lastArrivalAt = now
			}
		}
		node.lastHeardAt, node.wasHeard = now, true
		node.storage, node.rateBase, node.control, node.problems = nil, nil, nil, nil
		node.exclusion, node.inventoryPoint, node.reportClock, node.settledFloor = exclusion{}, nil, reportClock{}, 0
		clear(node.completedFloors)
	}
	if node.isUp() && (hasRestarted && previous.Incarnation != 0 || previous.State != record.State) {
		node.countReturn(now)
	}
}

func (n *observedNode) countReturn(now time.Time) {
	if now.Sub(n.returnedAt) > 2*maxFlapPenalty {
		n.returnCount = 0
	}
	if n.returnCount > 0 {
		n.stableAt = now.Add(min(minFlapPenalty<<min(n.returnCount-1, 8), maxFlapPenalty))
	}
	n.returnCount, n.returnedAt = n.returnCount+1, now
}

// HandleHeartbeat records a node's heartbeat and returns its orders.
func (s *Scheduler) HandleHeartbeat(state *root.State, nodeID uint32, request *wire.HeartbeatRequest, now time.Time) *wire.HeartbeatResponse {
	s.observeState(state, now)
	node := s.nodesByID[nodeID]
	s.observeHistory(node, request)
	if node == nil || node.isRemoved() || node.Incarnation != request.Incarnation {
		return &wire.HeartbeatResponse{MustRegister: true}
	}
	// These statistics settle changes of voters, so no other role may send them.
	if request.Control != nil && node.Role != wire.Role_ROLE_CONTROL {
		return &wire.HeartbeatResponse{}
	}
	wasFull := node.isFull()
	s.needsScan = s.needsScan || !node.wasHeard || !node.control.EqualVT(request.Control)
	node.lastHeardAt, node.wasHeard = now, true
	node.heartbeatAt = now
	node.storage, node.gateway, node.control = request.Storage, request.Gateway, request.Control
	node.problems, node.storeCounts, node.inventoryPoint = request.Problems, request.StoreCounts, request.InventoryPoint
	s.needsScan = s.needsScan || wasFull != node.isFull()
	node.measureRepairRate(now)
	s.observeGaps(node, getReportedGaps(node, request), now)
	nonce := node.dateReport(request, now)
	s.observeGatewayProcesses(node, request, now)
	response := &wire.HeartbeatResponse{
		Nonce: nonce, TermId: uint64(s.startedAt.UnixNano()), IsDamageUncommitted: s.lastGapClockMs >= s.gapsCommittedClockMs,
	}
	// An unregistered writer is only in this term's memory until it has registered or ended.
	response.IsDamageUncommitted = response.IsDamageUncommitted || node.isStorage() && len(s.unregisteredWriters) > 0
	if !node.isStorage() || s.state.Map.CheckHistory() != nil {
		return response
	}
	for _, report := range request.Reports {
		s.observeReport(node, report)
	}
	if response.Orders = s.listOrders(node); len(response.Orders) > 0 {
		response.LeaderNodeIds = s.listIndexLeaders()
	}
	return response
}

// listIndexLeaders returns the nodes that report leading an index group. After a handover, they differ from the map's preferred leaders.
func (s *Scheduler) listIndexLeaders() (nodeIDs []uint32) {
	isIndexGroup := func(group *wire.LedGroup) bool { return group.GroupId != clustermap.RootGroupID }
	for _, node := range s.nodes {
		if slices.ContainsFunc(node.control.GetLedGroups(), isIndexGroup) {
			nodeIDs = append(nodeIDs, node.Id)
		}
	}
	return nodeIDs
}

// GetContactTimes returns since when a node of state counts as silent, and its last heartbeat in this term, if any.
func (s *Scheduler) GetContactTimes(state *root.State, nodeID uint32, now time.Time) (silentSince, heartbeatAt time.Time) {
	s.observeState(state, now)
	node := s.nodesByID[nodeID]
	return node.lastHeardAt, node.heartbeatAt
}

func (n *observedNode) measureRepairRate(now time.Time) {
	seconds := now.Sub(n.statsAt).Seconds()
	if n.storage == nil || n.rateBase != nil && seconds < 0.9 {
		return
	}
	if base := n.rateBase; base != nil && n.storage.RepairedBytes >= base.RepairedBytes && n.storage.RepairedBodies >= base.RepairedBodies {
		n.repairedBodiesPerSecond = float64(n.storage.RepairedBodies-base.RepairedBodies) / seconds
		n.repairedBytesPerSecond = float64(n.storage.RepairedBytes-base.RepairedBytes) / seconds
	}
	n.rateBase, n.statsAt = n.storage, now
}
