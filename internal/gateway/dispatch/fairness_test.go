package dispatch

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/gateway"
)

// exceedShare charges tenantID, beside another tenant, until its next request must wait for backlog after now.
func (s *testServer) exceedShare(tenantID uint64, now time.Time, backlog time.Duration) {
	s.gateway.ReserveRequest(tenantID+100, gateway.ReadCost, now)
	for delay := time.Duration(0); delay < backlog; {
		delay, _ = s.gateway.ReserveRequest(tenantID, gateway.GetWriteCost(0)*gateway.Cost(runtime.GOMAXPROCS(0)), now)
	}
}

func TestOnlyTheTenantOverItsShareIsDeferred(t *testing.T) {
	const backlog = 50 * time.Millisecond
	s := newTestServer(t)
	busy, quiet := s.connectInBatch(), s.connectInBatch()
	busy.send(busy.formatGet("busy"))
	quiet.send(quiet.formatGet("quiet"))
	ready, err := s.poller.Poll(nil, true)
	require.NoError(t, err)
	now := time.Now()
	s.exceedShare(uint64(busy.tenantIndex+1), now, backlog)
	admitted := s.deferOverShare(s.readRequests(ready, now), now)
	require.Len(t, admitted, 1)
	require.EqualValues(t, quiet.tenantIndex+1, admitted[0].tenantID)
	s.startRequests(admitted)
	s.start()
	quiet.requireResponse("quiet")
	busy.requireResponse("busy")
	require.GreaterOrEqual(t, time.Since(now), backlog)
}

// The handler limits whatever the polling loop has not charged, such as a pipelined request.
func TestHandlerRefusesARequestThatWouldWaitTooLong(t *testing.T) {
	s := newTestServer(t)
	s.start()
	client := s.connect()
	later := time.Now().Add(time.Hour) // keeps the shares in force throughout the test
	s.gateway.ReserveRequest(100, gateway.ReadCost, later)
	s.gateway.ReserveRequest(uint64(client.tenantIndex+1), gateway.ReadCost, later)
	client.send(client.formatGet("key"))
	_, err := client.readResponse("key")
	require.ErrorContains(t, err, "over its share")
}

func TestGetsBeyondTheLimitAreRefusedUntilThereIsCapacity(t *testing.T) {
	s := newTestServer(t)
	s.start()
	var held []*gateway.Prefetch
	for isFull := false; !isFull; {
		admitted, refused := s.gateway.AdmitPrefetches([]*gateway.Prefetch{{}, {}, {}})
		held, isFull = append(held, admitted...), len(refused) > 0
	}
	client := s.connect()
	client.send(client.formatGet("key"))
	_, err := client.readResponse("key")
	require.ErrorContains(t, err, "requests in progress")
	s.gateway.ReleasePrefetch(held[0])
	for range 3 { // each get returns the only free slot
		client.send(client.formatGet("key"))
		client.requireResponse("key")
	}
}
