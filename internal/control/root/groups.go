package root

import (
	"bytes"
	"slices"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
)

// MaxIndexGroups bounds the groups that every fence and reference list must reach.
const MaxIndexGroups = 256

func (t *transaction) checkVoters(nodeIDs []uint32) error {
	if len(nodeIDs) == 0 || !t.hasDistinctDomains(nodeIDs, wire.Role_ROLE_CONTROL) {
		return Refuse(ReasonInvalid, "node_ids is %v, expected control nodes in distinct domains", nodeIDs)
	}
	return nil
}

func (t *transaction) getGroup(groupID uint32, changedEpoch uint64) (*wire.Group, error) {
	group := t.Map.Groups[groupID]
	if group == nil || group.ChangedEpoch != changedEpoch {
		return nil, Refuse(ReasonConflict, "group %d has changed_epoch %d, not %d", groupID, group.GetChangedEpoch(), changedEpoch)
	}
	return group, nil
}

func (t *transaction) addGroup(nodeIDs []uint32) error {
	if count := len(t.Map.Groups) - 1; count >= MaxIndexGroups {
		return Refuse(ReasonConflict, "the cluster has %d index groups, which is the limit", count)
	}
	if err := t.checkVoters(nodeIDs); err != nil {
		return err
	}
	group := t.assignVoters(max(t.GetNewestGroupID()+1, t.Header.MinGroupId), nodeIDs, wire.GroupPhase_GROUP_PHASE_CREATING)
	group.PreferredLeader, group.TenantVersion = nodeIDs[0], t.Header.TenantVersion
	return nil
}

func (t *transaction) setVoters(command *SetVoters) error {
	group, err := t.getGroup(command.GroupId, command.ChangedEpoch)
	if err != nil {
		return err
	}
	if group.Phase == wire.GroupPhase_GROUP_PHASE_CREATING && !group.IsUnconfirmed && t.HasFeatureLevel(release.FeatureLevel2) {
		return t.restartCreation(command)
	}
	if group.Phase == wire.GroupPhase_GROUP_PHASE_CREATING || group.IsUnconfirmed {
		return Refuse(ReasonConflict, "group %d is still being created, or has not confirmed its voters", group.Id)
	}
	for _, nodeID := range command.NodeIds {
		// The Raft group may already have removed that replica, and a node runs one replica per group.
		if FindReplica(group.ReplicaIds, nodeID) != FindReplica(group.Voters, nodeID) {
			return Refuse(ReasonConflict, "node %d is still leaving group %d", nodeID, group.Id)
		}
	}
	if err := t.checkVoters(command.NodeIds); err != nil {
		return err
	}
	t.assignVoters(group.Id, command.NodeIds, wire.GroupPhase_GROUP_PHASE_CHANGING)
	return nil
}

// restartCreation replaces every replica of a group that stores nothing yet, and may have no leader to change its voters.
func (t *transaction) restartCreation(command *SetVoters) error {
	if err := t.checkVoters(command.NodeIds); err != nil {
		return err
	}
	t.editGroup(command.GroupId).ReplicaIds = nil
	t.assignVoters(command.GroupId, command.NodeIds, wire.GroupPhase_GROUP_PHASE_CREATING)
	return nil
}

// assignVoters keeps the leaving replicas in ReplicaIds: the group needs them until it has settled.
func (t *transaction) assignVoters(groupID uint32, nodeIDs []uint32, phase wire.GroupPhase) *wire.Group {
	group := t.editGroup(groupID)
	if group.Phase == wire.GroupPhase_GROUP_PHASE_STABLE {
		group.StableVoters = group.Voters
	}
	group.Voters, group.Phase, group.ChangedEpoch = nil, phase, t.Map.Epoch
	for _, nodeID := range nodeIDs {
		replicaID := FindReplica(group.ReplicaIds, nodeID)
		if replicaID == 0 {
			replicaID = consensus.MakeReplicaID(uint32(t.Map.Epoch), nodeID)
			group.ReplicaIds = append(group.ReplicaIds, replicaID)
		}
		group.Voters = append(group.Voters, replicaID)
	}
	slices.Sort(group.Voters)
	return group
}

func (t *transaction) settleGroup(command *SettleGroup) error {
	current, err := t.getGroup(command.GroupId, command.ChangedEpoch)
	if err != nil || current.Phase == wire.GroupPhase_GROUP_PHASE_STABLE {
		return err
	}
	group := t.editGroup(command.GroupId)
	if current.Phase == wire.GroupPhase_GROUP_PHASE_CREATING {
		t.requestFence() // Reference lists are incomplete until the new group has a floor.
		if t.Map.History != nil {
			group.HistoryStartEpoch = t.Map.Epoch
		}
	}
	group.ReplicaIds, group.Phase = slices.Clone(group.Voters), wire.GroupPhase_GROUP_PHASE_STABLE
	group.StableVoters, group.TenantVersion = nil, t.Header.TenantVersion
	return nil
}

func (t *transaction) setPreferredLeader(command *SetPreferredLeader) error {
	if FindReplica(t.Map.Groups[command.GroupId].GetVoters(), command.NodeId) == 0 {
		return Refuse(ReasonConflict, "node %d is no voter of group %d", command.NodeId, command.GroupId)
	}
	t.editGroup(command.GroupId).PreferredLeader = command.NodeId
	return nil
}

func (t *transaction) saveMoveState(command *SaveMoveState) error {
	if command.ExpectedRevision != t.Moves.Revision {
		return Refuse(ReasonConflict, "expected_revision is %d, but the move state has revision %d", command.ExpectedRevision, t.Moves.Revision)
	}
	if err := t.checkRoutes(command.Routes); err != nil {
		return err
	}
	t.Moves = &MoveState{Revision: t.Moves.Revision + 1, State: command.State}
	if len(command.Routes) > 0 {
		next := t.editMap()
		next.Routes, next.RoutesEpoch = command.Routes, next.Epoch
	}
	return nil
}

func (t *transaction) checkRoutes(routes []*wire.Route) error {
	groupIDs := t.Map.ListIndexGroups()
	for index, route := range routes {
		isOrdered := index == 0 && len(route.Start) == 0 || index > 0 && bytes.Compare(routes[index-1].Start, route.Start) < 0
		if !isOrdered || !slices.Contains(groupIDs, route.GroupId) {
			return Refuse(ReasonInvalid, "route %d has start %x and group_id %d, expected ascending starts from the empty key and an index group",
				index, route.Start, route.GroupId)
		}
	}
	return nil
}

// ListReplicaNodes returns the nodes that run replicaIDs.
func ListReplicaNodes(replicaIDs []uint64) []uint32 {
	nodeIDs := make([]uint32, len(replicaIDs))
	for index, replicaID := range replicaIDs {
		nodeIDs[index] = clustermap.GetReplicaNodeID(replicaID)
	}
	return nodeIDs
}

// FindReplica returns the id among replicaIDs that nodeID runs, or 0.
func FindReplica(replicaIDs []uint64, nodeID uint32) uint64 {
	if index := slices.Index(ListReplicaNodes(replicaIDs), nodeID); index >= 0 {
		return replicaIDs[index]
	}
	return 0
}

// GetReplicaEpoch returns the epoch that added a replica to the map.
func GetReplicaEpoch(replicaID uint64) uint64 { return replicaID >> 32 }
