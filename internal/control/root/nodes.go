package root

import (
	"cmp"
	"maps"
	"slices"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/fileutil"
)

// lossIncrement exceeds the epochs, tenant versions and tenant serial numbers that lost voters can have issued without the survivors.
const lossIncrement = 1 << 22

func (t *transaction) getNode(nodeID uint32) (*wire.Node, error) {
	node := t.Map.Nodes[nodeID]
	if node == nil || node.State == wire.NodeState_NODE_STATE_REMOVED {
		return nil, Refuse(ReasonNotFound, "node %d is not in the cluster", nodeID)
	}
	return node, nil
}

func (t *transaction) getIncarnation(nodeID uint32, incarnation uint64) (*wire.Node, error) {
	node, err := t.getNode(nodeID)
	if err == nil && node.Incarnation != incarnation {
		return nil, Refuse(ReasonConflict, "node %s has incarnation %x, not %x", node.Name, node.Incarnation, incarnation)
	}
	return node, err
}

func (t *transaction) registerNode(request *wire.Node) error {
	if err := t.Map.CheckFeatureLevel(request.Release, request.MaxFeatureLevel); err != nil {
		return Refuse(ReasonInvalid, "%v", err)
	}
	if current := t.Map.Nodes[request.Id]; current != nil {
		switch {
		case current.State == wire.NodeState_NODE_STATE_REMOVED:
			return Refuse(ReasonInvalid, "node %s was removed from the cluster", current.Name)
		case current.Name != request.Name || current.Role != request.Role || current.Domain != request.Domain:
			return Refuse(ReasonInvalid, "node id %d belongs to %s in domain %s, not to %s in domain %s",
				request.Id, current.Name, current.Domain, request.Name, request.Domain)
		case current.Incarnation == request.Incarnation:
			return nil
		case current.Role == wire.Role_ROLE_GATEWAY && t.HasRecentPasses():
			t.endGatewayProcess(current)
		}
	}
	node := t.editNode(request.Id)
	node.Name, node.Role, node.Domain = request.Name, request.Role, request.Domain
	node.Address, node.Incarnation, node.CapacityBytes = request.Address, request.Incarnation, request.CapacityBytes
	node.Release, node.MaxFeatureLevel = request.Release, request.MaxFeatureLevel
	if !fileutil.IsInside(node.MountPoint, request.MountPoint) { // A start without the mount must not erase its record.
		node.MountPoint = request.MountPoint
	}
	node.CertificateStart = max(node.CertificateStart, request.CertificateStart)
	node.State, node.StateChangedMs, node.RegisteredEpoch = wire.NodeState_NODE_STATE_UP, t.Header.ClockMs, t.Map.Epoch
	// The fence after a control node's start makes a restore of a backup that was taken while it was down detectable.
	if node.Role == wire.Role_ROLE_STORAGE || node.Role == wire.Role_ROLE_CONTROL && t.Map.History != nil {
		t.requestFence()
	}
	return nil
}

func (t *transaction) setNodeState(command *SetNodeState) error {
	current, err := t.getIncarnation(command.NodeId, command.Incarnation)
	if err != nil || current.State == command.State {
		return err
	}
	node := t.editNode(command.NodeId)
	node.State, node.StateChangedMs = command.State, t.Header.ClockMs
	node.DirectoryEpoch = cmp.Or(command.DirectoryEpoch, node.DirectoryEpoch)
	if node.State == wire.NodeState_NODE_STATE_UP && node.Role == wire.Role_ROLE_STORAGE {
		node.ReturnedEpoch = t.requestFence()
	}
	return nil
}

func (t *transaction) updateNodes(command *UpdateNodes) error {
	for _, nodeID := range command.NodeIds {
		node, err := t.getNode(nodeID)
		if err == nil && command.IsDrainChecked && command.GetIsDraining() && !node.IsDraining {
			err = CheckDrain(t.Map, node)
		}
		if err != nil {
			return err
		}
	}
	for _, nodeID := range command.NodeIds {
		node := t.editNode(nodeID)
		assignIfSet(&node.IsDraining, command.IsDraining)
		assignIfSet(&node.IsInMaintenance, command.IsInMaintenance)
		assignIfSet(&node.CellId, command.CellId)
		if command.AllowsMove {
			t.allowMove(node)
		}
	}
	return nil
}

func (t *transaction) applyRemoval(command *RemoveNode) error {
	if command.UnregisteredName != "" && t.HasFeatureLevel(release.FeatureLevel2) {
		return t.removeUnregisteredNode(command)
	}
	return t.removeNode(command.NodeId)
}

// removeNode declares the node's copies lost. It stays a member until the scheduler has replaced it.
func (t *transaction) removeNode(nodeID uint32) error {
	node, err := t.getNode(nodeID)
	if err != nil {
		return err
	}
	for _, groupID := range slices.Sorted(maps.Keys(t.Map.Groups)) {
		voters := ListReplicaNodes(t.Map.Groups[groupID].Voters)
		remaining := slices.DeleteFunc(slices.Clone(voters), func(voter uint32) bool { return voter == nodeID || !t.Map.IsUp(voter) })
		if slices.Contains(voters, nodeID) && len(remaining) <= len(voters)/2 {
			return Refuse(ReasonConflict, "without %s, group %d has %d of %d voters up, which is no quorum", node.Name, groupID, len(remaining), len(voters))
		}
	}
	t.editNode(nodeID).State = wire.NodeState_NODE_STATE_REMOVED
	if node.Role == wire.Role_ROLE_GATEWAY && t.HasRecentPasses() {
		t.endGatewayProcess(node)
	} else if node.Role == wire.Role_ROLE_GATEWAY && t.HasFeatureLevel(release.FeatureLevel2) {
		t.recordGaps(NewClusterWideGaps())
	}
	for index, group := range t.Map.PlacementGroups {
		if position := slices.Index(group.PreviousMembers, nodeID); position >= 0 {
			edited := t.editPlacementGroup(index)
			edited.PreviousMembers = slices.Delete(edited.PreviousMembers, position, position+1)
		}
	}
	return nil
}

// removeUnregisteredNode creates the record by which every node refuses the credentials.
func (t *transaction) removeUnregisteredNode(command *RemoveNode) error {
	if current := t.Map.Nodes[command.NodeId]; current != nil {
		return Refuse(ReasonConflict, "node id %d has registered as %s", command.NodeId, current.Name)
	}
	node := t.editNode(command.NodeId)
	node.Name, node.State = command.UnregisteredName, wire.NodeState_NODE_STATE_REMOVED
	t.recordGaps(NewClusterWideGaps()) // A gateway serves puts before it has registered.
	return nil
}

// recordLoss removes control nodes whose logs may have held committed entries. Other nodes may have
// maps and tenants from those entries, so every record is issued again under a far higher number.
func (t *transaction) recordLoss(loss *RecordLoss) error {
	for _, nodeID := range loss.NodeIds {
		if role := t.Map.Nodes[nodeID].GetRole(); role != wire.Role_ROLE_CONTROL {
			return Refuse(ReasonInvalid, "node %d has role %s, expected control", nodeID, role)
		}
	}
	// The forgotten history may itself contain losses, and its epoch then shows by how much they raised each number.
	increment := lossIncrement + max(t.Map.History.GetMismatch().GetEpoch(), t.Map.Epoch) - t.Map.Epoch
	t.editMap().Epoch += increment
	t.acceptLostEntries(loss)
	t.Map.RoutesEpoch = t.requestFence()
	t.updateSettings(&UpdateSettings{IsCollectionPaused: new(true)})
	for nodeID := range t.Map.Nodes {
		if node := t.editNode(nodeID); slices.Contains(loss.NodeIds, nodeID) {
			node.State = wire.NodeState_NODE_STATE_REMOVED
		}
	}
	for groupID := range t.Map.Groups {
		t.editGroup(groupID)
	}
	for index := range t.Map.PlacementGroups {
		t.editPlacementGroup(index).ChangedEpoch = t.Map.Epoch
	}
	t.Header.TenantVersion += increment
	t.Header.LastTenantSerial += increment
	t.startGeneration()
	t.reissueTenants()
	return nil
}
