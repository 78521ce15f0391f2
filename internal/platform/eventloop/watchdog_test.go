package eventloop

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const watchdogTestTimeout = 20 * time.Second

func TestBlockedJobStopsNeitherItsChunkNorTimersNorFlushes(t *testing.T) {
	for _, isFlush := range []bool{false, true} {
		loop, release := startLoop(t), make(chan struct{})
		t.Cleanup(func() { close(release) })
		post := map[bool]func(func()){false: loop.Post, true: loop.PostFlush}[isFlush]
		var runCount atomic.Int64
		countRun := func() { runCount.Add(1) }
		loop.Post(func() {
			post(countRun)
			post(func() {
				loop.NewTimer(countRun).Set(time.Now())
				loop.PostFlush(countRun)
				<-release
			})
			for range chunkLength {
				post(countRun)
			}
		})
		require.Eventually(t, func() bool { return runCount.Load() == chunkLength+3 }, watchdogTestTimeout, time.Millisecond)
	}
}

func TestReplacedRunnerRepeatsNoJob(t *testing.T) {
	loop, release := startLoop(t), make(chan struct{})
	var runCount atomic.Int64
	loop.Go(func(*Task) { <-release }, func(*Task) { runCount.Add(1) })
	func() {
		defer close(release)
		require.Eventually(t, func() bool { return runCount.Load() > 0 }, watchdogTestTimeout, time.Millisecond)
	}()
	loop.Close()
	require.EqualValues(t, 1, runCount.Load())
}

func TestEndlessBacklogDoesNotStopPolls(t *testing.T) {
	loop := startLoop(t)
	var hasFired atomic.Bool
	defer hasFired.Store(true)
	var repeatJob func()
	repeatJob = func() {
		if !hasFired.Load() {
			loop.Post(repeatJob)
		}
	}
	loop.Post(func() {
		loop.NewTimer(func() { hasFired.Store(true) }).Set(time.Now())
		repeatJob()
	})
	require.Eventually(t, hasFired.Load, watchdogTestTimeout, time.Millisecond)
	require.Eventually(t, func() bool { return !loop.IsBacklogged() }, watchdogTestTimeout, time.Millisecond)
}
