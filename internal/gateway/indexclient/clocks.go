package indexclient

import (
	"maps"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/bootclock"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

const (
	sampleRefreshTimeout = 2 * time.Second
	// wallClockReportTimeout limits how long a sample can age while its connection is being opened.
	wallClockReportTimeout = time.Second
	// ClockRefreshInterval separates the calls of RefreshClocks and ReportWallClock.
	ClockRefreshInterval = 250 * time.Millisecond
)

// detectPause takes the elapsed time, or 0, in the reply to a request from sentAt.
func (c *Client) detectPause(groupID uint32, elapsedMs int64, sentAt time.Time) {
	if elapsedMs > 0 {
		c.Router.Pauses.RecordGroupTime(groupID, time.Duration(elapsedMs)*time.Millisecond, sentAt, bootclock.Read())
	}
}

// recordGroupTime replaces the group's sample if that is older than minAge. It calls detectPause first, so that no
// request from before a pause gets its deadline from a later sample.
func (c *Client) recordGroupTime(groupID uint32, elapsedMs int64, sentAt time.Time, minAge time.Duration) {
	now := time.Now()
	c.detectPause(groupID, elapsedMs, sentAt)
	if elapsedMs > 0 {
		c.groupTimes.RecordSample(groupID, elapsedMs, now, minAge)
	}
}

// FetchGroupTime returns nil once ConvertTime knows the group's clock. Concurrent calls share a request.
func (c *Client) FetchGroupTime(task *eventloop.Task, groupID uint32, deadline time.Time) error {
	if err := c.Commit(task, &Commit{GroupID: groupID}, deadline); err != nil {
		return err
	}
	if _, ok := c.ConvertTime(groupID, deadline); !ok {
		return rpc.Errorf(rpc.CodeUnavailable, "group %d has not committed its elapsed time recently", groupID)
	}
	return nil
}

// FetchTimeRange returns the group's median time, and a later time if downtime may have passed since.
func (c *Client) FetchTimeRange(task *eventloop.Task, groupID uint32, deadline time.Time) (timeMs, latestTimeMs int64, err error) {
	var finished eventloop.Event
	c.leaders.startTimeQuery(&wire.GetGroupTimeRequest{GroupId: groupID}, deadline, func(response *wire.CommitResponse, callErr error) {
		timeMs, latestTimeMs, err = response.GetTimeMs(), response.GetLatestTimeMs(), callErr
		finished.Set()
	})
	finished.Wait(task)
	return timeMs, latestTimeMs, err
}

// RefreshClocks requests a sample from each index group that has not answered recently. It does not block.
func (c *Client) RefreshClocks() {
	now := time.Now()
	isTimeDue := c.Router.Time.IsSampleDue(now)
	for _, groupID := range c.Maps.Get().ListIndexGroups() {
		if isTimeDue || c.groupTimes.IsSampleDue(groupID, now) {
			c.sampleGroupTime(groupID)
		}
	}
}

// SampleAllClocks requests a sample from each source of the router's pause detector. It does not block.
func (c *Client) SampleAllClocks() {
	c.Router.SampleUptimes()
	for _, groupID := range c.Maps.Get().ListIndexGroups() {
		c.sampleGroupTime(groupID)
	}
}

func (c *Client) sampleGroupTime(groupID uint32) {
	request, sentAt := &wire.GetGroupTimeRequest{GroupId: groupID}, time.Now()
	c.leaders.startTimeQuery(request, sentAt.Add(sampleRefreshTimeout), func(response *wire.CommitResponse, err error) {
		c.recordGroupTime(groupID, response.GetElapsedMs(), sentAt, 0)
		if err != nil {
			c.RequestWallClockReport()
			return
		}
		c.pauseChecks.recordRule(groupID, response.PauseCheckRule)
		// A group without a range accepts any step of its voters' clocks.
		if slices.ContainsFunc(c.Maps.Get().Routes, func(route *wire.Route) bool { return route.GroupId == groupID }) {
			c.Router.Time.RecordSample(response.TimeMs, response.UncertainUntilMs, sentAt, time.Now())
		}
	})
}

// buildClockSample returns the gateway_clock of a request whose answer can depend on an expiry.
func (c *Client) buildClockSample() *wire.GatewayClock {
	if !c.Maps.Get().HasFeatureLevel(release.FeatureLevel3) {
		return nil
	}
	return c.reporter.ExtrapolateReport(c.Identity.NodeID, time.Now())
}

// RequestWallClockReport makes the next ReportWallClock send a sample, for which a restarted leader may be waiting.
func (c *Client) RequestWallClockReport() { c.reporter.RequestReport() }

// ReportWallClock regularly sends this process's wall clock to each node with a replica of an index group. Followers
// get it too, so that a new leader need not wait for it. It also samples their uptimes, and does not block.
func (c *Client) ReportWallClock() {
	local, current := bootclock.Read(), c.Maps.Get()
	if current.Epoch == 0 {
		return
	}
	steadySinceUnixMs, isDue := c.reporter.StartReport(local)
	if !isDue {
		return
	}
	c.Router.SampleUptimes()
	groupIDsByNodeID := map[uint32]uint32{}
	for _, groupID := range slices.Sorted(maps.Keys(current.Groups)) {
		if groupID == clustermap.RootGroupID {
			continue
		}
		for _, replicaID := range current.Groups[groupID].GetReplicaIds() {
			groupIDsByNodeID[clustermap.GetReplicaNodeID(replicaID)] = groupID
		}
		groupIDsByNodeID[c.Router.GetLeader(groupID).NodeID] = groupID // The map may lack the leader's replica.
	}
	wallClock := &wire.GatewayClock{NodeId: c.Identity.NodeID, UnixMs: local.UnixMs, SteadySinceUnixMs: steadySinceUnixMs}
	for _, nodeID := range slices.Sorted(maps.Keys(groupIDsByNodeID)) {
		c.leaders.sendClockSample(groupIDsByNodeID[nodeID], current.GetTarget(nodeID), wallClock, wallClockReportTimeout)
	}
}

// ConvertTime returns instant as the group's elapsed time, using only this process's monotonic clock.
// It reports false without a recent sample.
func (c *Client) ConvertTime(groupID uint32, instant time.Time) (elapsedMs int64, ok bool) {
	return c.groupTimes.ConvertTime(groupID, instant, time.Now())
}
