package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
)

func TestRecentCommitsAreBoundedAndACopyStaysValid(t *testing.T) {
	const putsPerFloor = maxCommitChunkCount * maxCommitChunkBytes / ReferenceSize * 2 / 3
	var live, copied Snapshot
	for floor := uint64(1); floor <= 2; floor++ {
		copied.recent = live.recent
		for range putsPerFloor {
			live.recent.addPut(body.Ref{}, floor, 0)
			live.recent.removeExpired(0)
		}
	}
	require.Less(t, len(live.recent.sealed), maxCommitChunkCount)
	_, isComplete := live.ListRecentReferences([]body.Prefix{{}}, 1)
	require.False(t, isComplete)
	for index, snapshot := range []*Snapshot{&copied, &live} {
		lists, isComplete := snapshot.ListRecentReferences([]body.Prefix{{}}, uint64(index+1))
		require.True(t, isComplete)
		require.Len(t, lists[0], putsPerFloor*ReferenceSize)
	}
}
