package indexclient

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

// ListChanges sends each request to its group's leader, concurrently. The responses are linearizable.
func (c *Client) ListChanges(task *eventloop.Task, requests []*wire.ListChangesRequest, deadline time.Time) ([]*wire.ListChangesResponse, error) {
	responses, errs := make([]*wire.ListChangesResponse, len(requests)), make([]error, len(requests))
	var finishedCount atomic.Int64
	var finished eventloop.Event
	for index, request := range requests {
		finishCall := func(response *wire.ListChangesResponse, err error) {
			responses[index], errs[index] = response, err
			if finishedCount.Add(1) == int64(len(requests)) {
				finished.Set()
			}
		}
		c.Loop.Go(func(confirming *eventloop.Task) {
			var err error
			if request.ConfirmedTerm, err = c.ConfirmTerm(confirming, request.GroupId, deadline); err != nil {
				finishCall(nil, err)
				return
			}
			c.StartListChanges(request, deadline, finishCall)
		})
	}
	finished.Wait(task)
	return responses, cmp.Or(errs...)
}

// StartListChanges sends request to its group's leader, and then calls done, which must not block.
func (c *Client) StartListChanges(request *wire.ListChangesRequest, deadline time.Time, done func(*wire.ListChangesResponse, error)) {
	groupID, sentAt := request.GroupId, time.Now()
	request.TimeoutMs, request.Witnessed = getTimeoutMs(deadline), c.positions.GetPosition(groupID)
	startLeaderCall(c.leaders, groupID, c.Router.GetLeader(groupID), wire.ListChanges, request, deadline, func(response *wire.ListChangesResponse, err error) {
		c.detectPause(groupID, response.GetElapsedMs(), sentAt)
		done(response, err)
	})
}
