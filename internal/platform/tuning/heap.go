// Package tuning adapts the Go runtime to a long-running server. Its settings apply to the whole process,
// so only the command calls it.
package tuning

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/corvane/certkv/internal/platform/buffer"
)

// UseHugePages asks for transparent huge pages in the first byteCount bytes of the heap, which the runtime
// fills first. It uses address space, not memory. Most systems give huge pages only on request, and a request
// of a server touches little memory in many places, so its cost is dominated by address translation.
func UseHugePages(byteCount int64) {
	// RLIMIT_DATA counts address space that is writable.
	byteCount = min(byteCount, int64(FindMemoryLimit())/2)
	const regionBytes = 256 << 20 // small enough for the kernel's overcommit check
	previousPercent := debug.SetGCPercent(-1)
	var regions [][]byte
	var pageAddresses []uintptr
	for ; byteCount > 0; byteCount -= regionBytes {
		region := make([]byte, min(byteCount, regionBytes))
		_ = unix.Madvise(region, unix.MADV_HUGEPAGE) // fails only on a kernel without huge pages
		regions = append(regions, region)
		for page := range slices.Chunk(region, hugePageBytes) {
			pageAddresses = append(pageAddresses, uintptr(unsafe.Pointer(&page[0]))) //nolint:gosec // The runtime never unmaps its heap.
		}
	}
	runtime.KeepAlive(regions)
	debug.SetGCPercent(previousPercent)
	debug.FreeOSMemory()
	buffer.IsHeapInHugePages.Store(true)
	go (&prefaulter{pageAddresses: pageAddresses}).followHeap()
}

// SetHeadroom makes the heap grow between collections by percent of its live size, and by at least
// minBytes. The default of 100% collects a small heap too often and doubles a large cache. GOGC overrides it.
func SetHeadroom(percent int, minBytes uint64) {
	SetBoundedHeadroom(percent, minBytes, math.MaxUint64/100)
}

// SetBoundedHeadroom is SetHeadroom with a growth of at most maxBytes, or minPercent if that is more.
func SetBoundedHeadroom(percent int, minBytes, maxBytes uint64) {
	const minPercent = 25
	if os.Getenv("GOGC") != "" {
		return
	}
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	// The runtime's smallest heap is 4 MiB times the percentage.
	liveBytes := max(sample[0].Value.Uint64(), 4<<20)
	debug.SetGCPercent(max(min(percent, max(int(100*maxBytes/liveBytes), minPercent)), int(100*minBytes/liveBytes)))
	runtime.AddCleanup(new([64]byte), func(struct{}) { SetBoundedHeadroom(percent, minBytes, maxBytes) }, struct{}{}) // runs after the next collection
}
