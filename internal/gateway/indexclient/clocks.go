package indexclient

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

const (
	// Elapsed time stands still without a leader, so an extrapolation may be ahead by the sample's whole age.
	maxSampleAge = 10 * time.Second
	// RefreshClocks replaces a sample before a write has to.
	sampleRefreshAge     = maxSampleAge / 2
	sampleRefreshTimeout = 2 * time.Second
	// wallClockReportTimeout limits how long a sample can age while its connection is being opened.
	wallClockReportTimeout = time.Second
	// ClockRefreshInterval separates the calls of RefreshClocks and ReportWallClock.
	ClockRefreshInterval = 250 * time.Millisecond
	// maxUnreportedStepMs is the step of this process's wall clock above which the replicas get a sample at once.
	maxUnreportedStepMs = 500
)

// groupClock is a group's elapsed time, as last reported.
type groupClock struct {
	elapsedMs  int64
	receivedAt time.Time
}

type groupClocks struct {
	mutex   sync.Mutex
	byGroup map[uint32]groupClock
	// The monotonic and wall clocks when every replica was last sent the latter.
	reportedAt        time.Time
	reportedUnixMs    int64
	steadySinceUnixMs atomic.Int64
	isReportRequested atomic.Bool
}

// startReport reports whether every replica needs a sample of the wall clock, which shows unixMs at the instant now.
func (c *groupClocks) startReport(now time.Time, unixMs int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	age, isRequested := now.Sub(c.reportedAt), c.isReportRequested.Swap(false)
	if stepMs := unixMs - c.reportedUnixMs - age.Milliseconds(); max(stepMs, -stepMs) > maxUnreportedStepMs {
		c.steadySinceUnixMs.Store(unixMs)
	} else if !isRequested && age < sampleRefreshAge {
		return false
	}
	c.reportedAt, c.reportedUnixMs = now, unixMs
	return true
}

type timedResponse interface {
	GetElapsedMs() int64
}

// record replaces the group's sample if that is older than minAge.
func (c *groupClocks) record(groupID uint32, response timedResponse, minAge time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now := time.Now(); response.GetElapsedMs() > 0 && now.Sub(c.byGroup[groupID].receivedAt) >= minAge {
		c.byGroup[groupID] = groupClock{response.GetElapsedMs(), now}
	}
}

func (c *groupClocks) getSample(groupID uint32) groupClock {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.byGroup[groupID]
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
	response, err := callLeader(c.leaders, task, groupID, wire.Commit, &wire.CommitRequest{GroupId: groupID}, deadline)
	return response.GetTimeMs(), response.GetLatestTimeMs(), err
}

// RefreshClocks requests a sample from each index group that has not answered recently. It does not block.
func (c *Client) RefreshClocks() {
	now := time.Now()
	for groupID := range c.Maps.Get().Groups {
		if groupID != clustermap.RootGroupID && now.Sub(c.clocks.getSample(groupID).receivedAt) >= sampleRefreshAge {
			request := &wire.CommitRequest{GroupId: groupID}
			startLeaderCall(c.leaders, groupID, c.Router.GetLeader(groupID), wire.Commit, request, now.Add(sampleRefreshTimeout),
				func(response *wire.CommitResponse, err error) {
					if c.clocks.record(groupID, response, 0); err != nil {
						c.RequestWallClockReport()
					}
				})
		}
	}
}

// RequestWallClockReport makes the next ReportWallClock send a sample, for which a restarted leader may be waiting.
func (c *Client) RequestWallClockReport() { c.clocks.isReportRequested.Store(true) }

// ReportWallClock regularly sends this process's wall clock to each node with a replica of an index group. Followers
// get it too, so that a new leader need not wait for it. It does not block.
func (c *Client) ReportWallClock() {
	now, current := time.Now(), c.Maps.Get()
	if !current.HasFeatureLevel(release.FeatureLevel2) || !c.clocks.startReport(now, now.UnixMilli()) {
		return
	}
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
	wallClock := &wire.GatewayClock{NodeId: c.Identity.NodeID, UnixMs: now.UnixMilli(), SteadySinceUnixMs: c.clocks.steadySinceUnixMs.Load()}
	for _, nodeID := range slices.Sorted(maps.Keys(groupIDsByNodeID)) {
		request := &wire.CommitRequest{GroupId: groupIDsByNodeID[nodeID], GatewayClock: wallClock}
		wire.Commit.Start(c.Router.Client, current.GetTarget(nodeID), request, nil, wallClockReportTimeout, func(*wire.CommitResponse, error) {})
	}
}

// ConvertTime returns instant as the group's elapsed time, using only this process's monotonic clock.
// It reports false without a recent sample.
func (c *Client) ConvertTime(groupID uint32, instant time.Time) (elapsedMs int64, ok bool) {
	clock := c.clocks.getSample(groupID)
	return clock.elapsedMs + instant.Sub(clock.receivedAt).Milliseconds(), time.Since(clock.receivedAt) <= maxSampleAge
}
