package streamserver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/platform/eventloop"
	"github.com/corvane/certkv/internal/platform/fairshare"
)

func TestTransferTurnEndsWithItsRequestOrItsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := eventloop.NewStepped()
		defer loop.Close()
		s := newUnconnectedSession(New(loop, newRequest), 1)
		s.transferTurns = fairshare.NewPool(transferTurnBytes)
		for id := uint32(1); id <= 2; id++ {
			s.receiveFrame(t, newMessage(id), promptArrival)
			lease, _ := s.requests[id].GetTransferTurns().TryAcquire(1, int64(id))
			s.requests[id].HoldTransferTurn(lease)
		}
		s.requests[1].Close()
		loop.Step()
		require.EqualValues(t, 2, s.transferTurns.GetUsed())
		time.Sleep(maxTurnTime)
		loop.Step()
		require.Zero(t, s.transferTurns.GetUsed())
		s.requests[2].Close()
		require.Zero(t, s.transferTurns.GetUsed())
	})
}
