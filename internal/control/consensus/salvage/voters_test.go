package salvage

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

func TestSalvageTakesTheVotersFromTheLogAtEachStepOfAChange(t *testing.T) {
	host := consensus.Options{Directory: t.TempDir(), ClusterID: "test", NodeID: 1}
	previous, target := consensus.MakeReplicaID(1, 1), consensus.MakeReplicaID(2, 2)
	require.NoError(t, consensus.Initialize(host, map[uint32]consensus.Genesis{2: {Voters: []uint64{previous}}}))
	inventory, err := consensus.ReadInventory(host, 2)
	require.NoError(t, err)
	log := protocol.Log{Base: genesisPosition}
	for _, step := range []struct {
		change        *pb.ConfChangeV2
		expectedVoter uint64
	}{
		{&pb.ConfChangeV2{Changes: []*pb.ConfChangeSingle{{Type: pb.ConfChangeAddLearnerNode.Enum(), NodeId: &target}}}, previous},
		{&pb.ConfChangeV2{Transition: pb.ConfChangeTransitionJointExplicit.Enum(), Changes: []*pb.ConfChangeSingle{
			{Type: pb.ConfChangeAddNode.Enum(), NodeId: &target}, {Type: pb.ConfChangeRemoveNode.Enum(), NodeId: &previous},
		}}, previous},
		{&pb.ConfChangeV2{}, target},
	} {
		data, err := proto.Marshal(step.change)
		require.NoError(t, err)
		log.Entries = append(log.Entries, &pb.Entry{Type: pb.EntryConfChangeV2.Enum(), Term: new(uint64(2)), Index: new(log.Last().Index + 1), Data: data})
		result, err := RebuildGroup(t.Context(), Options{
			OutputPath: t.TempDir(), Machine: &batchMachine{}, GetVoters: func() []uint64 { return []uint64{target} },
			Inventories: []*consensus.Inventory{inventory, {LogFragments: []protocol.Log{log}, ReplicaID: target}},
		})
		require.NoError(t, err)
		require.Equal(t, []uint64{step.expectedVoter}, result.Voters)
	}
}
