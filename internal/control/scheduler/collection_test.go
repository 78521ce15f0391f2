package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestPreviousMemberIsOrderedToCollect(t *testing.T) {
	s := newSimulation(t, smallShape)
	leaving := s.listStorage()[0]
	for _, node := range s.listStorage() {
		node.isStalled = true
	}
	leaving.stats = buildStorageStats(99)
	s.runUntil(5*time.Minute, func() bool {
		return slices.ContainsFunc(leaving.orders, (*wire.ReconcileOrder).GetIsCollection)
	})
	for _, order := range leaving.orders {
		index, _ := s.state.ResolvePrefix(order.Prefix)
		require.False(t, order.IsCollection && !slices.Contains(s.state.Map.PlacementGroups[index].PreviousMembers, leaving.record.Id))
	}
}
