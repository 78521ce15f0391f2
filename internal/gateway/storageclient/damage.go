package storageclient

import (
	"maps"
	"slices"
	"sync"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// damageSet holds the placement groups in which a write to a member failed, until the root group has
// been told. A report that is lost with the process is made up for by the periodic reconciliation.
type damageSet struct {
	mutex sync.Mutex
	// sequences maps an encoded prefix to the sequence number of its latest failure.
	sequences    map[uint32]uint64
	lastSequence uint64
}

func (d *damageSet) add(prefix uint32) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.sequences == nil {
		d.sequences = map[uint32]uint64{}
	}
	d.lastSequence++
	d.sequences[prefix] = d.lastSequence
}

// ReportDamage adds the failed writes to request, and returns a function that forgets them.
func (c *Client) ReportDamage(request *wire.HeartbeatRequest) (onDelivered func()) {
	d := &c.damage
	d.mutex.Lock()
	defer d.mutex.Unlock()
	request.DamagedPrefixes = slices.Collect(maps.Keys(d.sequences))
	reportedSequence := d.lastSequence
	return func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		maps.DeleteFunc(d.sequences, func(_ uint32, sequence uint64) bool { return sequence <= reportedSequence })
	}
}
