package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestReportAgeIncludesStallsDelaysAndPendingWrites(t *testing.T) {
	s := newSimulation(t, smallShape)
	gateway := s.addGateway(200)
	getAge := func() *admin.Duration {
		nodes := s.getStatus().Nodes
		return nodes[slices.IndexFunc(nodes, func(node admin.Node) bool { return node.Name == gateway.record.Name })].ReportAge
	}
	s.runFor(3 * time.Second)
	require.LessOrEqual(t, *getAge(), admin.Duration(2*time.Second))

	// The leader stalls, and then reads two heartbeats that were sent before the node stopped.
	s.now = s.now.Add(time.Minute)
	s.scheduler.Plan(s.state, s.now)
	request := &wire.HeartbeatRequest{Incarnation: gateway.record.Incarnation, Nonce: gateway.nonce}
	s.scheduler.HandleHeartbeat(s.state, gateway.record.Id, request, s.now)
	request.Nonce = s.scheduler.HandleHeartbeat(s.state, gateway.record.Id, request, s.now).Nonce
	require.GreaterOrEqual(t, *getAge(), admin.Duration(time.Minute))

	request.PendingWriteAgeMs = 7000
	request.Nonce = s.scheduler.HandleHeartbeat(s.state, gateway.record.Id, request, s.now).Nonce
	require.Equal(t, admin.Duration(7*time.Second), *getAge())
	request.Storage = &wire.StorageStats{FileCheckLagMs: 8000}
	s.scheduler.HandleHeartbeat(s.state, gateway.record.Id, request, s.now)
	require.Equal(t, admin.Duration(8*time.Second), *getAge())

	s.electLeader()
	s.sendHeartbeat(gateway)
	require.Nil(t, getAge())
}
