package storageclient

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// failedWrite names a placement group, by its encoded prefix, and the member that lacks a body of it.
type failedWrite struct{ prefix, nodeID uint32 }

// damageSet holds the writes to members that are unanswered, and those that failed until the root group has
// recorded them. If the process ends without a final heartbeat, the members check the puts since its last settled floor.
type damageSet struct {
	mutex sync.Mutex
	// sequences has the sequence number of each latest failure.
	sequences    map[failedWrite]uint64
	lastSequence uint64
	starts       map[*wire.StoreBodiesRequest]requestStart
	// epochFloor is that of the map at the last report.
	epochFloor uint64
}

// requestStart precedes the commands of the request's puts, so index groups apply them under epochFloor or a later one.
type requestStart struct {
	time       time.Time
	epochFloor uint64
}

func (d *damageSet) add(prefix, nodeID uint32) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.sequences == nil {
		d.sequences = map[failedWrite]uint64{}
	}
	d.lastSequence++
	d.sequences[failedWrite{prefix, nodeID}] = d.lastSequence
}

func (d *damageSet) startRequest(request *wire.StoreBodiesRequest) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.starts == nil {
		d.starts = map[*wire.StoreBodiesRequest]requestStart{}
	}
	d.starts[request] = requestStart{time.Now(), d.epochFloor}
}

// finishRequest must follow the calls of add for the request's failures.
func (d *damageSet) finishRequest(request *wire.StoreBodiesRequest) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.starts, request)
}

// ReportDamage adds the failed and the unanswered writes to request, and returns a function that forgets the failed ones.
func (c *Client) ReportDamage(request *wire.HeartbeatRequest) (onDelivered func()) {
	d := &c.damage
	d.mutex.Lock()
	defer d.mutex.Unlock()
	compareFailures := func(a, b failedWrite) int {
		return cmp.Or(cmp.Compare(a.prefix, b.prefix), cmp.Compare(a.nodeID, b.nodeID))
	}
	for _, failure := range slices.SortedFunc(maps.Keys(d.sequences), compareFailures) {
		request.DamagedPrefixes = append(request.DamagedPrefixes, failure.prefix)
		request.DamagedNodeIds = append(request.DamagedNodeIds, failure.nodeID)
	}
	now := time.Now()
	d.epochFloor = c.Maps.Get().EpochFloor
	request.SettledFloor = d.epochFloor
	for _, start := range d.starts {
		request.PendingWriteAgeMs = max(request.PendingWriteAgeMs, uint32(now.Sub(start.time).Milliseconds())+1)
		request.SettledFloor = min(request.SettledFloor, start.epochFloor)
	}
	reportedSequence := d.lastSequence
	return func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		maps.DeleteFunc(d.sequences, func(_ failedWrite, sequence uint64) bool { return sequence <= reportedSequence })
	}
}
