package index

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"unsafe"
)

const (
	cacheChunkShift = 17
	cacheChunkSize  = 1 << cacheChunkShift
	cacheHeaderSize = 4
	// The positions map takes about a fifth of the memory with typical keys.
	cacheChunkCost = cacheChunkSize * 5 / 4
)

// headCache maps keys to stored heads, which are empty for absent keys. Records are appended to chunks
// and evicted in that order. So a hit writes nothing, a returned head stays valid without a lock, and
// the garbage collector sees one pointer per chunk. The caller synchronizes access.
type headCache struct {
	seed maphash.Seed
	// positions maps a key's hash to chunk number << cacheChunkShift | offset.
	positions map[uint64]uint64
	// chunks is a ring, indexed by chunk number. Its length is a constant. At most maxChunkCount are in use.
	chunks                    [][]byte
	maxChunkCount             uint64
	oldestNumber, chunkNumber uint64
}

func newHeadCache(capacityBytes int64, seed maphash.Seed) headCache {
	chunkCount := uint64(max(2, capacityBytes/cacheChunkCost))
	return headCache{seed: seed, positions: map[uint64]uint64{}, chunks: make([][]byte, chunkCount), maxChunkCount: chunkCount}
}

// divideCapacity limits the cache to its initial capacity divided by divisor.
func (c *headCache) divideCapacity(divisor int) {
	c.maxChunkCount = uint64(max(2, len(c.chunks)/divisor))
}

func (c *headCache) clear() {
	c.positions = map[uint64]uint64{}
	clear(c.chunks)
}

func (c *headCache) getChunk(number uint64) *[]byte { return &c.chunks[number%uint64(len(c.chunks))] }

func splitCacheRecord(record []byte) (key, head, rest []byte) {
	keyEnd := cacheHeaderSize + int(binary.LittleEndian.Uint16(record))
	headEnd := keyEnd + int(binary.LittleEndian.Uint16(record[2:]))
	return record[cacheHeaderSize:keyEnd], record[keyEnd:headEnd:headEnd], record[headEnd:]
}

func (c *headCache) get(key []byte) (head []byte, ok bool) {
	position, ok := c.positions[maphash.Bytes(c.seed, key)]
	if !ok {
		return nil, false
	}
	storedKey, head, _ := splitCacheRecord((*c.getChunk(position >> cacheChunkShift))[position%cacheChunkSize:])
	return head, bytes.Equal(storedKey, key)
}

func (c *headCache) put(key, head []byte) {
	chunk := c.getChunk(c.chunkNumber)
	if cacheHeaderSize+len(key)+len(head) > cap(*chunk)-len(*chunk) {
		chunk = c.startChunk()
	}
	c.positions[maphash.Bytes(c.seed, key)] = c.chunkNumber<<cacheChunkShift | uint64(len(*chunk))
	*chunk = binary.LittleEndian.AppendUint16(*chunk, uint16(len(key)))
	*chunk = binary.LittleEndian.AppendUint16(*chunk, uint16(len(head)))
	*chunk = append(append(*chunk, key...), head...)
}

// startChunk evicts at most two chunks, so a cache shrinks without a long pause.
func (c *headCache) startChunk() *[]byte {
	c.chunkNumber++
	for range 2 {
		if c.chunkNumber-c.oldestNumber >= c.maxChunkCount {
			c.evictOldestChunk()
		}
	}
	chunk := c.getChunk(c.chunkNumber)
	*chunk = make([]byte, 0, cacheChunkSize)
	return chunk
}

func (c *headCache) evictOldestChunk() {
	chunk := c.getChunk(c.oldestNumber)
	for rest := *chunk; len(rest) > 0; {
		var key []byte
		key, _, rest = splitCacheRecord(rest)
		if hash := maphash.Bytes(c.seed, key); c.positions[hash]>>cacheChunkShift == c.oldestNumber {
			delete(c.positions, hash)
		}
	}
	*chunk = nil
	c.oldestNumber++
}

// replaceAll updates those of heads that are cached.
func (c *headCache) replaceAll(heads map[string][]byte) {
	if len(c.positions) == 0 {
		return
	}
	for key, head := range heads {
		if _, ok := c.positions[maphash.String(c.seed, key)]; ok {
			c.put(unsafe.Slice(unsafe.StringData(key), len(key)), head) //nolint:gosec // put only reads the key.
		}
	}
}
