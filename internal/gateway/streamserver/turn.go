package streamserver

import (
	"time"

	"github.com/corvane/certkv/internal/platform/fairshare"
)

const (
	// transferTurnBytes bounds the large values in progress on one stream. More would each take so long that
	// its client counts as slow. That lets yet more start, and makes each cost more.
	transferTurnBytes = 32 << 20
	// A turn ends after maxTurnTime, so that a slow link or a caller that does not read keeps no other transfer from starting.
	maxTurnTime = time.Second
)

// GetTransferTurns returns the pool, in bytes, from which the request takes a lease before it reads a large value.
func (r *Request) GetTransferTurns() *fairshare.Pool { return r.session.transferTurns }

// HoldTransferTurn takes over such a lease, in place of an earlier one.
func (r *Request) HoldTransferTurn(lease fairshare.Lease) {
	s := r.session
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c := r.getChunksLocked()
	c.endTurn()
	c.turn, c.turnTimer = lease, s.server.loop.NewTimer(func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		c.turn.Release()
	})
	c.turnTimer.Set(time.Now().Add(maxTurnTime))
}

func (c *chunkState) endTurn() {
	if c.turn.Release(); c.turnTimer != nil {
		c.turnTimer.Stop()
	}
}
