package indexclient

import (
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

// ReadHistory returns a linearizable response of the leader of the key's group.
func (c *Client) ReadHistory(task *eventloop.Task, request *wire.ReadHistoryRequest, deadline time.Time) (*wire.ReadHistoryResponse, error) {
	groupID := c.Maps.Get().FindIndexGroup(request.Key)
	return readInConfirmedTerm(c, task, groupID, deadline, func(term uint64) (*wire.ReadHistoryResponse, error) {
		request.GroupId, request.ConfirmedTerm, request.TimeoutMs = groupID, term, getTimeoutMs(deadline)
		request.Witnessed, request.GatewayClock = c.positions.GetPosition(groupID), c.buildClockSample()
		sentAt := time.Now()
		response, err := callLeader(c.leaders, task, groupID, wire.ReadHistory, request, deadline)
		c.detectPause(groupID, response.GetElapsedMs(), sentAt)
		return response, err
	})
}
