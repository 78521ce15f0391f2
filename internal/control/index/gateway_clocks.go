package index

import (
	"maps"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// gatewayClockLifetime covers three of a gateway's reports.
const gatewayClockLifetime = 15 * time.Second

// gatewayClocks has the newest wall-clock sample of each gateway. They are a second opinion on a step of the voters'
// clocks, and never advance a group's time. See journal/bug-wrong-clocks.md.
type gatewayClocks struct {
	mutex    sync.Mutex
	byNodeID map[uint32]gatewaySample
}

type gatewaySample struct {
	unixMs     int64
	receivedAt time.Time
}

func (c *gatewayClocks) recordSample(sample *wire.GatewayClock, now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.byNodeID[sample.NodeId] = gatewaySample{sample.UnixMs, now}
}

// readTimesMs returns what each clock shows at the instant now, by node id.
func (c *gatewayClocks) readTimesMs(now time.Time) map[uint32]int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.byNodeID, func(_ uint32, sample gatewaySample) bool { return now.Sub(sample.receivedAt) > gatewayClockLifetime })
	timesMs := make(map[uint32]int64, len(c.byNodeID))
	for nodeID, sample := range c.byNodeID {
		timesMs[nodeID] = sample.unixMs + now.Sub(sample.receivedAt).Milliseconds()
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
