package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

// SalvagedGroup describes the state from which all voters of a group restart.
type SalvagedGroup struct {
	ClusterID string
	GroupID   uint32
	Voters    []uint64
	// Position exceeds every earlier one in term and index, so a replica of the old state can only receive a snapshot.
	Position protocol.Position
	// LossEntry is from a LossRecorder. Every replica applies it first.
	LossEntry []byte
}

// InstallSalvagedGroup replaces a stopped node's replica by a store that fill writes, and sets aside the old one.
func InstallSalvagedGroup(options Options, group SalvagedGroup, fill func(*pebble.DB) error) (err error) {
	voterIndex := slices.IndexFunc(group.Voters, func(id uint64) bool { return GetReplicaNodeID(id) == options.NodeID })
	if group.ClusterID != options.ClusterID || voterIndex < 0 {
		return fmt.Errorf("node_id=%d of cluster %s is not among the voters=%#x of group %d in cluster %s",
			options.NodeID, options.ClusterID, group.Voters, group.GroupID, group.ClusterID)
	}
	h, err := openHost(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, h.Close(context.Background())) }()
	base, previous := group.Position, h.dormant[group.GroupID]
	if previous != nil && (previous.log.Last().Index >= base.Index || previous.log.HardState.Term > base.Term) {
		return fmt.Errorf("the replica of group %d has term=%d and last_index=%d, and the salvaged state has term=%d and index=%d: "+
			"either it is already installed, or the group has continued and must be salvaged again",
			group.GroupID, previous.log.HardState.Term, previous.log.Last().Index, base.Term, base.Index)
	}
	store, err := h.createSalvagedStore(group, fill)
	if err != nil {
		return err
	}
	store.Release()
	if previous != nil {
		if err := h.directory.markDamaged(group.GroupID, previous.storeID, previous.log); err != nil {
			return err
		}
	}
	lossEntry := &pb.Entry{Term: &base.Term, Index: new(base.Index + 1), Data: group.LossEntry}
	if h.hasFeatureLevel3() {
		protocol.AddChecksum(lossEntry)
	}
	h.mutex.Lock()
	h.dormant[group.GroupID] = &logRecord{recordCheckpoint, group.GroupID, group.Voters[voterIndex], store.id, protocol.Log{
		HardState: protocol.HardState{Term: base.Term, Commit: base.Index + 1}, Base: base,
		Entries: []*pb.Entry{lossEntry},
	}}
	h.enqueueRecord(h.dormant[group.GroupID], nil)
	h.unlock()
	return h.syncLog() // The next start sets aside the store that is marked as damaged.
}

func (h *Host) createSalvagedStore(group SalvagedGroup, fill func(*pebble.DB) error) (*Store, error) {
	store, err := h.createStore(group.GroupID)
	if err != nil {
		return nil, err
	}
	if err := fill(store.DB); err != nil {
		store.discard()
		return nil, err
	}
	membership := Membership{Index: group.Position.Index, Voters: slices.Sorted(slices.Values(group.Voters))}
	return store, h.completeFirstStore(store, group.Position, membership)
}
