package routing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestUncommittedDamageIsRepeatedOnceToEachNewLeader(t *testing.T) {
	var session heartbeatSession
	exchangeHeartbeat := func(termID uint64, isUncommitted bool) []uint32 {
		request := &wire.HeartbeatRequest{}
		session.fillRequest(request)
		session.recordResponse(request, &wire.HeartbeatResponse{TermId: termID, IsDamageUncommitted: isUncommitted})
		return append(request.DamagedPrefixes, request.DamagedNodeIds...)
	}
	report := &wire.HeartbeatRequest{DamagedPrefixes: []uint32{5}, DamagedNodeIds: []uint32{9}}
	session.recordResponse(report, &wire.HeartbeatResponse{TermId: 1, IsDamageUncommitted: true})
	require.Empty(t, exchangeHeartbeat(1, true))
	final := &wire.HeartbeatRequest{IsFinal: true}
	session.fillRequest(final)
	require.Equal(t, report.DamagedPrefixes, final.DamagedPrefixes)

	require.Empty(t, exchangeHeartbeat(2, false))
	require.Equal(t, []uint32{5, 9}, exchangeHeartbeat(2, true))
	require.Empty(t, exchangeHeartbeat(2, false))
	require.Empty(t, exchangeHeartbeat(3, false))
	require.Empty(t, exchangeHeartbeat(3, false))
}

func TestUnregisteredWriterIsRepeatedToEachNewLeaderUntilItIsResolved(t *testing.T) {
	var session heartbeatSession
	exchangeHeartbeat := func(termID uint64, isUncommitted bool) map[uint64]uint32 {
		request := &wire.HeartbeatRequest{}
		session.fillRequest(request)
		session.recordResponse(request, &wire.HeartbeatResponse{TermId: termID, IsDamageUncommitted: isUncommitted})
		require.Empty(t, request.DamagedPrefixes)
		return request.RepeatedWriters
	}
	report := &wire.HeartbeatRequest{UnregisteredWriters: map[uint64]uint32{7: 200}}
	session.recordResponse(report, &wire.HeartbeatResponse{TermId: 1, IsDamageUncommitted: true})
	require.Empty(t, exchangeHeartbeat(2, false))
	require.Equal(t, report.UnregisteredWriters, exchangeHeartbeat(2, true))
	require.Empty(t, exchangeHeartbeat(2, false))
	require.Empty(t, exchangeHeartbeat(3, false))
	require.Empty(t, exchangeHeartbeat(3, false))
}
