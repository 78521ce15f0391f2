// Package keycache holds an edge process's heads and values, and decides when one may answer a get. It performs no I/O.
package keycache

import (
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/platform/bootclock"
)

const (
	keyFloorCount    = 1 << 18
	tenantFloorCount = 1 << 16
	// maxReaderCount bounds the tokens that an entry remembers. A further one replaces the oldest.
	maxReaderCount = 8
)

// Key names one key of one tenant.
type Key struct {
	TenantID uint64
	Name     string
}

// Item is a key's state as a gateway has reported it. It is immutable.
type Item struct {
	// Version is 0 for an absent key.
	Version                     uint64
	Hash, ContentType, Metadata string
	// ExpiresAt is in Unix seconds, or 0.
	ExpiresAt int64
	// Lifetime, with ExpiresAt, is the time from the sending of the request before which the key does not expire.
	Lifetime time.Duration
	// Value has the hash Hash.
	Value []byte
}

// Ticket places the sending of a request in time, and among the replies and writes of this process.
type Ticket struct {
	SentAt   bootclock.Reading
	sequence uint64
}

// Cache answers a get only with a state that is at least as new as every reply and every write of that key that this
// process has finished. It is safe for concurrent use.
//
// Overlapping requests can be answered in any order, and an absent key has no version, so the cache never compares
// states. A reply confirms an entry only if no different state, write or eviction of its key was recorded after its
// request was sent. Each such event raises the key's floor. Floors are shared by hash, which costs only a miss, and
// which spares every request in progress a record of its own.
type Cache struct {
	seed     maphash.Seed
	sequence atomic.Uint64

	mutex        sync.Mutex
	entries      *entryStore
	keyFloors    [keyFloorCount]uint64
	tenantFloors [tenantFloorCount]uint64 // These also end the confirmations that entries have.
}

type entry struct {
	key  Key
	item *Item
	// confirmation is the latest request that has shown item to be current, or zero.
	confirmation Ticket
	// repliedAt is the sequence number at the last reply.
	repliedAt uint64
	// readerIDs are the tokens to which a gateway has shown this key.
	readerIDs []uint64
}

// New returns an empty cache.
func New(capacityBytes int64) *Cache {
	return &Cache{seed: maphash.MakeSeed(), entries: newEntryStore(capacityBytes)}
}

// GetAge returns the larger of the boot clock's and the wall clock's advance, because the pause of a virtual machine
// stops the first, and a step may set the second back.
func GetAge(earlier, now bootclock.Reading) time.Duration {
	bootAge := now.Now.Sub(earlier.Now) + now.Suspended - earlier.Suspended
	return max(bootAge, time.Duration(now.UnixMs-earlier.UnixMs)*time.Millisecond)
}

// IssueTicket precedes the sending of a read.
func (c *Cache) IssueTicket(now bootclock.Reading) Ticket { return Ticket{now, c.sequence.Add(1)} }

func (c *Cache) getKeyFloor(key Key) *uint64 {
	return &c.keyFloors[maphash.Comparable(c.seed, key)%keyFloorCount]
}

func (c *Cache) getTenantFloor(tenantID uint64) *uint64 {
	return &c.tenantFloors[maphash.Comparable(c.seed, tenantID)%tenantFloorCount]
}

// Find returns the key's last item, or nil. Unless it is fresh, it may only save the transfer of its value. It is fresh
// if it was current less than maxAge ago, has not expired, and a gateway has let the token readerID read the key.
func (c *Cache) Find(key Key, readerID uint64, maxAge time.Duration, now bootclock.Reading) (item *Item, isFresh bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	found := c.entries.findEntry(key, true)
	if found == nil {
		return nil, false
	}
	item, age := found.item, GetAge(found.confirmation.SentAt, now)
	// ExpiresAt also counts, because a group that is uncertain of the time reports the lifetime by its earliest.
	isLive := item.ExpiresAt == 0 || age < item.Lifetime && now.UnixMs < item.ExpiresAt*1000
	isConfirmed := found.confirmation.sequence > *c.getTenantFloor(key.TenantID)
	return item, isConfirmed && maxAge > 0 && age < maxAge && isLive && slices.Contains(found.readerIDs, readerID)
}

// RecordItem takes the reply to a get of the token readerID, before its caller sees it.
func (c *Cache) RecordItem(key Key, readerID uint64, ticket Ticket, item *Item) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	floor, now := c.getKeyFloor(key), c.sequence.Add(1)
	current := c.entries.findEntry(key, false)
	if current == nil {
		current = &entry{key: key, item: item}
	} else if current.item.Version != item.Version || current.item.Hash != item.Hash {
		if ticket.sequence < current.repliedAt { // Either state may be the newer one.
			*floor = now
		}
		current.item, current.confirmation = item, Ticket{}
	}
	if ticket.sequence > max(*floor, current.confirmation.sequence) {
		current.item, current.confirmation = item, ticket
	}
	current.repliedAt = now
	if !slices.Contains(current.readerIDs, readerID) {
		current.readerIDs = append(current.readerIDs[max(len(current.readerIDs)+1-maxReaderCount, 0):], readerID)
	}
	c.entries.storeEntry(current, func(evicted *entry) {
		evictedFloor := c.getKeyFloor(evicted.key)
		*evictedFloor = max(*evictedFloor, evicted.repliedAt)
	})
}

// RecordVersion takes a reply that has shown the key's version, or 0 for an absent key, but not its value.
func (c *Cache) RecordVersion(key Key, version uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if current := c.entries.findEntry(key, false); current != nil && current.item.Version == version {
		current.repliedAt = c.sequence.Add(1)
		return
	}
	c.invalidateLocked(key)
}

// InvalidateKey follows a write of key, whatever its outcome. The value stays, because the key may still have it.
func (c *Cache) InvalidateKey(key Key) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.invalidateLocked(key)
}

func (c *Cache) invalidateLocked(key Key) {
	*c.getKeyFloor(key) = c.sequence.Add(1)
	if current := c.entries.findEntry(key, false); current != nil {
		current.confirmation = Ticket{}
	}
}

// InvalidateTenant is InvalidateKey for all keys of a tenant.
func (c *Cache) InvalidateTenant(tenantID uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	*c.getTenantFloor(tenantID) = c.sequence.Add(1)
}

// InvalidateAll is InvalidateTenant for an unknown tenant.
func (c *Cache) InvalidateAll() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.sequence.Add(1)
	for index := range c.tenantFloors {
		c.tenantFloors[index] = now
	}
}

// GetUsedBytes returns the memory of all entries.
func (c *Cache) GetUsedBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.entries.usedBytes
}
