package bodycache

import (
	"github.com/maypok86/otter/v2"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/platform/buffer"
)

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

func (c largeBodies) add(hash body.Hash, data []byte) { c.entries.SetIfAbsent(hash, data) }

func (c largeBodies) getUsedBytes() uint64 { return c.entries.WeightedSize() }

func (c largeBodies) setLimit(byteCount uint64) { c.entries.SetMaximum(max(1, byteCount)) }

// offer admits a body while there is room, and then only if it would have been a hit had its previous miss been admitted.
func (c largeBodies) offer(hash body.Hash, data []byte) {
	if limit := c.entries.GetMaximum(); c.misses.recordMiss(hash, len(data), limit) || c.getUsedBytes()+uint64(len(data)) <= limit {
		c.add(hash, buffer.Clone(data))
	}
}
