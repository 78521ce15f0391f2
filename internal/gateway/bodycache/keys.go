package bodycache

import (
	"hash/maphash"
	"sync"

	"github.com/corvane/certkv/internal/cluster/body"
)

// There is one slot for this many bytes of the cache, which is about two for each large body.
const bytesPerKeySlot = 16 << 10

// keyBodies remembers the large bodies of recently used keys, so that an overwritten body leaves the cache at
// once. Its past hits would otherwise keep it there, in place of its successor. A slot is only a hint: a wrong
// or lost one costs a fetch.
type keyBodies struct {
	seed  maphash.Seed
	mutex sync.Mutex
	slots []keyBody
}

type keyBody struct {
	keyHash uint64
	hash    body.Hash
	size    int
}

func newKeyBodies(capacityBytes uint64) *keyBodies {
	return &keyBodies{seed: maphash.MakeSeed(), slots: make([]keyBody, 1+capacityBytes/bytesPerKeySlot)}
}

// RecordCurrentBody records the body that indexKey has now, with size 0 for none, and evicts the one that it had.
func (c *Cache) RecordCurrentBody(indexKey []byte, hash body.Hash, size int) {
	keys := c.keys
	current := keyBody{maphash.Bytes(keys.seed, indexKey), hash, size}
	slot := &keys.slots[current.keyHash%uint64(len(keys.slots))]
	keys.mutex.Lock()
	previous := *slot
	isSameKey := previous.keyHash == current.keyHash
	if isSameKey || size > MaxSmallSize {
		*slot = current
	}
	keys.mutex.Unlock()
	if class, isLarge := c.getClass(previous.size).(largeBodies); isLarge && isSameKey && previous.hash != hash {
		class.evictPieces(previous.hash, previous.size)
	}
}
