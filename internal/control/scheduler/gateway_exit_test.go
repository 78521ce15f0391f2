package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestUnregisteredWriterCausesAPassUnlessItRegisters(t *testing.T) {
	const gatewayID = 200
	for name, test := range map[string]struct {
		incarnation        uint64
		isStarted, hasPass bool
	}{"registers": {1, true, false}, "is replaced": {7, true, true}, "never returns": {7, false, true}} {
		s := newSimulation(t, smallShape)
		reporter := s.listStorage()[0]
		s.scheduler.HandleHeartbeat(s.state, reporter.record.Id, &wire.HeartbeatRequest{
			Incarnation: reporter.record.Incarnation, Storage: reporter.stats, UnregisteredWriters: map[uint64]uint32{test.incarnation: gatewayID},
		}, s.now)
		require.NotEmpty(t, s.getStatus().Problems, name)
		if test.isStarted {
			s.addGateway(gatewayID)
		} else {
			s.runFor(unregisteredWriterTimeout + time.Second)
		}
		s.settle()
		require.Empty(t, s.getStatus().Problems, name)
		require.Equal(t, test.hasPass, len(s.passCounts) == len(s.state.Progress), name)
	}
}
