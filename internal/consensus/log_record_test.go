package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/corvane/certkv/internal/consensus/protocol"
	"github.com/corvane/certkv/internal/consensus/wal"
)

// FuzzReplayFrame requires that a frame is refused as damaged or yields consistent logs.
func FuzzReplayFrame(f *testing.F) {
	log := protocol.Log{Base: protocol.Position{Term: 1, Index: 1}, Entries: []*pb.Entry{{Term: new(uint64(1)), Index: new(uint64(2))}}}
	frame := (&logRecord{recordCheckpoint, 1, 2, 3, log}).appendTo(nil)
	frame = (&logRecord{kind: recordAppend, groupID: 1, log: log}).appendTo(frame)
	f.Add((&logRecord{kind: recordRemoval, groupID: 2, replicaID: 4}).appendTo(frame))
	f.Fuzz(func(t *testing.T, frame []byte) {
		groups := map[uint32]*logRecord{}
		if err := replayFrame(groups, frame); err != nil {
			require.ErrorIs(t, err, wal.ErrDamaged)
			return
		}
		for _, group := range groups {
			require.Equal(t, group.log.Base.Index+uint64(len(group.log.Entries)), group.log.Last().Index)
			require.LessOrEqual(t, group.log.HardState.Commit, group.log.Last().Index)
		}
	})
}
