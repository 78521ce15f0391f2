package root

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestNoAttemptAppliesOnceItsResultMayBeForgotten(t *testing.T) {
	const requestID, gatewayTimeoutMs = 7, 9000
	f := newFixture(t)
	addGroup := func(id uint64, startClockMs int64) error {
		return f.applyEntry(&Command{RequestId: id, DeadlineMs: startClockMs + CommandTimeoutMs, Kind: &Command_AddGroup{&SetVoters{NodeIds: []uint32{1, 2, 3}}}})[0]
	}
	f.clockMs = 10 * resultRetentionMs
	require.NoError(t, addGroup(requestID, 0), "the group was idle")
	lastStartMs := f.clockMs + gatewayTimeoutMs
	require.NoError(t, addGroup(requestID+1, f.clockMs))

	f.clockMs = lastStartMs + CommandTimeoutMs
	f.apply(&Command_AdvanceEpoch{&wire.Empty{}})
	require.NoError(t, f.machine.Restore(f.store))
	require.NoError(t, addGroup(requestID, lastStartMs))
	require.EqualValues(t, 3, f.getState().Results.FindByID(requestID).AddedGroupId)

	f.clockMs += resultRetentionMs
	f.applyEntry()
	require.NoError(t, f.machine.Restore(f.store))
	require.Nil(t, f.getState().Results.FindByID(requestID))
	require.ErrorContains(t, addGroup(requestID, lastStartMs), "has expired")
	require.Len(t, f.getState().Map.Groups, 4)
}
