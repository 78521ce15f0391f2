package jsonstring

import (
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
)

const (
	// A piece takes longer than the wakeup of the goroutine that processes it.
	pieceBytes = 128 << 10
	// Memory bandwidth limits more workers, and each can search one piece beyond the end of a string.
	maxWorkerCount = 8
)

// runInParallel calls run for the indexes from 0 to count-1, which start in order, until a call returns false.
// A panic continues on the caller's goroutine, where the fault of a truncated, mapped file can be recovered.
func runInParallel(count int, run func(index int) bool) {
	var nextIndex atomic.Int64
	var workers sync.WaitGroup
	causes := make([]any, min(count, maxWorkerCount, runtime.GOMAXPROCS(0)))
	for worker := range causes {
		workers.Go(func() {
			defer func() { causes[worker] = recover() }()
			debug.SetPanicOnFault(true)
			for index := int(nextIndex.Add(1) - 1); index < count; index = int(nextIndex.Add(1) - 1) {
				if !run(index) {
					nextIndex.Store(int64(count))
				}
			}
		})
	}
	workers.Wait()
	for _, cause := range causes {
		if cause != nil {
			panic(cause)
		}
	}
}
