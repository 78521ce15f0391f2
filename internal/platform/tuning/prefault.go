package tuning

import (
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"
)

const (
	hugePageBytes = 2 << 20
	// The lookahead is the size of the heap, within these bounds. The upper one has room for a new memtable.
	minLookaheadBytes = 16 << 20
	maxLookaheadBytes = 64 << 20
	// The interval doubles while the heap does not grow.
	minPrefaultInterval = 20 * time.Millisecond
	maxPrefaultInterval = 320 * time.Millisecond
)

// prefaulter keeps the huge pages resident that the heap will use next. In a virtual machine, the first touch of one
// can take 5 ms, during which an event loop would serve no tenant.
type prefaulter struct {
	pageAddresses        []uintptr
	usedCount, nextIndex int
}

func (p *prefaulter) followHeap() {
	for interval := minPrefaultInterval; ; interval = min(2*interval, maxPrefaultInterval) {
		if p.populateBeyond(measureRetainedHeap()) {
			interval = minPrefaultInterval
		}
		time.Sleep(interval)
	}
}

func (p *prefaulter) populateBeyond(heapBytes int) (hasGrown bool) {
	usedCount := heapBytes / hugePageBytes
	if usedCount < p.usedCount || usedCount > p.nextIndex { // The runtime has returned pages, or has overtaken.
		p.nextIndex = usedCount
	}
	hasGrown, p.usedCount = usedCount > p.usedCount, usedCount
	lookaheadCount := min(max(heapBytes, minLookaheadBytes), maxLookaheadBytes) / hugePageBytes
	for ; p.nextIndex < min(usedCount+lookaheadCount, len(p.pageAddresses)); p.nextIndex++ {
		// It changes no content, so the runtime may be using the page. It fails before Linux 5.14.
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, p.pageAddresses[p.nextIndex], 1, unix.MADV_POPULATE_WRITE)
	}
	return hasGrown
}

// measureRetainedHeap returns the bytes that the runtime has used and not returned. It prefers the lowest addresses.
func measureRetainedHeap() (byteCount int) {
	const prefix = "/memory/classes/heap/"
	samples := []metrics.Sample{{Name: prefix + "objects:bytes"}, {Name: prefix + "unused:bytes"}, {Name: prefix + "free:bytes"}, {Name: prefix + "stacks:bytes"}}
	metrics.Read(samples)
	for _, sample := range samples {
		byteCount += int(sample.Value.Uint64())
	}
	return byteCount
}
