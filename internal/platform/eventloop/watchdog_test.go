package eventloop

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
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

func TestSpinningJobOfAnIdleLoopIsReplaced(t *testing.T) {
	// With one processor, the runtime preempts the job only after a Go timer has woken its monitor thread.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	loop, finished := startLoop(t), make(chan bool, 1)
	var hasNextJobRun atomic.Bool
	loop.NewTimer(func() {
		loop.Post(func() { hasNextJobRun.Store(true) })
		for deadline := time.Now().Add(watchdogTestTimeout); !hasNextJobRun.Load() && time.Now().Before(deadline); {
			continue
		}
		finished <- hasNextJobRun.Load()
	}).Set(time.Now().Add(4 * watchdogInterval))
	require.True(t, <-finished)
}

func TestWatchdogTimerStopsWithTheLastJob(t *testing.T) {
	loop, finished := startLoop(t), make(chan struct{})
	loop.Post(func() { close(finished) })
	<-finished
	var setting unix.ItimerSpec
	var err error
	require.Eventually(t, func() bool {
		loop.mutex.Lock()
		defer loop.mutex.Unlock()
		err = unix.TimerfdGettime(loop.watchdog.timer, &setting)
		return loop.runnerCount == 0
	}, watchdogTestTimeout, time.Millisecond)
	require.NoError(t, err)
	require.Zero(t, setting.Value)
}

func TestWatchdogTimerStaysSetOnlyBetweenFrequentTurns(t *testing.T) {
	var w watchdog
	require.NoError(t, w.open(func() bool { return false }))
	t.Cleanup(func() {
		setTimerDescriptor(w.timer, time.Nanosecond)
		w.reader.Wait()
		require.NoError(t, unix.Close(w.timer))
	})
	now := Instant(0)
	for _, step := range []struct {
		gap           time.Duration
		isExpectedSet bool
	}{{10 * time.Millisecond, false}, {time.Millisecond, true}, {10 * time.Millisecond, false}} {
		for range 100 {
			now += Instant(step.gap)
			w.setTimer()
			w.recordTurnEnd(now)
		}
		require.Equal(t, step.isExpectedSet, w.isSet, "turns every %s", step.gap)
	}
}
