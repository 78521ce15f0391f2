package eventloop

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// wakeDeferrableTasks returns a stepped loop with taskCount woken tasks, and the number of those that have finished.
func wakeDeferrableTasks(t *testing.T, isPaced bool, taskCount int) (_ *Loop, finishedCount *int) {
	t.Helper()
	loop, finishedCount := NewStepped(), new(int)
	t.Cleanup(loop.Close)
	if loop.Pacing.Update(time.Now().Add(-time.Second)); isPaced {
		loop.Pacing.CountRequests(1_000_000)
	}
	require.Equal(t, isPaced, loop.Pacing.Update(time.Now()))
	var answered Event
	for range taskCount {
		loop.Go(func(task *Task) {
			task.MarkDeferrable()
			answered.Wait(task)
			*finishedCount++
		})
	}
	loop.Step()
	answered.Set()
	return loop, finishedCount
}

func TestJobOvertakesDeferrableTasksOnlyOnAPacedLoop(t *testing.T) {
	const taskCount = 5 * chunkLength
	for isPaced, expectedCount := range map[bool]int{true: 0, false: taskCount} {
		synctest.Test(t, func(t *testing.T) {
			loop, finishedCount := wakeDeferrableTasks(t, isPaced, taskCount)
			earlierCount := -1
			loop.Post(func() { earlierCount = *finishedCount })
			loop.Step()
			require.Equal(t, expectedCount, earlierCount)
			require.Equal(t, taskCount, *finishedCount)
		})
	}
}

func TestOverdueTasksAreNotOvertaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const taskCount = 5 * chunkLength
		loop, finishedCount := wakeDeferrableTasks(t, true, taskCount)
		loop.queueOverdueJobs(time.Now().Add(maxDeferral))
		earlierCount := -1
		loop.Post(func() { earlierCount = *finishedCount })
		loop.Step()
		require.Equal(t, taskCount, earlierCount)
	})
}
