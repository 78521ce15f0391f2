package metering

import "sync"

const (
	primarySlotCount = 1 << 16
	pageSlotCount    = 1 << 12
)

// slotState has the counts of a tenant that are in no report. Its record fills one cache line.
type slotState struct {
	Row
	// reportNumber is that of the last report whose row has been subtracted, so that a repetition has no effect.
	reportNumber uint64
}

type slot = mirrored[slotState]

type slotPage [pageSlotCount]slot

// slotTable is safe for concurrent use. A slot keeps its tenant while it has counts. The indexes of the overflow
// slots follow those of the primary ones.
type slotTable struct {
	// primary is indexed by the low bits of a tenant's serial number.
	primary        *[primarySlotCount]slot
	primaryMutexes [256]sync.Mutex

	overflowMutex   sync.Mutex
	pages           []*slotPage // for the tenants whose primary slot has another's counts
	allocatePage    func() *slotPage
	overflowIndexes map[uint64]int // by tenant id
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

func (t *slotTable) addRow(row Row) {
	index := int(row.TenantID % primarySlotCount)
	mutex := t.getMutex(index)
	mutex.Lock()
	isAdded := addToSlot(&t.primary[index], row)
	mutex.Unlock()
	if !isAdded {
		t.overflowMutex.Lock()
		defer t.overflowMutex.Unlock()
		addToSlot(t.getSlot(t.assignOverflowIndex(row.TenantID)), row)
	}
}

func addToSlot(target *slot, row Row) (isAdded bool) {
	state := &target[0].value
	if state.TenantID != row.TenantID && state.Counts != (Counts{}) {
		return false
	}
	state.TenantID = row.TenantID
	state.Add(row.Counts)
	target.commit()
	return true
}

func (t *slotTable) assignOverflowIndex(tenantID uint64) int {
	index, isAssigned := t.overflowIndexes[tenantID]
	if isAssigned {
		return index
	}
	if len(t.freeIndexes) == 0 {
		t.appendPage(t.allocatePage())
	}
	last := len(t.freeIndexes) - 1
	index, t.freeIndexes = t.freeIndexes[last], t.freeIndexes[:last]
	t.overflowIndexes[tenantID] = index
	return index
}

// appendPage requires overflowMutex.
func (t *slotTable) appendPage(page *slotPage) {
	for offset := range page {
		index := primarySlotCount + len(t.pages)*pageSlotCount + offset
		if state := page[offset].load(); state.Counts == (Counts{}) {
			t.freeIndexes = append(t.freeIndexes, index)
		} else {
			t.overflowIndexes[state.TenantID] = index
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
	if state.reportNumber >= row.reportNumber {
		return
	}
	state.subtract(row.Counts)
	state.reportNumber = row.reportNumber
	target.store(state)
	if index >= primarySlotCount && state.Counts == (Counts{}) {
		delete(t.overflowIndexes, state.TenantID)
		t.freeIndexes = append(t.freeIndexes, index)
	}
}
