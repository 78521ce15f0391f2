package indexclient

import (
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

// groupClock is a group's median time and elapsed time, as last reported.
type groupClock struct {
	timeMs     int64
	elapsedMs  int64
	receivedAt time.Time
}

type groupClocks struct {
	mutex   sync.Mutex
	byGroup map[uint32]groupClock
}

type timedResponse interface {
	GetTimeMs() int64
	GetElapsedMs() int64
}

// record replaces the group's sample if that is older than minAge.
func (c *groupClocks) record(groupID uint32, response timedResponse, minAge time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now := time.Now(); response.GetElapsedMs() > 0 && now.Sub(c.byGroup[groupID].receivedAt) >= minAge {
		c.byGroup[groupID] = groupClock{response.GetTimeMs(), response.GetElapsedMs(), now}
	}
}

// FetchGroupTime returns nil once ConvertTime knows the group's clock.
func (c *Client) FetchGroupTime(task *eventloop.Task, groupID uint32, deadline time.Time) error {
	response, err := callLeader(c.leaders, task, groupID, wire.Commit, &wire.CommitRequest{GroupId: groupID}, deadline)
	if err == nil && response.ElapsedMs <= 0 {
		err = rpc.Errorf(rpc.CodeUnavailable, "group %d reported elapsed_ms=%d", groupID, response.ElapsedMs)
	}
	c.clocks.record(groupID, response, 0)
	return err
}

// ConvertTime returns instant as the group's median time and as its elapsed time, using only this process's
// monotonic clock.
func (c *Client) ConvertTime(groupID uint32, instant time.Time) (timeMs, elapsedMs int64, ok bool) {
	c.clocks.mutex.Lock()
	clock, ok := c.clocks.byGroup[groupID]
	c.clocks.mutex.Unlock()
	offsetMs := instant.Sub(clock.receivedAt).Milliseconds()
	return clock.timeMs + offsetMs, clock.elapsedMs + offsetMs, ok
}
