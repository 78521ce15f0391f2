package rpc

import (
	"context"
	"time"

	"github.com/corvane/certkv/internal/platform/pace"
)

const progressCheckInterval = 50 * time.Millisecond

// Transfer is Exchange for a response that may be large, with the timeout of WaitForTimeout. A fixed timeout would discard
// a response that the peer sends regardless, and the retry would add to the congestion that delayed it.
func (m Method[Q, R, PQ, PR]) Transfer(ctx context.Context, client *Client, target Target, request PQ, timeout time.Duration) (PR, []byte, error) {
	callCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		m.WaitForTimeout(callCtx, client, target, timeout)
		cancel()
	}()
	response, attachment, err := m.Exchange(callCtx, client, target, request, nil)
	if err != nil && callCtx.Err() != nil && ctx.Err() == nil {
		err = Errorf(CodeUnknown, "no %s response from %s within %s, and none is arriving", m.name, target.Address, timeout)
	}
	return response, attachment, err
}

// WaitForTimeout returns when ctx ends, or a call that starts now has timed out. After timeout, it waits on while the
// response may be in transit: the connection keeps receiving, and no call that started after timeout has been answered.
// Responses are sent in the order of their completion, so such an answer shows that the handler itself is late.
func (m Method[Q, R, PQ, PR]) WaitForTimeout(ctx context.Context, client *Client, target Target, timeout time.Duration) {
	connection := client.getConnection(target, m.lane)
	if !pace.Sleep(ctx, timeout) {
		return
	}
	connection.mutex.Lock()
	secure, lastCallID := connection.socket, connection.lastCallID
	connection.mutex.Unlock()
	for secure != nil && secure.raw.getIdleDuration() < min(timeout, stallTimeout) && !connection.hasAnswerAfter(lastCallID) {
		if !pace.Sleep(ctx, progressCheckInterval) {
			return
		}
	}
}

// hasAnswerAfter compares call ids modulo 2^32.
func (c *clientConnection) hasAnswerAfter(callID uint32) bool {
	return int32(c.newestAnsweredID.Load()-callID) > 0
}
