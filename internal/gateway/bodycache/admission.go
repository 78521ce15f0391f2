package bodycache

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/corvane/certkv/internal/cluster/body"
)

// missHistory keeps bodies that are read once out of a full cache, where each would cost an allocation and
// a copy. It forgets a body whose slot another one takes.
type missHistory struct {
	// missedKiB is the total size of all misses, and wraps around.
	missedKiB atomic.Uint32
	// A slot holds 32 bits of a hash, and missedKiB at that body's last miss.
	slots [1 << 15]atomic.Uint64
}

// recordMiss reports whether the misses since the body's previous one add up to at most windowBytes.
func (h *missHistory) recordMiss(hash body.Hash, size int, windowBytes uint64) (isRepeated bool) {
	tag, missedKiB := binary.LittleEndian.Uint32(hash[8:]), h.missedKiB.Add(uint32(size>>10))
	slot := &h.slots[binary.LittleEndian.Uint32(hash[12:])%uint32(len(h.slots))]
	previous := slot.Swap(uint64(tag)<<32 | uint64(missedKiB))
	return uint32(previous>>32) == tag && uint64(missedKiB-uint32(previous))<<10 <= windowBytes
}
