package peerhealth

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/rpc"
)

func TestStalledOrFailedStoreIsAvoidedForAWhile(t *testing.T) {
	var tracker Tracker
	start := time.Now()
	tracker.StartStore(1, rpc.LaneData, 100)
	tracker.StartStore(2, rpc.LaneData, 100)
	tracker.StartStore(3, rpc.LaneBulk, 100)
	require.False(t, tracker.IsAvoidedForStores(1, start))
	tracker.FinishStore(2, rpc.LaneData, 100, false, start)
	require.True(t, tracker.IsAvoidedForStores(2, start))

	later := time.Now().Add(time.Second)
	require.True(t, tracker.IsAvoidedForStores(1, later))
	require.False(t, tracker.IsAvoidedForStores(2, later))
	require.False(t, tracker.IsAvoidedForStores(3, later), "a large body may take long")
	tracker.FinishStore(1, rpc.LaneData, 100, true, later)
	require.True(t, tracker.IsAvoidedForStores(1, later))
	require.False(t, tracker.IsAvoidedForStores(1, later.Add(storeAvoidanceDuration)))
}
