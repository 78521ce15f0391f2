package indexclient

import (
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

// TakeTurn waits until no other gateway prepares increments of the key. The caller ends the turn within duration, by a
// Commit with its id or by ReleaseTurn.
func (c *Client) TakeTurn(task *eventloop.Task, groupID uint32, indexKey []byte, duration time.Duration, deadline time.Time) (*wire.TakeTurnResponse, error) {
	request := &wire.TakeTurnRequest{GroupId: groupID, Key: indexKey, DurationMs: uint32(duration.Milliseconds()), TimeoutMs: getTimeoutMs(deadline)}
	return callLeader(c.leaders, task, groupID, wire.TakeTurn, request, deadline)
}

// ReleaseTurn does not wait. If its call is lost, the turn ends after its duration.
func (c *Client) ReleaseTurn(groupID uint32, indexKey []byte, turnID uint64) {
	request := &wire.TakeTurnRequest{GroupId: groupID, Key: indexKey, ReleasedTurnId: turnID}
	startLeaderCall(c.leaders, groupID, c.Router.GetLeader(groupID), wire.TakeTurn, request, time.Now(), func(*wire.TakeTurnResponse, error) {})
}
