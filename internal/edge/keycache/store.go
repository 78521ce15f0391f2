package keycache

import (
	"container/heap"
	"container/list"
)

// entryOverheadBytes covers an entry's records, and the response header that its strings refer to.
const entryOverheadBytes = 1024

// entryStore has entries within a capacity. It is not safe for concurrent use.
//
// It evicts the least recently used entry of the tenant that holds the most, so that no tenant can displace one that
// holds less. A tenant that has been idle while the capacity was stored twice over loses its entries first.
type entryStore struct {
	capacityBytes, usedBytes int64
	// addedBytes is the size of all entries that were ever added, which is the clock of idleness.
	addedBytes int64
	tenants    map[uint64]*tenantEntries
	bySize     tenantHeap
	byUse      list.List // of *tenantEntries, the latest first
}

type tenantEntries struct {
	entries   map[string]*list.Element
	byUse     list.List // of *storedEntry, the latest first
	usedBytes int64
	usedAt    int64 // addedBytes at the last use
	heapIndex int
	element   *list.Element // in entryStore.byUse
}

type storedEntry struct {
	*entry
	size int64
}

func newEntryStore(capacityBytes int64) *entryStore {
	return &entryStore{capacityBytes: capacityBytes, tenants: map[uint64]*tenantEntries{}}
}

func (s *entryStore) findEntry(key Key, isUse bool) *entry {
	tenant := s.tenants[key.TenantID]
	if tenant == nil || tenant.entries[key.Name] == nil {
		return nil
	}
	element := tenant.entries[key.Name]
	if isUse {
		s.recordUse(tenant, element)
	}
	return element.Value.(*storedEntry).entry
}

func (s *entryStore) recordUse(tenant *tenantEntries, element *list.Element) {
	tenant.byUse.MoveToFront(element)
	s.byUse.MoveToFront(tenant.element)
	tenant.usedAt = s.addedBytes
}

// storeEntry adds an entry, or follows a change of its item. It may evict that entry too.
func (s *entryStore) storeEntry(changed *entry, onEviction func(*entry)) {
	tenant := s.tenants[changed.key.TenantID]
	if tenant == nil {
		tenant = &tenantEntries{entries: map[string]*list.Element{}}
		s.tenants[changed.key.TenantID], tenant.element = tenant, s.byUse.PushFront(tenant)
		heap.Push(&s.bySize, tenant)
	}
	element := tenant.entries[changed.key.Name]
	if element == nil {
		element = tenant.byUse.PushFront(&storedEntry{entry: changed})
		tenant.entries[changed.key.Name] = element
	}
	size := int64(entryOverheadBytes + len(changed.key.Name) + len(changed.item.Metadata) + cap(changed.item.Value))
	if size > s.capacityBytes/2 { // It would displace most others.
		onEviction(s.removeEntry(tenant, element))
		return
	}
	s.resizeEntry(tenant, element.Value.(*storedEntry), size)
	s.recordUse(tenant, element)
	for s.usedBytes > s.capacityBytes {
		victim := s.byUse.Back().Value.(*tenantEntries)
		if s.addedBytes-victim.usedAt < 2*s.capacityBytes {
			victim = s.bySize[0]
		}
		onEviction(s.removeEntry(victim, victim.byUse.Back()))
	}
}

func (s *entryStore) resizeEntry(tenant *tenantEntries, stored *storedEntry, size int64) {
	if growth := size - stored.size; growth != 0 {
		stored.size, tenant.usedBytes, s.usedBytes = size, tenant.usedBytes+growth, s.usedBytes+growth
		s.addedBytes += max(growth, 0)
		heap.Fix(&s.bySize, tenant.heapIndex)
	}
}

func (s *entryStore) removeEntry(tenant *tenantEntries, element *list.Element) *entry {
	removed := tenant.byUse.Remove(element).(*storedEntry)
	s.resizeEntry(tenant, removed, 0)
	delete(tenant.entries, removed.key.Name)
	if len(tenant.entries) == 0 {
		delete(s.tenants, removed.key.TenantID)
		s.byUse.Remove(tenant.element)
		heap.Remove(&s.bySize, tenant.heapIndex)
	}
	return removed.entry
}

// tenantHeap implements heap.Interface, with the largest tenant first.
type tenantHeap []*tenantEntries

func (h *tenantHeap) Len() int           { return len(*h) }
func (h *tenantHeap) Less(i, j int) bool { return (*h)[i].usedBytes > (*h)[j].usedBytes }

func (h *tenantHeap) Swap(i, j int) {
	tenants := *h
	tenants[i], tenants[j] = tenants[j], tenants[i]
	tenants[i].heapIndex, tenants[j].heapIndex = i, j
}

func (h *tenantHeap) Push(tenant any) {
	tenant.(*tenantEntries).heapIndex = len(*h)
	*h = append(*h, tenant.(*tenantEntries))
}

func (h *tenantHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex], *h = nil, (*h)[:lastIndex]
	return last
}
