package root

import (
	"maps"
	"math"
	"slices"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	// The position of the generation in tenant serial numbers and in versions of the tenant directory.
	generationTenantShift = 30
	// groupIDsPerGeneration exceeds MaxIndexGroups.
	groupIDsPerGeneration = 1000
	// MaxLossEpoch is the last epoch at which a loss may be declared. A replica id has 32 bits for an epoch.
	MaxLossEpoch = math.MaxUint32 - 16<<wire.RecoveryGenerationEpochShift
)

// NewLossCommand returns the command that removes the control nodes nodeIDs and starts a generation.
func NewLossCommand(nodeIDs []uint32) *Command {
	return &Command{Kind: &Command_RecordLoss{RecordLoss: &RecordLoss{NodeIds: nodeIDs}}}
}

func mustMarshal(message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, err := message.MarshalVT()
	if err != nil {
		panic(err) // The generated encoders have no failing path for these schemas.
	}
	return encoded
}

// startGeneration is part of recordLoss. It derives the counters from the new epoch, because a lost entry may have
// been an earlier loss. It also distrusts the routes and the voters of the index groups, until the leader has read
// both from the groups.
func (t *transaction) startGeneration() {
	if t.Map.History == nil {
		return // The entry has format 1.
	}
	generation := wire.GetRecoveryGeneration(t.Map.Epoch)
	t.Header.MinGroupId = uint32(generation * groupIDsPerGeneration)
	t.Header.LastTenantSerial = max(t.Header.LastTenantSerial, generation<<generationTenantShift)
	t.Header.TenantVersion = max(t.Header.TenantVersion, generation<<generationTenantShift)
	t.requestRouteRepair(generation<<wire.RecoveryGenerationNumberShift, false)
	for groupID := range t.Map.Groups {
		t.editGroup(groupID).IsUnconfirmed = groupID != clustermap.RootGroupID
	}
}

// requestRouteRepair makes the leader raise the versions of every index group above number, and above those of all others.
func (t *transaction) requestRouteRepair(number uint64, isWithoutLoss bool) {
	pendingRepair := &wire.MoveRecord{Number: number, IsWithoutLoss: isWithoutLoss}
	if t.HasFeatureLevel(release.FeatureLevel2) {
		pendingRepair.InterruptedMove = t.findUnroutedMove()
	}
	t.Moves = &MoveState{Revision: t.Moves.Revision + 1, State: mustMarshal(pendingRepair)}
}

// findUnroutedMove returns nil unless a recorded move may have released a span that the routes still give to its source.
func (s *State) findUnroutedMove() *wire.MoveRecord {
	record := &wire.MoveRecord{}
	switch err := record.UnmarshalVT(s.Moves.State); {
	case err != nil || record.IsFinished || record.IsRouted:
		return nil
	case record.Span == nil:
		return record.InterruptedMove
	}
	return record
}

// raiseGeneration precedes a restore, so that the new versions of its keys exceed the old ones. Within one cluster,
// a route repair is enough, which does not use up a generation.
func (t *transaction) raiseGeneration(generation uint64) error {
	var lastMove wire.MoveRecord
	switch limit, err := wire.GetRecoveryGeneration(MaxLossEpoch), lastMove.UnmarshalVT(t.Moves.State); {
	case err != nil:
		return Refuse(ReasonConflict, "the record of the last range move is unreadable: %v", err)
	case generation > limit:
		return Refuse(ReasonInvalid, "generation is %d; the limit is %d", generation, limit)
	case t.Map.History.GetMismatch() != nil:
		return Refuse(ReasonConflict, "the control nodes have lost a part of their history; see `certkv status`")
	case generation > wire.GetRecoveryGeneration(t.Map.Epoch):
		t.editMap().Epoch = generation << wire.RecoveryGenerationEpochShift
	}
	t.requestFence()
	t.requestRouteRepair(max(lastMove.Number+1, generation<<wire.RecoveryGenerationNumberShift), !lastMove.IsRepairPending() || lastMove.IsWithoutLoss)
	return nil
}

// GetNewestGroupID returns the highest id of a group.
func (s *State) GetNewestGroupID() uint32 { return slices.Max(slices.Collect(maps.Keys(s.Map.Groups))) }

// adoptGroup replaces an unconfirmed or forgotten group's record by what its replicas report.
func (t *transaction) adoptGroup(reported *wire.ReplicaMembership) error {
	if current := t.Map.Groups[reported.GroupId]; current != nil && !current.IsUnconfirmed {
		return nil
	}
	var voters []uint64
	for _, replicaID := range reported.Voters {
		node := t.Map.Nodes[clustermap.GetReplicaNodeID(replicaID)]
		if node == nil {
			return Refuse(ReasonConflict, "voter %#x of group %d is on a node that has not registered", replicaID, reported.GroupId)
		}
		if node.State != wire.NodeState_NODE_STATE_REMOVED || !reported.IsCurrent {
			voters = append(voters, replicaID)
		}
	}
	if len(voters) == 0 {
		return Refuse(ReasonConflict, "all voters %#x of group %d were removed", reported.Voters, reported.GroupId)
	}
	group := t.editGroup(reported.GroupId)
	if epoch := t.requestFence(); group.HistoryStartEpoch == 0 {
		group.HistoryStartEpoch = epoch
	}
	group.Voters, group.ReplicaIds, group.StableVoters = voters, slices.Clone(reported.Voters), slices.Clone(reported.Voters)
	// The group's leader drops the learners and the removed voters, and then settles.
	group.Phase, group.ChangedEpoch = wire.GroupPhase_GROUP_PHASE_CHANGING, t.Map.Epoch
	group.IsUnconfirmed, group.TenantVersion = !reported.IsCurrent, t.Header.TenantVersion
	if FindReplica(voters, group.PreferredLeader) == 0 {
		group.PreferredLeader = clustermap.GetReplicaNodeID(voters[0])
	}
	return nil
}
