package bodycache

import (
	"math"

	"github.com/corvane/certkv/internal/cluster/body"
)

// classCache caches the bodies of one range of sizes.
type classCache interface {
	get(hash body.Hash) ([]byte, bool)
	// add may keep data, and offer does not.
	add(hash body.Hash, data []byte)
	offer(hash body.Hash, data []byte)
	getUsedBytes() uint64
	setLimit(byteCount uint64)
}

// A miss has a fixed cost besides its bytes, so a byte of a small body saves more than a byte of a large
// one. Eviction by frequency alone ignores that: it lets one large body displace hundreds of small ones.
// So each size class is guaranteed a share of the cache.
var sizeClasses = [...]struct {
	maxSize int
	percent uint64
}{{MaxSmallSize, 30}, {64 << 10, 25}, {math.MaxInt, 45}}
