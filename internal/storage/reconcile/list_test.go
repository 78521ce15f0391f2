package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

func makeSnapshot(start, end string) ReplicaResponse {
	spans := []*wire.Span{{Start: []byte(start), End: []byte(end)}}
	return ReplicaResponse{ListReferencesResponse: &wire.ListReferencesResponse{OwnedSpans: spans}}
}

func TestListsShareASourceOnlyIfOneNodeListedAKeyTwice(t *testing.T) {
	first, moved := []ReplicaResponse{makeSnapshot("", "m")}, makeSnapshot("l", "")
	require.False(t, hasCommonSource(first, []ReplicaResponse{makeSnapshot("m", "")}))
	require.True(t, hasCommonSource(first, []ReplicaResponse{moved}))
	moved.NodeID++
	require.False(t, hasCommonSource(first, []ReplicaResponse{moved}))
}

func TestListIsCompleteOnlyIfItsOwnSnapshotsCoverTheKeySpace(t *testing.T) {
	low, high, released := makeSnapshot("", "m"), makeSnapshot("m", ""), makeSnapshot("n", "")
	var lists []*referenceList
	for _, snapshots := range [][]ReplicaResponse{{high, low}, {high, low}, {released, low}, {released, low}, {released, low, high}, {low}, nil} {
		lists = append(lists, &referenceList{fencedSnapshots: snapshots})
	}
	markCompleteLists(lists)
	for index, expected := range []bool{true, true, false, false, true, false, false} {
		require.Equal(t, expected, lists[index].isComplete, "list %d", index)
	}
}
