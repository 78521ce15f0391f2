// Package chunkcache is a cache of millions of small entries that costs the garbage collector almost nothing.
package chunkcache

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
)

const (
	chunkShift = 17
	// ChunkSize is the unit of allocation and eviction.
	ChunkSize = 1 << chunkShift
	// HeaderSize is what a record takes in a chunk, besides its key and value.
	HeaderSize = 4
)

// Cache appends records to chunks and evicts them in that order. So a hit writes nothing, a returned value
// stays valid without a lock, and the garbage collector sees one pointer per chunk. A key and its value
// together are smaller than 64 KiB. The caller synchronizes access.
type Cache struct {
	seed maphash.Seed
	// positions maps a key's hash to chunk number << chunkShift | offset.
	positions map[uint64]uint64
	// chunks is a ring, indexed by chunk number. Its length is a constant. At most maxChunkCount are in use.
	chunks                    [][]byte
	maxChunkCount             uint64
	oldestNumber, chunkNumber uint64
}

// New returns a cache of at most chunkCount chunks, and at least 2.
func New(chunkCount int, seed maphash.Seed) Cache {
	chunkCount = max(2, chunkCount)
	return Cache{seed: seed, positions: map[uint64]uint64{}, chunks: make([][]byte, chunkCount), maxChunkCount: uint64(chunkCount)}
}

// Len returns the number of cached keys.
func (c *Cache) Len() int { return len(c.positions) }

// GetChunkCount returns the number of chunks in use.
func (c *Cache) GetChunkCount() int { return int(c.chunkNumber - c.oldestNumber + 1) }

// GetCapacity returns the number of chunks that the cache was created with.
func (c *Cache) GetCapacity() int { return len(c.chunks) }

// SetLimit bounds the chunks in use, between 2 and the capacity. A cache above it shrinks as it is written.
func (c *Cache) SetLimit(chunkCount int) {
	c.maxChunkCount = uint64(min(max(2, chunkCount), len(c.chunks)))
}

// Shrink evicts the chunks above the limit now.
func (c *Cache) Shrink() {
	for c.chunkNumber-c.oldestNumber >= c.maxChunkCount {
		c.evictOldestChunk()
	}
}

// Clear removes every entry.
func (c *Cache) Clear() {
	c.positions = map[uint64]uint64{}
	clear(c.chunks)
}

func (c *Cache) getChunk(number uint64) *[]byte { return &c.chunks[number%uint64(len(c.chunks))] }

func splitRecord(record []byte) (key, value, rest []byte) {
	keyEnd := HeaderSize + int(binary.LittleEndian.Uint16(record))
	valueEnd := keyEnd + int(binary.LittleEndian.Uint16(record[2:]))
	return record[HeaderSize:keyEnd], record[keyEnd:valueEnd:valueEnd], record[valueEnd:]
}

// Get returns the key's value, which must not be modified.
func (c *Cache) Get(key []byte) (value []byte, ok bool) {
	value, _, ok = c.GetWithAge(key)
	return value, ok
}

// GetWithAge also reports whether the entry is in the quarter that is evicted next. Putting such an
// entry again approximates eviction by least recent use.
func (c *Cache) GetWithAge(key []byte) (value []byte, isOld, ok bool) {
	position, ok := c.positions[maphash.Bytes(c.seed, key)]
	if !ok {
		return nil, false, false
	}
	number := position >> chunkShift
	storedKey, value, _ := splitRecord((*c.getChunk(number))[position%ChunkSize:])
	return value, c.chunkNumber-number >= c.maxChunkCount*3/4, bytes.Equal(storedKey, key)
}

// GetAll is Get for each of keys. It sets values[index], to nil for a key that is not cached, and returns the indexes of
// those keys. Each step has a short loop of its own, in which the CPU's cache misses for several keys overlap.
func (c *Cache) GetAll(keys, values [][]byte) (missingIndexes []int) {
	const stepLength = 32
	var positions [stepLength]uint64
	var isFound [stepLength]bool
	var storedKeys [stepLength][]byte
	for start := 0; start < len(keys); start += stepLength {
		step := keys[start:min(start+stepLength, len(keys))]
		for index, key := range step {
			positions[index] = maphash.Bytes(c.seed, key)
		}
		for index := range step {
			positions[index], isFound[index] = c.positions[positions[index]]
		}
		for index, position := range positions[:len(step)] {
			if isFound[index] {
				storedKeys[index], values[start+index], _ = splitRecord((*c.getChunk(position >> chunkShift))[position%ChunkSize:])
			}
		}
		for index, key := range step {
			if !isFound[index] || !bytes.Equal(storedKeys[index], key) {
				values[start+index], missingIndexes = nil, append(missingIndexes, start+index)
			}
		}
	}
	return missingIndexes
}

// MayContain reports false only if key is not cached. It reads no chunk.
func (c *Cache) MayContain(key []byte) bool {
	_, ok := c.positions[maphash.Bytes(c.seed, key)]
	return ok
}

// Put copies key, and the concatenation of valueParts, into the cache.
func (c *Cache) Put(key []byte, valueParts ...[]byte) {
	chunk, valueSize := c.getChunk(c.chunkNumber), 0
	for _, part := range valueParts {
		valueSize += len(part)
	}
	if HeaderSize+len(key)+valueSize > cap(*chunk)-len(*chunk) {
		chunk = c.startChunk()
	}
	c.positions[maphash.Bytes(c.seed, key)] = c.chunkNumber<<chunkShift | uint64(len(*chunk))
	*chunk = binary.LittleEndian.AppendUint16(*chunk, uint16(len(key)))
	*chunk = binary.LittleEndian.AppendUint16(*chunk, uint16(valueSize))
	*chunk = append(*chunk, key...)
	for _, part := range valueParts {
		*chunk = append(*chunk, part...)
	}
}

// startChunk evicts at most two chunks, so a cache shrinks without a long pause.
func (c *Cache) startChunk() *[]byte {
	c.chunkNumber++
	for range 2 {
		if c.chunkNumber-c.oldestNumber >= c.maxChunkCount {
			c.evictOldestChunk()
		}
	}
	chunk := c.getChunk(c.chunkNumber)
	*chunk = make([]byte, 0, ChunkSize)
	return chunk
}

func (c *Cache) evictOldestChunk() {
	chunk := c.getChunk(c.oldestNumber)
	for rest := *chunk; len(rest) > 0; {
		var key []byte
		key, _, rest = splitRecord(rest)
		if hash := maphash.Bytes(c.seed, key); c.positions[hash]>>chunkShift == c.oldestNumber {
			delete(c.positions, hash)
		}
	}
	*chunk = nil
	c.oldestNumber++
}
