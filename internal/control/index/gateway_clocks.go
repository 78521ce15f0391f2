package index

import (
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	// gatewayClockLifetime covers three of a gateway's reports.
	gatewayClockLifetime = 15 * time.Second
	// A node that has run for firstReportsTime has heard every gateway that reaches it.
	firstReportsTime = 6 * time.Second
)

// gatewayClocks has the newest wall-clock sample of each gateway. They are a second opinion on a step of the voters'
// clocks, and never advance a group's time. See journal/bugs/wrong-clocks.md.
type gatewayClocks struct {
	mutex    sync.Mutex
	byNodeID map[uint32]gatewaySample
}

type gatewaySample struct {
	unixMs, steadySinceUnixMs int64
	receivedAt                time.Time
}

// recordSample keeps the later estimate of a clock that has not stepped, because a sample may have waited in a socket.
func (c *gatewayClocks) recordSample(sample *wire.GatewayClock, now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	unixMs, previous := sample.UnixMs, c.byNodeID[sample.NodeId]
	if sample.SteadySinceUnixMs != 0 && sample.SteadySinceUnixMs == previous.steadySinceUnixMs {
		ageMs := now.Sub(previous.receivedAt).Milliseconds()
		unixMs = max(unixMs, previous.unixMs+ageMs-ageMs/driftPeriodMs)
	}
	c.byNodeID[sample.NodeId] = gatewaySample{unixMs, sample.SteadySinceUnixMs, now}
}

// isSteadySince reports that the gateway has run since its clock showed unixMs, and that the clock has not stepped.
func (c *gatewayClocks) isSteadySince(nodeID uint32, unixMs int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.byNodeID[nodeID].steadySinceUnixMs <= unixMs
}

// readTimesMs returns what each clock shows at the instant now, by node id.
func (c *gatewayClocks) readTimesMs(now time.Time) map[uint32]int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	timesMs := make(map[uint32]int64, len(c.byNodeID))
	for nodeID, sample := range c.byNodeID {
		if age := now.Sub(sample.receivedAt); age <= gatewayClockLifetime {
			timesMs[nodeID] = sample.unixMs + age.Milliseconds()
		}
	}
	return timesMs
}

// countNear returns how many clocks are within toleranceMs of timeMs at the instant now, and how many are not.
func (c *gatewayClocks) countNear(now time.Time, timeMs, toleranceMs int64) (nearCount, farCount int) {
	timesMs := c.readTimesMs(now)
	for _, gatewayMs := range timesMs {
		if isWithin(gatewayMs-timeMs, toleranceMs) {
			nearCount++
		}
	}
	return nearCount, len(timesMs) - nearCount
}

// mayHearOtherGateways reports that this node has just started, and that the map has a gateway that heardTimesMs lacks.
func (s *Service) mayHearOtherGateways(now time.Time, heardTimesMs map[uint32]int64) bool {
	if now.Sub(s.clockOrigin.startedAt) >= firstReportsTime {
		return false
	}
	for nodeID, node := range s.options.Maps.Get().Nodes {
		if _, isHeard := heardTimesMs[nodeID]; !isHeard && node.Role == wire.Role_ROLE_GATEWAY && node.State == wire.NodeState_NODE_STATE_UP {
			return true
		}
	}
	return false
}
