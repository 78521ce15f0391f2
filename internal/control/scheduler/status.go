package scheduler

import (
	"slices"
	"time"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

// BuildStatus returns the cluster's status, without the Raft groups, the settings and the tenant count.
func (s *Scheduler) BuildStatus(state *root.State, now time.Time) *admin.Status {
	s.observeState(state, now)
	current := s.state.Map
	status := &admin.Status{Epoch: current.Epoch, EpochFloor: current.EpochFloor, Nodes: []admin.Node{}}
	status.FeatureLevel = current.Settings.GetFeatureLevel()
	if err := current.CheckHistory(); err != nil {
		status.Problems = append(status.Problems, err.Error())
	}
	if len(s.unregisteredWriters) > 0 {
		status.Problems = append(status.Problems, unregisteredWriterProblem)
	}
	losses := s.ListLosses(0)
	status.MissingBodyCount, status.PlacementGroups.Unconfirmed = losses.Missing.Count, losses.UnconfirmedGroupCount
	status.PlacementGroups.Unreadable = losses.UnreadableGroupCount
	previousCounts := s.countPlacementGroups(&status.PlacementGroups)
	replicaCounts := map[uint32]int{}
	for _, group := range current.Groups {
		for _, nodeID := range root.ListReplicaNodes(group.ReplicaIds) {
			replicaCounts[nodeID]++
		}
	}
	for _, node := range s.nodes {
		if node.isRemoved() {
			continue
		}
		status.Nodes = append(status.Nodes, admin.Node{
			Name: node.Name, Role: root.GetRoleName(node.Role), Domain: node.Domain, Address: node.Address, State: s.getStateName(node),
			BodyCount: node.storage.GetBodyCount(), BodyBytes: node.storage.GetBodyBytes(), DiskBytes: node.storage.GetDiskBytes(),
			FreeBytes: node.storage.GetFreeBytes(), CapacityBytes: node.CapacityBytes, IsDiskFailed: node.storage.GetIsDiskFailed(),
			IsDraining: node.IsDraining, IsInMaintenance: node.IsInMaintenance, Problems: node.listProblems(),
			Release: node.Release, MaxFeatureLevel: node.MaxFeatureLevel, IsFull: node.isFull(), IsReporting: node.isReporting(),
			PlacementGroupCount: len(node.memberships) + previousCounts[node.Id], ReplicaCount: replicaCounts[node.Id],
			ReportAge: node.reportClock.getAge(now),
		})
		if node.isUp() {
			addRates(status, node)
		}
	}
	s.estimateBacklog(&status.Repair)
	status.UnknownFields = s.listUnknownFields(losses)
	return status
}

func (n *observedNode) isReporting() bool {
	// A registration discards the statistics of a storage node's previous process.
	return n.isUp() && !n.heartbeatAt.IsZero() && (n.storage != nil || !n.isStorage())
}

func (s *Scheduler) listUnknownFields(losses Losses) (fields []string) {
	if !s.hasReportsOfRole(wire.Role_ROLE_STORAGE) {
		fields = append(fields, admin.FieldMissingBodyCount, admin.FieldRepair)
	} else if losses.Missing.Count == 0 && losses.UnconfirmedGroupCount > 0 {
		fields = append(fields, admin.FieldMissingBodyCount)
	}
	if !s.hasReportsOfRole(wire.Role_ROLE_GATEWAY) {
		fields = append(fields, admin.FieldTraffic)
	}
	return fields
}

// hasReportsOfRole reports whether some node of role is up, and each such node has reported.
func (s *Scheduler) hasReportsOfRole(role wire.Role) bool {
	isUp := func(node *observedNode) bool { return node.Role == role && node.isUp() }
	return slices.ContainsFunc(s.nodes, isUp) &&
		!slices.ContainsFunc(s.nodes, func(node *observedNode) bool { return isUp(node) && !node.isReporting() })
}

// countPlacementGroups fills counts, and returns how often each node is a previous member.
func (s *Scheduler) countPlacementGroups(counts *admin.PlacementGroups) map[uint32]int {
	previousCounts := map[uint32]int{}
	counts.Total = len(s.state.Progress)
	for index, group := range s.state.Map.PlacementGroups {
		if s.state.IsDegraded(index) || s.isDamaged(index) || s.lacksRecentPass(index) {
			counts.Degraded++
		}
		if len(group.PreviousMembers) > 0 {
			counts.Moving++
		}
		writableCount := 0
		for _, nodeID := range group.Members {
			if s.nodesByID[nodeID].isWritable() {
				writableCount++
			}
		}
		if !body.Replication.IsDurable(writableCount) {
			counts.Unwritable++
		}
		for _, nodeID := range group.PreviousMembers {
			previousCounts[nodeID]++
		}
	}
	return previousCounts
}

func addRates(status *admin.Status, node *observedNode) {
	repair, traffic := &status.Repair, &status.Traffic
	repair.BodiesPerSecond += node.repairedBodiesPerSecond
	repair.BytesPerSecond += node.repairedBytesPerSecond
	traffic.ReadsPerSecond += node.gateway.GetReadsPerSecond()
	traffic.WritesPerSecond += node.gateway.GetWritesPerSecond()
	traffic.ErrorsPerSecond += node.gateway.GetErrorsPerSecond()
	traffic.ReadP99Seconds = max(traffic.ReadP99Seconds, node.gateway.GetReadP99Seconds())
	traffic.WriteP99Seconds = max(traffic.WriteP99Seconds, node.gateway.GetWriteP99Seconds())
}

func (s *Scheduler) getStateName(node *observedNode) string {
	// A floor of 0 belongs to a group that the node is receiving, not to one that it is recovering.
	isBehind := func(member membership) bool {
		floor := s.state.Progress[member.index].ReconciledFloors[member.slot]
		return floor > 0 && floor < max(node.RegisteredEpoch, node.ReturnedEpoch)
	}
	switch {
	case node.State == wire.NodeState_NODE_STATE_SUSPECT:
		return admin.NodeSuspect
	case node.State == wire.NodeState_NODE_STATE_DEAD:
		return admin.NodeDead
	case node.IsDraining:
		return admin.NodeDraining
	case node.Incarnation == 0 || node.control.GetIsRecovering() || s.hasLaggingVoter(node) || slices.ContainsFunc(node.memberships, isBehind):
		return admin.NodeRecovering
	case !node.wasHeard:
		return admin.NodeUnknown
	}
	return admin.NodeUp
}

// hasLaggingVoter reports whether the leader of some group cannot count on the node.
func (s *Scheduler) hasLaggingVoter(node *observedNode) bool {
	namesNode := func(led *wire.LedGroup) bool { return slices.Contains(led.LaggingNodeIds, node.Id) }
	return node.Role == wire.Role_ROLE_CONTROL && slices.ContainsFunc(s.nodes, func(leader *observedNode) bool {
		return leader.isUp() && slices.ContainsFunc(leader.control.GetLedGroups(), namesNode)
	})
}

// CountLeaderlessGroups counts the Raft groups that no live node has reported leading.
func (s *Scheduler) CountLeaderlessGroups() int {
	isLed := map[uint32]bool{}
	for _, node := range s.nodes {
		for _, led := range node.control.GetLedGroups() {
			if node.isUp() && s.state.Map.Groups[led.GroupId] != nil {
				isLed[led.GroupId] = true
			}
		}
	}
	return len(s.state.Map.Groups) - len(isLed)
}
