package bodycache

import (
	"hash/maphash"
	"sync"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/platform/chunkcache"
)

const (
	smallShardCount = 16
	// A cache's map takes about 30 bytes per entry. That is an eighth of a chunk for bodies of 200 bytes.
	smallChunkCost = chunkcache.ChunkSize * 9 / 8
)

// smallBodies packs bodies into chunks. As separate objects, two million of them would keep the garbage
// collector running for much of the time.
type smallBodies [smallShardCount]smallShard

type smallShard struct {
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

func (c *smallBodies) getShard(entryKey []byte) *smallShard { return &c[entryKey[0]%smallShardCount] }

func (c *smallBodies) get(hash body.Hash) ([]byte, bool) { return c.getEntry(hash[:]) }

func (c *smallBodies) getEntry(entryKey []byte) ([]byte, bool) {
	shard := c.getShard(entryKey)
	shard.RLock()
	data, isOld, ok := shard.GetWithAge(entryKey)
	shard.RUnlock()
	if !ok {
		return nil, false
	}
	if isOld {
		shard.addEntry(entryKey, data)
	}
	return data, true
}

func (c *smallBodies) add(hash body.Hash, data []byte) { c.getShard(hash[:]).addEntry(hash[:], data) }

// addEntry keeps an entry that is not close to eviction.
func (s *smallShard) addEntry(entryKey, data []byte) {
	s.Lock()
	defer s.Unlock()
	if _, isOld, ok := s.GetWithAge(entryKey); isOld || !ok {
		s.Put(entryKey, data)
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
