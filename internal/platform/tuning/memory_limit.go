package tuning

import (
	"math"
	"os"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"golang.org/x/sys/unix"
)

// fullDefaultsBytes has room for the fixed default sizes of any role, and for the heap's headroom.
const fullDefaultsBytes = 4 << 30

// MemoryLimit is the number of bytes that the process may use, or math.MaxInt64.
type MemoryLimit int64

// FindMemoryLimit returns the lower of the cgroup's limit and RLIMIT_DATA. A limit that cannot be read counts as none.
func FindMemoryLimit() MemoryLimit { return findMemoryLimit(memlimit.FromCgroup, readDataLimit) }

func findMemoryLimit(providers ...memlimit.Provider) MemoryLimit {
	limit := uint64(math.MaxInt64)
	for _, readLimit := range providers {
		if byteCount, err := readLimit(); err == nil {
			limit = min(limit, byteCount)
		}
	}
	return MemoryLimit(limit)
}

func readDataLimit() (uint64, error) {
	var limit unix.Rlimit
	err := unix.Getrlimit(unix.RLIMIT_DATA, &limit)
	return limit.Cur, err
}

// SelectSize returns configuredBytes, unless that is 0 and the limit is too low for the fixed defaults.
// It then returns fraction of the limit, and at least minBytes.
func (l MemoryLimit) SelectSize(configuredBytes int64, fraction float64, minBytes int64) int64 {
	if configuredBytes != 0 || l >= fullDefaultsBytes {
		return configuredBytes
	}
	return max(int64(fraction*float64(l)), minBytes)
}

// BoundHeap gives up the heap's headroom before the process reaches the limit. GOMEMLIMIT overrides it.
func (l MemoryLimit) BoundHeap() {
	if l != math.MaxInt64 && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(l) / 100 * 85)
	}
}
