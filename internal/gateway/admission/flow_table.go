package admission

import (
	"iter"
	"math/bits"
)

const minFlowSlotCount = 256

type flowKey struct {
	tenantID uint64
	class    Class
}

type flow struct {
	flowKey
	finishTag  float64
	windowCost Cost // started in the current window
	isUsed     bool
}

// flowTable is a hash table with linear probing. Under contention every request changes its flow under one mutex, and
// a map took two lookups and five times as long for that. The zero value is empty.
type flowTable struct {
	slots []flow // a power of two, of which at most half are used
	count int
}

// getFlow adds the flow if it is missing. The result is valid until the next call.
func (t *flowTable) getFlow(key flowKey) *flow {
	if 2*t.count >= len(t.slots) {
		t.rebuild(max(2*len(t.slots), minFlowSlotCount), t.slots)
	}
	mask := uint64(len(t.slots) - 1)
	for index := (key.tenantID + uint64(key.class)<<32) * 0x9e3779b97f4a7c15 >> bits.LeadingZeros64(mask); ; index++ {
		slot := &t.slots[index&mask]
		if !slot.isUsed {
			*slot, t.count = flow{flowKey: key, isUsed: true}, t.count+1
		}
		if slot.flowKey == key {
			return slot
		}
	}
}

// rebuild leaves only the used ones of flows.
func (t *flowTable) rebuild(slotCount int, flows []flow) {
	if t.count = 0; slotCount == len(t.slots) {
		clear(t.slots)
	} else {
		t.slots = make([]flow, slotCount)
	}
	for _, kept := range flows {
		if kept.isUsed {
			*t.getFlow(kept.flowKey) = kept
		}
	}
}

func (t *flowTable) listFlows() iter.Seq[*flow] {
	return func(yield func(*flow) bool) {
		for index := range t.slots {
			if t.slots[index].isUsed && !yield(&t.slots[index]) {
				return
			}
		}
	}
}
