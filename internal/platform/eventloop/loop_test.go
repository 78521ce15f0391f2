package eventloop

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/corvane/certkv/internal/platform/pace"
)

func startLoop(t *testing.T) *Loop {
	t.Helper()
	loop, err := New()
	require.NoError(t, err)
	t.Cleanup(loop.Close)
	return loop
}

// A lost wakeup leaves a task parked, and the test times out.
func TestTasksLoseNoWakeup(t *testing.T) {
	const taskCount, roundCount = 300, 200
	loop := startLoop(t)
	var sentCount atomic.Int64
	batcher := NewScheduledBatcher(loop, func(now time.Time) time.Time { return pace.GetNextMultiple(now, pace.PollInterval) }, func(events []*Event) {
		sentCount.Add(int64(len(events)))
		for _, event := range events {
			event.Set()
		}
	})
	var running sync.WaitGroup
	running.Add(taskCount)
	for range taskCount {
		loop.Go(func(task *Task) {
			defer running.Done()
			var event Event
			for round := range roundCount {
				if loop.Pacing.CountRequests(1); round == roundCount/2 {
					task.MarkDeferrable()
				}
				switch event.Reset(); round % 4 {
				case 0:
					go event.Set()
				case 1:
					batcher.Add(&event)
				case 2:
					task.Detach()
					loop.Post(event.Set)
				default:
					event.Set()
				}
				event.Wait(task)
			}
		})
	}
	running.Wait()
	require.EqualValues(t, taskCount*roundCount/4, sentCount.Load())
}

func TestDetachedTaskMayBlock(t *testing.T) {
	loop, handoff, received := startLoop(t), make(chan int), make(chan int)
	loop.Go(func(task *Task) {
		loop.Post(func() { handoff <- 7 })
		task.Detach()
		received <- <-handoff
	})
	require.Equal(t, 7, <-received)
}

func TestWaitEndsAtItsDeadlineDespiteNeedlessWakeups(t *testing.T) {
	task, deadline := startLoop(t).AdoptGoroutine(), time.Now().Add(20*time.Millisecond)
	task.Wake()
	require.False(t, new(Event).WaitUntil(task, deadline))
	require.False(t, time.Now().Before(deadline))
}

func TestTimersFireInOrderUnlessStopped(t *testing.T) {
	loop, fired := startLoop(t), make(chan int, 4)
	loop.Post(func() {
		now := time.Now()
		for _, delayMs := range []int{30, 10, 20, 40} {
			timer := loop.NewTimer(func() { fired <- delayMs })
			timer.Set(now.Add(time.Hour))
			if timer.Set(now.Add(time.Duration(delayMs) * time.Millisecond)); delayMs == 20 {
				timer.Stop()
			}
		}
	})
	require.Equal(t, []int{10, 30, 40}, []int{<-fired, <-fired, <-fired})
}

func TestSplitBatchKeepsOrderAndWeight(t *testing.T) {
	var parts [][]int
	SplitBatch([]int{1, 2, 3, 4, 9, 5}, 6, func(item int) (uint32, int) { return uint32(item % 2), item },
		func(_ uint32, items []int) { parts = append(parts, items) })
	require.Equal(t, [][]int{{1, 3}, {9}, {5}, {2, 4}}, parts)
}

func TestRunDetachedBlocksNoOtherJobAfterAWait(t *testing.T) {
	loop, err := New()
	require.NoError(t, err)
	t.Cleanup(loop.Close)
	finished := make(chan struct{})
	loop.Go(func(task *Task) {
		task.RunDetached(func() {
			task.Sleep(time.Millisecond)
			loop.Post(func() { close(finished) })
			<-finished
		})
	})
	select {
	case <-finished:
	case <-time.After(time.Minute):
		require.Fail(t, "the blocked task kept the loop from running a job")
	}
}

func TestFlushFollowsEarlierJobsAndPrecedesLaterOnes(t *testing.T) {
	loop := NewStepped()
	var order []byte
	newJob := func(name byte) func() { return func() { order = append(order, name) } }
	loop.Post(func() {
		loop.PostFlush(func() { loop.RunFlush(newJob('f')) })
	})
	for range 3*chunkLength - 1 {
		loop.Post(func() {
			order = append(order, 'e')
			loop.Post(newJob('l'))
		})
	}
	loop.Step()
	require.Equal(t, "efl", string(slices.Compact(order)))
}

func TestStalledRunnerStopsNeitherTimersNorFlushes(t *testing.T) {
	loop, flushed, finished := startLoop(t), make(chan struct{}), make(chan struct{})
	loop.Post(func() {
		loop.mutex.Lock()
		loop.startRunner()
		loop.mutex.Unlock()
		loop.PostFlush(func() { close(flushed) })
		loop.NewTimer(func() {}).Set(time.Now().Add(10 * time.Millisecond))
		<-flushed
		close(finished)
	})
	<-finished
}

type channelWatcher chan struct{}

func (w channelWatcher) HandleEvents(uint32) { w <- struct{}{} }

func TestBothKindsOfWatcherGetEventsWhilePacingChanges(t *testing.T) {
	loop, watcher := startLoop(t), make(channelWatcher, 1)
	var descriptors []int
	for _, watch := range []func(int, uint32, Watcher) error{loop.Watch, loop.WatchPaced} {
		descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK)
		require.NoError(t, err)
		t.Cleanup(func() { _ = unix.Close(descriptor) })
		require.NoError(t, watch(descriptor, edgeEvents, watcher))
		descriptors = append(descriptors, descriptor)
	}
	for _, requestCount := range []int{10_000, 0, 10_000, 0} {
		for remainingCount := 20; remainingCount > 0; {
			if loop.Pacing.CountRequests(requestCount); loop.Pacing.IsPaced() == (requestCount > 0) {
				remainingCount--
			}
			for _, descriptor := range descriptors {
				_, err := unix.Write(descriptor, binary.NativeEndian.AppendUint64(nil, 1))
				require.NoError(t, err)
				<-watcher
			}
		}
	}
}

func TestTasksShareACoroutineUntilOneWaits(t *testing.T) {
	loop := NewStepped()
	defer loop.Close()
	var tasks []*Task
	var resumed Event
	for index := range 4 {
		loop.Go(func(task *Task) {
			if tasks = append(tasks, task); index == 1 {
				resumed.Wait(task)
			}
		})
	}
	loop.Step()
	require.Len(t, tasks, 4)
	require.True(t, tasks[0] == tasks[1] && tasks[1] != tasks[2] && tasks[2] == tasks[3])
	resumed.Set()
	loop.Step()
	require.Len(t, tasks, 4)
}
