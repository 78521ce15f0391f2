package scheduler

import (
	"time"

	"github.com/corvane/certkv/internal/control/root"
	"github.com/corvane/certkv/internal/wire"
)

const (
	suspectTimeout = 2500 * time.Millisecond
	// A longer gap between plans means that the leader itself was stalled.
	maxPlanGap = time.Second
	// Replacing a voter costs a snapshot per group, so it is never as quick as the shortest repair delays.
	minControlRepairDelay = 10 * time.Second
	// The repair delay is this many times longer for a domain whose storage nodes are all silent.
	silentDomainFactor = 4

	// A new leader suspects no silent node for up to quietStartTimeout while most storage nodes are
	// silent, and for up to busyStartTimeout while they keep arriving: the cluster is probably starting.
	quietStartTimeout = 15 * time.Second
	busyStartTimeout  = time.Minute
	arrivalPause      = 2 * time.Second

	// From its second return on, a node gets no voluntary move for a time that doubles with each return.
	minFlapPenalty = 10 * time.Second
	maxFlapPenalty = 10 * time.Minute

	// A disk is full below this much free space, or below 2% if that is more.
	minFreeBytes = 64 << 20
)

// observedNode is a node's record in the map and what its heartbeats have shown.
type observedNode struct {
	*wire.Node
	lastHeardAt time.Time
	wasHeard    bool
	storage     *wire.StorageStats
	gateway     *wire.GatewayStats
	control     *wire.ControlStats

	statsAt                                         time.Time
	rateBase                                        *wire.StorageStats
	repairedBodiesPerSecond, repairedBytesPerSecond float64

	returnCount          int
	returnedAt, stableAt time.Time

	memberships     []membership
	completedFloors map[int]passResult // by placement group index, for the current incarnation
	auditFloor      uint64
	auditedAt       time.Time
}

type membership struct{ index, slot int }

func (n *observedNode) isUp() bool      { return n.State == wire.NodeState_NODE_STATE_UP }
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

// getUsableBytes ignores the space that other programs take on the node's file system.
func (n *observedNode) getUsableBytes() uint64 {
	return n.storage.GetDiskBytes() + n.storage.GetFreeBytes()
}

func (n *observedNode) isFull() bool {
	return n.storage != nil && n.storage.FreeBytes < max(min(minFreeBytes, n.CapacityBytes/10), n.getUsableBytes()/50)
}

// isFilling holds well before isFull, so that a node that was just relieved is not filled again.
func (n *observedNode) isFilling() bool {
	return n.storage != nil && n.storage.FreeBytes < max(min(2*minFreeBytes, n.CapacityBytes/5), n.getUsableBytes()/5)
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
		node.storage, node.rateBase, node.control = nil, nil, nil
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
	node.storage, node.gateway, node.control = request.Storage, request.Gateway, request.Control
	s.needsScan = s.needsScan || wasFull != node.isFull()
	node.measureRepairRate(now)
	s.observeDamage(request.DamagedPrefixes, node.isStorage())
	if !node.isStorage() {
		return &wire.HeartbeatResponse{}
	}
	for _, report := range request.Reports {
		s.observeReport(node, report)
	}
	return &wire.HeartbeatResponse{Orders: s.listOrders(node)}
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

func (s *Scheduler) planNodeStates(sinceLastPlan time.Duration, now time.Time) (commands []*root.Command) {
	isStarting, silentDomains := s.isClusterStarting(now), s.findSilentDomains()
	for _, node := range s.nodes {
		if sinceLastPlan > maxPlanGap && node.isUp() {
			node.lastHeardAt = now
		}
		if node.isRemoved() || isStarting && !node.wasHeard && node.Role == wire.Role_ROLE_STORAGE {
			continue
		}
		if state := s.selectState(node, silentDomains[node.Domain], now); state != node.State {
			change := &root.SetNodeState{NodeId: node.Id, Incarnation: node.Incarnation, State: state}
			commands = append(commands, &root.Command{Kind: &root.Command_SetNodeState{SetNodeState: change}})
		}
	}
	return commands
}

func (s *Scheduler) selectState(node *observedNode, isDomainSilent bool, now time.Time) wire.NodeState {
	isRecent := now.Sub(node.lastHeardAt) < suspectTimeout
	switch {
	case node.storage.GetIsDiskFailed():
		return wire.NodeState_NODE_STATE_DEAD
	case isRecent && node.wasHeard:
		return wire.NodeState_NODE_STATE_UP
	case isRecent:
		return node.State
	case node.isUp():
		return wire.NodeState_NODE_STATE_SUSPECT
	}
	delay := time.Duration(s.state.Map.Settings.RepairDelayMs) * time.Millisecond
	if node.Role == wire.Role_ROLE_CONTROL {
		delay = max(delay, minControlRepairDelay)
	}
	if isDomainSilent {
		delay *= silentDomainFactor
	}
	if !node.IsInMaintenance && s.GetClockMs(now)-node.StateChangedMs >= delay.Milliseconds() {
		return wire.NodeState_NODE_STATE_DEAD
	}
	return node.State
}

func (s *Scheduler) isClusterStarting(now time.Time) bool {
	age := now.Sub(s.startedAt)
	if age > busyStartTimeout {
		return false
	}
	heardCount, silentCount := 0, 0
	for _, node := range s.nodes {
		if node.isStorage() && node.wasHeard {
			heardCount++
		} else if node.isStorage() && node.isUp() {
			silentCount++
		}
	}
	return heardCount < silentCount && age < quietStartTimeout || now.Sub(s.lastArrivalAt) < arrivalPause
}

// findSilentDomains returns the domains with several suspect storage nodes and none that is up.
func (s *Scheduler) findSilentDomains() map[string]bool {
	suspectCounts := map[string]int{}
	for _, node := range s.nodes {
		if node.isStorage() && node.State == wire.NodeState_NODE_STATE_SUSPECT {
			suspectCounts[node.Domain]++
		}
	}
	silent := map[string]bool{}
	for domain, count := range suspectCounts {
		silent[domain] = count > 1
	}
	for _, node := range s.nodes {
		if len(silent) > 0 && node.isStorage() && node.isUp() {
			delete(silent, node.Domain)
		}
	}
	return silent
}
