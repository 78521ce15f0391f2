package pace

import (
	"sync"
	"time"
)

const (
	// sliceDuration is how long background work runs between two chances to pause.
	sliceDuration = 500 * time.Microsecond
	// A longer slice has waited for the disk or for a core, which costs other goroutines nothing.
	maxChargedDuration = 4 * time.Millisecond
	// A wait for a core shows that others need it, so it is charged, but only up to this multiple of the CPU time.
	maxChargeFactor = 2
	// Shorter pauses accumulate, because a sleep takes about a millisecond.
	minPause           = time.Millisecond
	stepsPerClockCheck = 16
	comparisonsPerStep = 64
	backgroundShare    = 0.25
)

// Throttle limits the background work that uses it to a quarter of the cores, in short slices. The Go
// scheduler has no priorities: it preempts a goroutine only after 10 ms, and polls the network no sooner while
// all cores are busy. A nil Throttle never pauses.
type Throttle struct {
	// ReadThreadTime optionally returns the calling thread's CPU time. It bounds what a slice is charged for its wait
	// for a core, which on busy cores is many times its work.
	ReadThreadTime func() time.Duration

	coreCount float64
	getShare  func(now time.Time) float64 // the fraction of coreCount, or nil
	now       func() time.Time
	sleep     func(time.Duration)
	// runAtLowPriority is nil, or runs the jobs of Run while the share is reduced.
	runAtLowPriority func(job func())

	mutex sync.Mutex
	// resumeAt is when the allowed cores would have finished all work so far.
	resumeAt time.Time
}

// NewThrottle returns a Throttle for a process that may use coreCount cores.
func NewThrottle(coreCount int) *Throttle {
	return &Throttle{coreCount: backgroundShare * float64(coreCount), now: time.Now, sleep: time.Sleep}
}

// NewScaledThrottle is NewThrottle with only the fraction of its cores that getShare returns.
func NewScaledThrottle(coreCount int, getShare func(now time.Time) float64) *Throttle {
	throttle := NewThrottle(coreCount)
	throttle.getShare = getShare
	return throttle
}

// NewYieldingThrottle is NewScaledThrottle for work that no request waits for, and that goes through Run.
func NewYieldingThrottle(coreCount int, getShare func(now time.Time) float64, runAtLowPriority func(job func())) *Throttle {
	throttle := NewScaledThrottle(coreCount, getShare)
	throttle.runAtLowPriority = runAtLowPriority
	return throttle
}

// DivideShare returns a separate Throttle whose share is that of t divided by divisor.
func (t *Throttle) DivideShare(divisor float64) *Throttle {
	if t == nil {
		return nil
	}
	return &Throttle{coreCount: t.coreCount / divisor, getShare: t.getShare, now: t.now, sleep: t.sleep}
}

// Work is one goroutine's use of a Throttle. The zero Work never pauses.
type Work struct {
	throttle                   *Throttle
	sliceThreadTime            time.Duration // at sliceStart
	sliceStart                 time.Time
	stepCount, comparisonCount int
}

// StartWork begins a computation. Time until the last call of Pause counts as work.
func (t *Throttle) StartWork() Work {
	if t == nil {
		return Work{}
	}
	work := Work{throttle: t}
	work.startSlice()
	return work
}

// Run calls compute with a new Work. A yielding Throttle whose share is reduced does so on a thread of low priority,
// so compute must hold no lock for longer than an instant.
func (t *Throttle) Run(compute func(*Work)) {
	job := func() {
		work := t.StartWork()
		compute(&work)
	}
	if t != nil && t.runAtLowPriority != nil && t.getShare(t.now()) < 1 {
		t.runAtLowPriority(job)
	} else {
		job()
	}
}

// CountStep follows each step of at most some tens of microseconds, and pauses at the end of a slice.
func (w *Work) CountStep() {
	w.stepCount++
	if w.throttle != nil && w.stepCount%stepsPerClockCheck == 0 && w.throttle.now().Sub(w.sliceStart) >= sliceDuration {
		w.Pause()
	}
}

// CountComparison is CountStep for the far shorter steps of a sort.
func (w *Work) CountComparison() {
	if w.comparisonCount++; w.comparisonCount%comparisonsPerStep == 0 {
		w.CountStep()
	}
}

// Pause ends the current slice, and sleeps if the work has exceeded its share. The caller holds no lock.
func (w *Work) Pause() {
	t := w.throttle
	if t == nil {
		return
	}
	if delay := t.chargeSlice(w.getChargedStart()); delay >= minPause {
		t.sleep(delay)
	}
	w.startSlice()
}

func (w *Work) startSlice() {
	w.sliceStart = w.throttle.now()
	if w.throttle.ReadThreadTime != nil {
		w.sliceThreadTime = w.throttle.ReadThreadTime()
	}
}

// getChargedStart returns when the slice would have started with only the waits that are charged.
func (w *Work) getChargedStart() time.Time {
	t := w.throttle
	if t.ReadThreadTime == nil {
		return w.sliceStart
	}
	cpuTime := t.ReadThreadTime() - w.sliceThreadTime
	now := t.now()
	elapsed := now.Sub(w.sliceStart)
	if cpuTime < 0 || cpuTime > elapsed { // The goroutine has changed threads.
		cpuTime = sliceDuration
	}
	return now.Add(-min(elapsed, maxChargeFactor*cpuTime))
}

func (t *Throttle) chargeSlice(start time.Time) (delay time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.now()
	charged := min(now.Sub(start), maxChargedDuration)
	// The allowance makes up for a sleep that ended late.
	if earliest := now.Add(-charged - minPause); t.resumeAt.Before(earliest) {
		t.resumeAt = earliest
	}
	coreCount := t.coreCount
	if t.getShare != nil {
		coreCount *= t.getShare(now)
	}
	t.resumeAt = t.resumeAt.Add(time.Duration(float64(charged) / coreCount))
	return t.resumeAt.Sub(now)
}
