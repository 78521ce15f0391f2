package indexclient

import (
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

// FindHash asks all of the tenant's groups for the encoded head of a live key with hash. It returns nil if none has one.
func (c *Client) FindHash(task *eventloop.Task, tenantID uint64, hash body.Hash, deadline time.Time) (head []byte, err error) {
	type result struct {
		response *wire.ListKeysResponse
		err      error
	}
	groupIDs, sentAt := c.Maps.Get().ListTenantGroups(tenantID), time.Now()
	results := make(chan result, len(groupIDs))
	start, end := wire.AppendIndexKey(nil, tenantID, nil), wire.AppendIndexKey(nil, tenantID, []byte{0xff})
	for _, groupID := range groupIDs {
		request := &wire.ListKeysRequest{GroupId: groupID, Start: start, End: end, Limit: 1, Hash: hash[:], TimeoutMs: getTimeoutMs(deadline)}
		request.Witnessed, request.GatewayClock = c.positions.GetPosition(groupID), c.buildClockSample()
		startLeaderCall(c.leaders, groupID, c.Router.GetLeader(groupID), wire.ListKeys, request, deadline, func(response *wire.ListKeysResponse, err error) {
			c.detectPause(groupID, response.GetElapsedMs(), sentAt)
			results <- result{response, err}
			task.Wake()
		})
	}
	unsearched := keyspan.Set{{Start: start, End: end}}
	for range groupIDs {
		task.WaitUntil(time.Time{}, func() bool { return len(results) > 0 })
		if next := <-results; next.err != nil {
			err = next.err
		} else if len(next.response.MatchingHead) > 0 {
			return next.response.MatchingHead, nil
		} else {
			unsearched = unsearched.Subtract(next.response.SearchedSpans)
		}
	}
	if err == nil && len(unsearched) > 0 {
		return nil, ErrScanIncomplete
	}
	return nil, err
}
