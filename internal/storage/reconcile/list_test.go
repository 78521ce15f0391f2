package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/wire"
)

func TestListIsCompleteOnlyIfItsOwnSnapshotsCoverTheKeySpace(t *testing.T) {
	makeSnapshot := func(start, end string) *wire.ListReferencesResponse {
		return &wire.ListReferencesResponse{OwnedSpans: []*wire.Span{{Start: []byte(start), End: []byte(end)}}}
	}
	low, high, released := makeSnapshot("", "m"), makeSnapshot("m", ""), makeSnapshot("n", "")
	var lists []*referenceList
	for _, snapshots := range [][]*wire.ListReferencesResponse{{high, low}, {high, low}, {released, low}, {released, low}, {released, low, high}, {low}, nil} {
		lists = append(lists, &referenceList{fencedSnapshots: snapshots})
	}
	markCompleteLists(lists)
	for index, expected := range []bool{true, true, false, false, true, false, false} {
		require.Equal(t, expected, lists[index].isComplete, "list %d", index)
	}
}
