package salvage

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/confchange"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

// findVoters returns the voters at the end of log, or nil if no used store has a readable membership. Of a joint
// configuration it returns the outgoing voters, which could elect a leader by themselves if it has not committed.
func findVoters(stores []*Store, log protocol.Log) ([]uint64, error) {
	for _, store := range slices.Backward(stores) {
		if store.SkipReason != "" || len(store.membership.Voters) == 0 {
			continue
		}
		config, err := replayChanges(store.membership, log.Entries[store.Applied.Index-log.Base.Index:])
		if outgoing := config.Voters[1]; len(outgoing) > 0 {
			return outgoing.Slice(), err
		}
		return config.Voters[0].Slice(), err
	}
	return nil, nil
}

func replayChanges(membership protocol.Membership, entries []*pb.Entry) (_ tracker.Config, err error) {
	changer := confchange.Changer{Tracker: tracker.MakeProgressTracker(1, 0)}
	current := &changer.Tracker
	if current.Config, current.Progress, err = confchange.Restore(changer, membership.ConfState()); err != nil {
		return tracker.Config{}, fmt.Errorf("membership of entry %d: %w", membership.Index, err)
	}
	for _, entry := range entries {
		if entry.GetType() != pb.EntryConfChangeV2 {
			continue
		}
		change := &pb.ConfChangeV2{}
		err = proto.Unmarshal(entry.GetData(), change)
		switch leavesAutomatically, isJoint := change.EnterJoint(); {
		case err != nil:
		case change.LeaveJoint():
			current.Config, current.Progress, err = changer.LeaveJoint()
		case isJoint:
			current.Config, current.Progress, err = changer.EnterJoint(leavesAutomatically, change.Changes...)
		default:
			current.Config, current.Progress, err = changer.Simple(change.Changes...)
		}
		if err != nil {
			return tracker.Config{}, fmt.Errorf("change of the voters in entry %d: %w", entry.GetIndex(), err)
		}
	}
	return current.Config, nil
}
