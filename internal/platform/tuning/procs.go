package tuning

import (
	"context"
	"runtime"
	"syscall"
	"time"

	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	procsInterval = 100 * time.Millisecond
	// The count doubles once the process uses growthLoad of it, and halves after shrinkDelay below shrinkLoad.
	growthLoad  = 0.9
	shrinkLoad  = 0.25
	shrinkDelay = 2 * time.Second
)

// ScaleProcs keeps GOMAXPROCS near the number of cores that the process uses, and at most at its present value, until
// ctx ends. With an idle processor, the runtime wakes a thread for every goroutine that becomes ready, which nearly
// doubles the cost of a short request.
func ScaleProcs(ctx context.Context) {
	scaler := procsScaler{count: 1, maxCount: runtime.GOMAXPROCS(1)}
	for sampledAt, usedTime := time.Now(), readCPUTime(); pace.Sleep(ctx, procsInterval); {
		previousCount, elapsed, used := scaler.count, time.Since(sampledAt), readCPUTime()-usedTime
		sampledAt, usedTime = sampledAt.Add(elapsed), usedTime+used
		scaler.recordLoad(used.Seconds()/elapsed.Seconds(), elapsed)
		if scaler.count != previousCount {
			runtime.GOMAXPROCS(scaler.count)
		}
	}
}

type procsScaler struct {
	count, maxCount int
	quietTime       time.Duration
}

func (s *procsScaler) recordLoad(usedCores float64, elapsed time.Duration) {
	load := usedCores / float64(s.count)
	s.quietTime += elapsed
	switch {
	case load > growthLoad:
		s.count, s.quietTime = min(2*s.count, s.maxCount), 0
	case load > shrinkLoad:
		s.quietTime = 0
	case s.quietTime >= shrinkDelay:
		s.count, s.quietTime = max(s.count/2, 1), 0
	}
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
