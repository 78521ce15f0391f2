package indexclient

import (
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

// ConfirmTerm returns a value for wire.ListKeysRequest.ConfirmedTerm. It shares the read round of the lookups, which
// spares the group a round of heartbeats.
func (c *Client) ConfirmTerm(task *eventloop.Task, groupID uint32, deadline time.Time) (uint64, error) {
	confirmation := &Lookup{groupID: groupID, deadline: deadline}
	c.lookups.Add(confirmation)
	confirmation.finished.Wait(task)
	return confirmation.term, confirmation.err
}

// ListKeys sends request to its group's leader.
func (c *Client) ListKeys(task *eventloop.Task, request *wire.ListKeysRequest, deadline time.Time) (*wire.ListKeysResponse, error) {
	request.TimeoutMs, request.Witnessed, request.GatewayClock = getTimeoutMs(deadline), c.positions.GetPosition(request.GroupId), c.buildClockSample()
	sentAt := time.Now()
	response, err := callLeader(c.leaders, task, request.GroupId, wire.ListKeys, request, deadline)
	c.detectPause(request.GroupId, response.GetElapsedMs(), sentAt)
	return response, err
}

func getTimeoutMs(deadline time.Time) uint32 {
	return uint32(max(time.Until(deadline), minLeaderCallTimeout).Milliseconds())
}
