package gateway

import (
	"bytes"
	"hash/maphash"
	"sync"

	"github.com/maypok86/otter/v2"

	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/chunkcache"
)

// cacheClass caches the bodies of one range of sizes.
type cacheClass interface {
	get(hash body.Hash) ([]byte, bool)
	// add may keep data, and offer does not.
	add(hash body.Hash, data []byte)
	offer(hash body.Hash, data []byte)
	getUsedBytes() uint64
	setLimit(byteCount uint64)
}

// largeBodies evicts by frequency, and keeps each body in an allocation of its own.
type largeBodies struct {
	entries *otter.Cache[body.Hash, []byte]
	misses  *missHistory
}

func newLargeBodies() largeBodies {
	const entryOverhead = 128
	return largeBodies{otter.Must(&otter.Options[body.Hash, []byte]{
		MaximumWeight: 1,
		Weigher:       func(_ body.Hash, data []byte) uint32 { return uint32(cap(data) + entryOverhead) },
		// On a goroutine of its own, eviction lags on a busy gateway, and the cache exceeds its limit meanwhile.
		Executor: func(maintain func()) { maintain() },
	}), &missHistory{}}
}

func (c largeBodies) get(hash body.Hash) ([]byte, bool) { return c.entries.GetIfPresent(hash) }
func (c largeBodies) add(hash body.Hash, data []byte)   { c.entries.SetIfAbsent(hash, data) }
func (c largeBodies) getUsedBytes() uint64              { return c.entries.WeightedSize() }
func (c largeBodies) setLimit(byteCount uint64)         { c.entries.SetMaximum(max(1, byteCount)) }

// offer admits a body while there is room, and then only if it would have been a hit had its previous miss been admitted.
func (c largeBodies) offer(hash body.Hash, data []byte) {
	if limit := c.entries.GetMaximum(); c.misses.recordMiss(hash, len(data), limit) || c.getUsedBytes()+uint64(len(data)) <= limit {
		c.add(hash, bytes.Clone(data))
	}
}

const (
	smallShardCount = 16
	// A cache's map takes about 30 bytes per entry. That is an eighth of a chunk for bodies of 200 bytes.
	smallChunkCost = chunkcache.ChunkSize * 9 / 8
)

// smallBodies packs bodies into chunks. As separate objects, two million of them would keep the garbage
// collector running for much of the time.
type smallBodies [smallShardCount]struct {
	sync.RWMutex
	chunkcache.Cache
}

func newSmallBodies(capacityBytes uint64) *smallBodies {
	c := &smallBodies{}
	for index := range c {
		c[index].Cache = chunkcache.New(int(capacityBytes/smallShardCount/smallChunkCost), maphash.MakeSeed())
	}
	return c
}

func (c *smallBodies) get(hash body.Hash) ([]byte, bool) {
	shard := &c[hash[0]%smallShardCount]
	shard.RLock()
	data, isOld, ok := shard.GetWithAge(hash[:])
	shard.RUnlock()
	if !ok {
		return nil, false
	}
	if isOld {
		c.add(hash, data)
	}
	return data, true
}

func (c *smallBodies) add(hash body.Hash, data []byte) {
	shard := &c[hash[0]%smallShardCount]
	shard.Lock()
	defer shard.Unlock()
	if _, isOld, ok := shard.GetWithAge(hash[:]); isOld || !ok {
		shard.Put(hash[:], data)
	}
}

func (c *smallBodies) offer(hash body.Hash, data []byte) { c.add(hash, data) }

func (c *smallBodies) getUsedBytes() (total uint64) {
	for index := range c {
		c[index].RLock()
		total += uint64(c[index].GetChunkCount()) * smallChunkCost
		c[index].RUnlock()
	}
	return total
}

func (c *smallBodies) setLimit(byteCount uint64) {
	for index := range c {
		c[index].Lock()
		c[index].SetLimit(int(byteCount / smallShardCount / smallChunkCost))
		c[index].Shrink()
		c[index].Unlock()
	}
}
