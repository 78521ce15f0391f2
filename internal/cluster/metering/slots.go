package metering

import "sync"

const (
	primarySlotCount = 1 << 16
	pageSlotCount    = 1 << 12
)

// slotState has the counts of a tenant that are in no report. Its record fills one cache line.
type slotState struct {
	TenantID uint64
	slotCounts
	// reportNumber is that of the last report whose row has been subtracted, so that a repetition has no effect.
	reportNumber uint32
	kind         slotKind
}

type slotOwner struct {
	tenantID uint64
	kind     slotKind
}

func (s *slotState) getOwner() slotOwner { return slotOwner{s.TenantID, s.kind} }

type slot = mirrored[slotState]

type slotPage [pageSlotCount]slot

// slotTable is safe for concurrent use. A slot keeps its tenant while it has counts. The indexes of the overflow
// slots follow those of the primary ones.
type slotTable struct {
	// primary is indexed by the low bits of a tenant's serial number.
	primary        *[primarySlotCount]slot
	primaryMutexes [256]sync.Mutex

	overflowMutex   sync.Mutex
	pages           []*slotPage // for the tenants whose primary slot has another's counts, and for each furtherKeySlot
	allocatePage    func() *slotPage
	overflowIndexes map[slotOwner]int
	freeIndexes     []int
}

func (t *slotTable) getMutex(index int) *sync.Mutex {
	if index < primarySlotCount {
		return &t.primaryMutexes[index%len(t.primaryMutexes)]
	}
	return &t.overflowMutex
}

// getSlot requires the slot's mutex.
func (t *slotTable) getSlot(index int) *slot {
	if index < primarySlotCount {
		return &t.primary[index]
	}
	index -= primarySlotCount
	return &t.pages[index/pageSlotCount][index%pageSlotCount]
}

func (t *slotTable) countSlots() int {
	t.overflowMutex.Lock()
	defer t.overflowMutex.Unlock()
	return primarySlotCount + len(t.pages)*pageSlotCount
}

func (t *slotTable) readSlot(index int) slotState {
	mutex := t.getMutex(index)
	mutex.Lock()
	defer mutex.Unlock()
	return t.getSlot(index).load()
}

// addCounts ignores zeros, which would occupy an overflow slot that no report frees.
func (t *slotTable) addCounts(owner slotOwner, counts slotCounts) {
	if counts.isZero() {
		return
	}
	if owner.kind == requestSlot {
		index := int(owner.tenantID % primarySlotCount)
		mutex := t.getMutex(index)
		mutex.Lock()
		isAdded := addToSlot(&t.primary[index], owner, counts)
		if mutex.Unlock(); isAdded {
			return
		}
	}
	t.overflowMutex.Lock()
	defer t.overflowMutex.Unlock()
	addToSlot(t.getSlot(t.assignOverflowIndex(owner)), owner, counts)
}

func addToSlot(target *slot, owner slotOwner, counts slotCounts) (isAdded bool) {
	state := &target[0].value
	if state.getOwner() != owner && !state.isZero() {
		return false
	}
	state.TenantID, state.kind = owner.tenantID, owner.kind
	state.add(counts)
	target.commit()
	return true
}

func (t *slotTable) assignOverflowIndex(owner slotOwner) int {
	index, isAssigned := t.overflowIndexes[owner]
	if isAssigned {
		return index
	}
	if len(t.freeIndexes) == 0 {
		t.appendPage(t.allocatePage())
	}
	last := len(t.freeIndexes) - 1
	index, t.freeIndexes = t.freeIndexes[last], t.freeIndexes[:last]
	t.overflowIndexes[owner] = index
	return index
}

// appendPage requires overflowMutex.
func (t *slotTable) appendPage(page *slotPage) {
	for offset := range page {
		index := primarySlotCount + len(t.pages)*pageSlotCount + offset
		if state := page[offset].load(); state.isZero() {
			t.freeIndexes = append(t.freeIndexes, index)
		} else {
			t.overflowIndexes[state.getOwner()] = index
		}
	}
	t.pages = append(t.pages, page)
}

// subtractRow removes the counts that a report has taken from a slot, unless that has been done.
func (t *slotTable) subtractRow(row reportRow) {
	index := int(row.slotIndex)
	mutex := t.getMutex(index)
	mutex.Lock()
	defer mutex.Unlock()
	target := t.getSlot(index)
	state := target.load()
	if state.reportNumber >= uint32(row.reportNumber) {
		return
	}
	state.subtract(row.slotCounts)
	state.reportNumber = uint32(row.reportNumber)
	target.store(state)
	if index >= primarySlotCount && state.isZero() {
		delete(t.overflowIndexes, state.getOwner())
		t.freeIndexes = append(t.freeIndexes, index)
	}
}
