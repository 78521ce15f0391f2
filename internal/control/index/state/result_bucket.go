package state

import "github.com/corvane/certkv/internal/cluster/wire"

const (
	resultChunkLength  = 1024
	minResultSlotCount = 16
)

type identifiedResult struct {
	id requestID
	storedResult
}

// resultBucket is a hash table that only grows, and is freed as a whole. Nearly every search is for an
// absent id, and reads only the slots, which are a seventh of a map's.
type resultBucket struct {
	number uint64
	// slots is probed linearly. A slot is 0, or an id's hash << 32 | 1 + the index of its result.
	slots  []uint64
	chunks [][]identifiedResult
	count  int
	packed []byte // the current entry's records
	// hasCancellation spares nearly every command the search for its cancellationResult.
	hasCancellation bool
	// tenantCounts divides count by tenant id.
	tenantCounts map[uint64]int
}

func newResultBucket(number uint64) *resultBucket {
	return &resultBucket{number: number, slots: make([]uint64, minResultSlotCount), chunks: [][]identifiedResult{nil}, tenantCounts: map[uint64]int{}}
}

// getFirstSlot keeps the order of hashes, so that growSlots writes sequentially.
func (b *resultBucket) getFirstSlot(hash uint32) int {
	return int(uint64(hash) * uint64(len(b.slots)) >> 32)
}

func (b *resultBucket) getNextSlot(index int) int { return (index + 1) & (len(b.slots) - 1) }

// findSlot returns the slot and the result of id, or an empty slot and nil.
func (b *resultBucket) findSlot(id requestID, hash uint32) (index int, found *identifiedResult) {
	for index = b.getFirstSlot(hash); b.slots[index] != 0; index = b.getNextSlot(index) {
		if slot := b.slots[index]; uint32(slot>>32) == hash {
			resultIndex := uint32(slot) - 1
			found = &b.chunks[resultIndex/resultChunkLength][resultIndex%resultChunkLength]
			if found.id == id {
				return index, found
			}
		}
	}
	return index, nil
}

// insert keeps, of two results of one id, that with the later keepUntilMs.
func (b *resultBucket) insert(result identifiedResult, hash uint32) {
	b.hasCancellation = b.hasCancellation || result.Status == wire.WriteStatus_WRITE_STATUS_CANCELED
	index, existing := b.findSlot(result.id, hash)
	if existing != nil {
		if existing.keepUntilMs < result.keepUntilMs {
			*existing = result
		}
		return
	}
	if b.count == len(b.chunks)*resultChunkLength {
		b.chunks = append(b.chunks, make([]identifiedResult, 0, resultChunkLength))
	}
	last := &b.chunks[len(b.chunks)-1]
	*last, b.count = append(*last, result), b.count+1
	b.slots[index] = uint64(hash)<<32 | uint64(b.count)
	if 3*b.count > 2*len(b.slots) {
		b.growSlots()
	}
}

func (b *resultBucket) growSlots() {
	previous := b.slots
	b.slots = make([]uint64, 2*len(previous))
	for _, slot := range previous {
		if slot != 0 {
			index := b.getFirstSlot(uint32(slot >> 32))
			for b.slots[index] != 0 {
				index = b.getNextSlot(index)
			}
			b.slots[index] = slot
		}
	}
}
