package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clocks"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestSearchByHashThatMayMissALiveKeyIsNotExhaustive(t *testing.T) {
	const lateMs = 1 << 50
	f, hash := newReplayFixture(t), body.Hash{1}
	head, err := (&wire.Head{Hash: hash[:], Size: 1}).MarshalVT()
	require.NoError(t, err)
	putKey := func(index int, write *wire.LoggedWrite) {
		write.Key, write.Head, write.DomainCount = wire.AppendIndexKey(nil, 1, fmt.Appendf(nil, "%03d", index)), head, 2
		f.applyEntry(f.buildEntry(index+1, write))
	}
	requireMiss := func(groupTimeMs int64, clock clocks.Reading, isExpectedExhaustive bool) {
		t.Helper()
		require.NoError(t, f.ReadSnapshot(func(snapshot *Snapshot) error {
			snapshot.TimeMs = groupTimeMs
			found, nextStart, isExhaustive, err := snapshot.FindLiveHead(&wire.ListKeysRequest{Hash: hash[:], End: []byte{0xff}}, clock)
			require.Nil(t, found)
			require.Equal(t, isExpectedExhaustive, isExhaustive && string(nextStart) == "\xff")
			return err
		}))
	}
	putKey(0, &wire.LoggedWrite{TtlMs: 1000})
	requireMiss(lateMs, clocks.Reading{}, true)
	requireMiss(0, clocks.Reading{NowMs: lateMs}, false)
	requireMiss(0, clocks.Reading{LatestMs: lateMs}, false)
	for index := 1; index < maxCandidateCount; index++ {
		putKey(index, &wire.LoggedWrite{TtlMs: 1000})
	}
	putKey(maxCandidateCount, &wire.LoggedWrite{})
	requireMiss(lateMs, clocks.Reading{}, false)
}
