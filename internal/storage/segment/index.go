package segment

import (
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"math/bits"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/corvane/certkv/internal/cluster/body"
)

const (
	shardPrefixLength = 12
	chunkSlotCount    = 1 << 17 // a whole number of 2 MiB pages
	prefetchCount     = 128
	prefetchDepth     = 3
	chunkBytes        = chunkSlotCount * int(unsafe.Sizeof(slot{}))
)

// slot is an entry in a hash chain or, with fileID 0, in the free list. Slot 0 ends a chain.
type slot struct {
	entry
	next uint32
}

// shard is a linear hash table of the ids that share shardPrefixLength bits. It grows by one
// bucket at a time, so no insertion stalls, and an entry only ever moves to a higher bucket.
type shard struct {
	buckets    []uint32
	entryCount int
}

// index maps storage ids to locations in about 52 bytes per body. The 48-byte slots are mapped outside
// the Go heap, where the garbage collector would reserve as much again. A slot never moves.
// The caller serializes writes with reads.
type index struct {
	seed      maphash.Seed // tenants choose the values, and could otherwise lengthen a chain
	shards    *[1 << shardPrefixLength]shard
	chunks    []*[chunkSlotCount]slot
	slotCount uint32 // slots ever used, slot 0 included
	freeSlot  uint32
}

func newIndex() *index {
	return &index{seed: maphash.MakeSeed(), shards: new([1 << shardPrefixLength]shard), slotCount: 1}
}

func (x *index) getSlot(number uint32) *slot {
	return &x.chunks[number/chunkSlotCount][number%chunkSlotCount]
}

func getShardKey(id *body.StorageID) uint32 {
	return binary.BigEndian.Uint32(id[:]) >> (32 - shardPrefixLength)
}

func (x *index) getShard(id *body.StorageID) *shard { return &x.shards[getShardKey(id)] }

func (x *index) getBucket(table *shard, id *body.StorageID) *uint32 {
	mask := uint64(1)<<bits.Len(uint(len(table.buckets)-1)) - 1
	number := maphash.Bytes(x.seed, id[:]) & mask
	if number >= uint64(len(table.buckets)) {
		number &= mask >> 1
	}
	return &table.buckets[number]
}

// shardCounts has a number of entries for each shard.
type shardCounts [1 << shardPrefixLength]uint32

func (c *shardCounts) addEntries(entries []entry) {
	for index := range entries {
		c[getShardKey(&entries[index].id)]++
	}
}

// reserveBuckets gives an empty index the buckets for the sum of allCounts.
func (x *index) reserveBuckets(allCounts []shardCounts) {
	for shardKey := range x.shards {
		var count uint32
		for index := range allCounts {
			count += allCounts[index][shardKey]
		}
		if count > 0 {
			x.shards[shardKey].buckets = make([]uint32, count)
		}
	}
}

// findLink returns the link that holds the slot number of id, or the 0 that ends its chain.
func (x *index) findLink(table *shard, id *body.StorageID) *uint32 {
	link := x.getBucket(table, id)
	for *link != 0 && x.getSlot(*link).id != *id {
		link = &x.getSlot(*link).next
	}
	return link
}

func (x *index) getLocation(id body.StorageID) (location, bool) {
	if table := x.getShard(&id); table.entryCount > 0 {
		if number := *x.findLink(table, &id); number != 0 {
			return x.getSlot(number).location, true
		}
	}
	return location{}, false
}

// prefetchChains reads the hash chains of count ids in step, so that their cache misses overlap.
// Searching them one by one would wait for each miss in turn. Its result has no meaning.
//
//go:noinline
func (x *index) prefetchChains(count int, getID func(idIndex int) *body.StorageID) (sink int) {
	count = min(count, prefetchCount)
	for idIndex := range count {
		sink += x.getShard(getID(idIndex)).entryCount
	}
	links := make([]*uint32, 0, prefetchCount)
	for idIndex := range count {
		if id := getID(idIndex); x.getShard(id).entryCount > 0 {
			links = append(links, x.getBucket(x.getShard(id), id))
		}
	}
	for range prefetchDepth {
		for linkIndex, link := range links {
			// The end of a chain leads to slot 0, which leads to itself: no branch depends on a miss.
			next := x.getSlot(*link)
			sink += int(next.id[0])
			links[linkIndex] = &next.next
		}
	}
	return sink
}

// setEntry returns the location that stored replaces, which has fileID 0 if there was none.
func (x *index) setEntry(stored entry) (previous location, err error) {
	table := x.getShard(&stored.id)
	if table.buckets == nil {
		table.buckets = make([]uint32, 1)
	}
	link := x.findLink(table, &stored.id)
	if *link != 0 {
		existing := x.getSlot(*link)
		previous, existing.location = existing.location, stored.location
		return previous, nil
	}
	if *link, err = x.allocateSlot(); err != nil {
		return location{}, err
	}
	*x.getSlot(*link) = slot{entry: stored}
	table.entryCount++
	if table.entryCount > len(table.buckets) {
		x.splitBucket(table)
	}
	return location{}, nil
}

func (x *index) splitBucket(table *shard) {
	bucketCount := len(table.buckets)
	source := bucketCount &^ (1 << (bits.Len(uint(bucketCount)) - 1))
	number := table.buckets[source]
	table.buckets[source] = 0
	table.buckets = append(table.buckets, 0)
	for number != 0 {
		moved := x.getSlot(number)
		bucket := x.getBucket(table, &moved.id)
		number, moved.next, *bucket = moved.next, *bucket, number
	}
}

func (x *index) allocateSlot() (uint32, error) {
	if number := x.freeSlot; number != 0 {
		x.freeSlot = x.getSlot(number).next
		return number, nil
	}
	if int(x.slotCount/chunkSlotCount) == len(x.chunks) {
		memory, err := unix.Mmap(-1, 0, chunkBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
		if err != nil {
			return 0, fmt.Errorf("map %d bytes for the index: %w", chunkBytes, err)
		}
		// Huge pages save TLB misses in a large index, but a nearly empty one would occupy 2 MiB.
		adviseHugePages(memory, len(x.chunks) > 0)
		x.chunks = append(x.chunks, (*[chunkSlotCount]slot)(unsafe.Pointer(&memory[0]))) //nolint:gosec // A slot has no pointers.
	}
	x.slotCount++
	return x.slotCount - 1, nil
}

// removeEntry returns the location that id had, which has fileID 0 if there was none.
func (x *index) removeEntry(id body.StorageID) (previous location) {
	table := x.getShard(&id)
	if table.entryCount == 0 {
		return location{}
	}
	link := x.findLink(table, &id)
	number := *link
	if number == 0 {
		return location{}
	}
	removed := x.getSlot(number)
	previous, *link = removed.location, removed.next
	*removed, x.freeSlot = slot{next: x.freeSlot}, number
	table.entryCount--
	if table.entryCount == 0 {
		table.buckets = nil
	}
	return previous
}

// appendBuckets appends the entries of buckets start to end of one shard, and reports whether the shard has further buckets.
// It follows all chains in step, and no branch depends on a slot, so that their cache misses overlap.
func (x *index) appendBuckets(entries []entry, shardKey uint32, start, end int) (_ []entry, more bool) {
	buckets := x.shards[shardKey].buckets
	numbers := slices.Clone(buckets[min(start, len(buckets)):min(end, len(buckets))])
	for len(numbers) > 0 {
		numbers = slices.DeleteFunc(numbers, func(number uint32) bool { return number == 0 })
		for position, number := range numbers {
			next := x.getSlot(number)
			entries, numbers[position] = append(entries, next.entry), next.next
		}
	}
	return entries, end < len(buckets)
}

// appendEntries appends the entries of one chunk whose files are selected, and reports whether
// there are further chunks.
func (x *index) appendEntries(entries []entry, chunk int, isSelected func(fileID uint32) bool) (_ []entry, more bool) {
	if chunk >= len(x.chunks) {
		return entries, false
	}
	slots := x.chunks[chunk][:min(chunkSlotCount, int(x.slotCount)-chunk*chunkSlotCount)]
	// Neighboring slots mostly belong to one file.
	fileID, selected := uint32(0), false
	for number := range slots {
		if slots[number].fileID != fileID {
			fileID = slots[number].fileID
			selected = fileID != 0 && isSelected(fileID)
		}
		if selected {
			entries = append(entries, slots[number].entry)
		}
	}
	return entries, chunk+1 < len(x.chunks)
}

// releaseMemory leaves the index empty.
func (x *index) releaseMemory() {
	for _, chunk := range x.chunks {
		_ = unix.Munmap(unsafe.Slice((*byte)(unsafe.Pointer(chunk)), chunkBytes)) //nolint:gosec // It fails only for a range that Mmap did not return.
	}
	*x = *newIndex()
}
