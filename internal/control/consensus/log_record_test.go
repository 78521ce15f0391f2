package consensus

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/corvane/certkv/internal/control/consensus/protocol"
	"github.com/corvane/certkv/internal/control/consensus/wal"
)

func TestUnknownRecordKindOrEntryTypeIsNotDamage(t *testing.T) {
	log := protocol.Log{Entries: []*pb.Entry{{Index: new(uint64(1)), Type: new(pb.EntryType(9)), Data: []byte("data")}}}
	for expectedText, record := range map[string]*logRecord{
		"record of kind 9":   {kind: 9, groupID: 1},
		"entry 1 has type 9": {kind: recordCheckpoint, groupID: 1, log: log},
	} {
		err := replayFrame(map[uint32]*logRecord{}, record.appendTo(nil))
		require.ErrorContains(t, err, expectedText)
		require.ErrorIs(t, err, errors.ErrUnsupported)
		require.NotErrorIs(t, err, wal.ErrDamaged)
	}
}

// FuzzReplayFrame requires that a frame is refused as damaged or as unknown, or yields consistent logs.
func FuzzReplayFrame(f *testing.F) {
	log := protocol.Log{Base: protocol.Position{Term: 1, Index: 1}, Entries: []*pb.Entry{{Term: new(uint64(1)), Index: new(uint64(2))}}}
	frame := (&logRecord{recordCheckpoint, 1, 2, 3, log}).appendTo(nil)
	frame = (&logRecord{kind: recordAppend, groupID: 1, log: log}).appendTo(frame)
	f.Add((&logRecord{kind: recordRemoval, groupID: 2, replicaID: 4}).appendTo(frame))
	f.Fuzz(func(t *testing.T, frame []byte) {
		groups := map[uint32]*logRecord{}
		if err := replayFrame(groups, frame); err != nil {
			require.NotEqual(t, errors.Is(err, wal.ErrDamaged), errors.Is(err, errors.ErrUnsupported), "error: %v", err)
			return
		}
		for _, group := range groups {
			require.Equal(t, group.log.Base.Index+uint64(len(group.log.Entries)), group.log.Last().Index)
			require.LessOrEqual(t, group.log.HardState.Commit, group.log.Last().Index)
		}
	})
}
