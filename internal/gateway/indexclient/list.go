package indexclient

import (
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

// maxUnansweredTime is how long lists are sent to a group that confirms no term.
const maxUnansweredTime = 250 * time.Millisecond

// ConfirmTerm returns a term in which a quorum of the group was after the call, or 0. It shares the read round of the
// lookups, which spares the group a round of heartbeats.
func (c *Client) ConfirmTerm(task *eventloop.Task, groupID uint32, deadline time.Time) (uint64, error) {
	confirmation := c.startConfirmation(groupID, deadline)
	confirmation.finished.Wait(task)
	return confirmation.term, confirmation.err
}

func (c *Client) startConfirmation(groupID uint32, deadline time.Time) *Lookup {
	confirmation := &Lookup{groupID: groupID, deadline: deadline}
	c.queueLookup(confirmation)
	return confirmation
}

// WaitForGroup returns at once if ListKeys can be expected to succeed, and otherwise after a round trip to the group.
func (c *Client) WaitForGroup(task *eventloop.Task, groupID uint32, deadline time.Time) error {
	group, now := c.rounds.getGroup(groupID), eventloop.GetInstant()
	since := group.unansweredSince.Load()
	if group.term.Load() != 0 && (since == 0 || time.Duration(now-since) < maxUnansweredTime) {
		return nil
	}
	_, err := c.ConfirmTerm(task, groupID, deadline)
	return err
}

// ListKeys returns a linearizable response of the group's leader.
func (c *Client) ListKeys(task *eventloop.Task, request *wire.ListKeysRequest, deadline time.Time) (*wire.ListKeysResponse, error) {
	return readInConfirmedTerm(c, task, request.GroupId, deadline, func(term uint64) (*wire.ListKeysResponse, error) {
		request.ConfirmedTerm = term
		return c.callListKeys(task, request, deadline)
	})
}

// readInConfirmedTerm lets the leader read while a round confirms its term, as with lookups. read gets the last known term,
// and is repeated if the round confirms another.
func readInConfirmedTerm[R any](c *Client, task *eventloop.Task, groupID uint32, deadline time.Time, read func(term uint64) (*R, error)) (*R, error) {
	group := c.rounds.getGroup(groupID)
	group.unansweredSince.CompareAndSwap(0, eventloop.GetInstant())
	confirmation := c.startConfirmation(groupID, deadline)
	term := group.term.Load()
	response, err := read(term)
	if err != nil || term == 0 { // Without a term, the leader has used a read barrier.
		return response, err
	}
	confirmation.finished.Wait(task)
	switch {
	case confirmation.err != nil:
		return nil, confirmation.err
	case confirmation.term == term:
		return response, nil
	}
	return read(confirmation.term)
}

func (c *Client) callListKeys(task *eventloop.Task, request *wire.ListKeysRequest, deadline time.Time) (*wire.ListKeysResponse, error) {
	request.TimeoutMs, request.Witnessed, request.GatewayClock = getTimeoutMs(deadline), c.positions.GetPosition(request.GroupId), c.buildClockSample()
	sentAt := time.Now()
	response, err := callLeader(c.leaders, task, request.GroupId, wire.ListKeys, request, deadline)
	c.detectPause(request.GroupId, response.GetElapsedMs(), sentAt)
	return response, err
}

func getTimeoutMs(deadline time.Time) uint32 {
	return uint32(max(time.Until(deadline), minLeaderCallTimeout).Milliseconds())
}
