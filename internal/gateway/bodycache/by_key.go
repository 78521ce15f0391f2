package bodycache

import (
	"encoding/binary"
	"hash/maphash"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// KeyValue is the value that a key had when it was cached. It is current only if a head has Hash.
type KeyValue struct {
	Hash []byte // empty if the key is not cached
	Data []byte // must not be modified
}

// getEntryKey is shorter than a hash, so it names no body. A collision causes only a miss.
func (c *Cache) getEntryKey(indexKey []byte) (entryKey [8]byte) {
	binary.LittleEndian.PutUint64(entryKey[:], maphash.Bytes(c.keys.seed, indexKey))
	return entryKey
}

// GetByKey returns the value of the last AddByKey for indexKey, which a lookup then need not return.
func (c *Cache) GetByKey(indexKey []byte) KeyValue {
	entryKey := c.getEntryKey(indexKey)
	entry, ok := c.small.getEntry(entryKey[:])
	if !ok {
		return KeyValue{}
	}
	return KeyValue{Hash: entry[:body.HashSize], Data: entry[body.HashSize:]}
}

// AddByKey caches a copy of a verified value of at most MaxSmallSize bytes.
func (c *Cache) AddByKey(indexKey []byte, hash body.Hash, data []byte) {
	entryKey := c.getEntryKey(indexKey)
	shard := c.small.getShard(entryKey[:])
	shard.Lock()
	defer shard.Unlock()
	shard.Put(entryKey[:], hash[:], data)
}

// IsCachedByKey reports whether a value of size bytes is cached under its key, here and in its index leader.
func IsCachedByKey(size int) bool { return size > 0 && size <= wire.MaxCachedValueSize }
