// Package buffer recycles byte slices by size class, so that moving a body causes no garbage
// collection work. The garbage collector releases idle buffers.
package buffer

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"unsafe"
)

const (
	minShift = 8
	maxShift = 25
	// Four classes per doubling limit the unused capacity to 25% of the length.
	stepShift  = 2
	classCount = (maxShift-minShift)<<stepShift + 1
	// Huge pages for smaller buffers would mostly add to the memory of idle processes.
	minHugePageBytes = 1 << 20

	// MaxPooledSize is the largest length that Get serves from the pool.
	MaxPooledSize = 1 << maxShift
)

// pools holds pointers to first bytes: storing a slice in an interface would allocate. It is
// process-wide, like the allocator that it fronts, so a buffer can pass between packages.
var pools [classCount]sync.Pool

// IsHeapInHugePages makes Get request none. A request waits for the process's page faults in progress.
var IsHeapInHugePages atomic.Bool

// Get returns a slice of the given length with undefined contents. Passing it to Put is optional.
func Get(length int) []byte { return getBuffer(length, !IsHeapInHugePages.Load()) }

func getBuffer(length int, shouldRequestHugePages bool) []byte {
	if length > MaxPooledSize {
		return make([]byte, length)
	}
	class, capacity := selectClass(length)
	if first, ok := pools[class].Get().(*byte); ok {
		return unsafe.Slice(first, capacity)[:length] //nolint:gosec // Put checked the capacity.
	}
	data := make([]byte, length, capacity)
	if shouldRequestHugePages && capacity >= minHugePageBytes {
		requestHugePages(data)
	}
	return data
}

// Put recycles a slice that Get returned, at any length. The caller must own the whole slice and
// must not use it afterwards. A slice whose capacity is not a size class, such as nil, is ignored.
func Put(data []byte) {
	if cap(data) > MaxPooledSize {
		return
	}
	if class, capacity := selectClass(cap(data)); capacity == cap(data) {
		if erasesOnPut {
			clear(data[:capacity])
		}
		pools[class].Put(&data[:1][0])
	}
}

// GetCopy returns a copy of data in a slice from Get, with room for at least capacity bytes.
func GetCopy(data []byte, capacity int) []byte {
	return append(Get(max(len(data), capacity))[:0], data...)
}

// Grow is GetCopy for a queue, and recycles data. It requests no huge pages: in a virtual machine, the first touch
// of one can take 15 ms, during which the queue's users would wait and its backlog would grow.
func Grow(data []byte, capacity int) []byte {
	defer Put(data)
	return append(getBuffer(max(len(data), capacity), false)[:0], data...)
}

// PutAll calls Put for each slice.
func PutAll(parts [][]byte) {
	for _, data := range parts {
		Put(data)
	}
}

// CountBytes returns the total length of parts.
func CountBytes(parts [][]byte) (length int) {
	for _, data := range parts {
		length += len(data)
	}
	return length
}

// Join returns the concatenation of parts in a slice from Get, and recycles them.
func Join(parts [][]byte) []byte {
	joined := Get(CountBytes(parts))[:0]
	for _, data := range parts {
		joined = append(joined, data...)
		Put(data)
	}
	return joined
}

// selectClass returns the smallest class that holds length bytes, and its capacity.
func selectClass(length int) (class, capacity int) {
	if length <= 1<<minShift {
		return 0, 1 << minShift
	}
	exponent := bits.Len(uint(length-1)) - 1
	stepCount := (length-1)>>(exponent-stepShift) + 1
	return (exponent-minShift)<<stepShift + stepCount - 1<<stepShift, stepCount << (exponent - stepShift)
}
