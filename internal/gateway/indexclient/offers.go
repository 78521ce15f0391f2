package indexclient

import (
	"sync"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// A group's further offers are dropped until its next request, which they would delay.
const maxOfferedBytes = 1 << 20

// valueOffers holds values for the leaders' caches. They join the next lookup or commit, and cost no message.
type valueOffers struct {
	mutex   sync.Mutex
	byGroup map[uint32]groupOffers
}

type groupOffers struct {
	encoded   [][]byte
	byteCount int
}

// OfferValue copies a verified value of at most wire.MaxCachedValueSize bytes.
func (c *Client) OfferValue(indexKey, hash, value []byte) {
	offer := append(wire.AppendValueID(make([]byte, 0, wire.ValueIDSize+len(value)), indexKey, hash), value...)
	groupID := c.Maps.Get().FindIndexGroup(indexKey)
	c.offers.mutex.Lock()
	defer c.offers.mutex.Unlock()
	if pending := c.offers.byGroup[groupID]; pending.byteCount+len(offer) <= maxOfferedBytes {
		c.offers.byGroup[groupID] = groupOffers{append(pending.encoded, offer), pending.byteCount + len(offer)}
	}
}

func (o *valueOffers) takeOffers(groupID uint32) [][]byte {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	pending := o.byGroup[groupID]
	delete(o.byGroup, groupID)
	return pending.encoded
}
