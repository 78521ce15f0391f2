package indexclient

import (
	"time"

	"github.com/corvane/certkv/internal/eventloop"
	"github.com/corvane/certkv/internal/wire"
)

// ListKeys sends request to its group's leader. It first confirms the leader's term in the read round of the lookups,
// which spares the group a round of heartbeats.
func (c *Client) ListKeys(task *eventloop.Task, request *wire.ListKeysRequest, deadline time.Time) (*wire.ListKeysResponse, error) {
	confirmation := &Lookup{groupID: request.GroupId, deadline: deadline}
	c.lookups.Add(confirmation)
	if confirmation.finished.Wait(task); confirmation.err != nil {
		return nil, confirmation.err
	}
	request.ConfirmedTerm = confirmation.term
	request.TimeoutMs = uint32(max(time.Until(deadline), minLeaderCallTimeout).Milliseconds())
	return callLeader(c.leaders, task, request.GroupId, wire.ListKeys, request, deadline)
}
