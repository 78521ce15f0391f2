package eventloop

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/platform/pace"
)

func TestEarlyItemAdvancesItsWholeBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := NewStepped()
		loop.Pacing.Update(time.Now().Add(-time.Second))
		loop.Pacing.CountRequests(1_000_000)
		require.True(t, loop.Pacing.Update(time.Now()))
		var batches [][]string
		schedule := func(now time.Time) time.Time { return pace.GetNextMultiple(now, time.Minute) }
		batcher := NewScheduledBatcher(loop, schedule, func(items []string) { batches = append(batches, slices.Clone(items)) })
		batcher.EarlySchedule = func(now time.Time) time.Time { return now.Add(time.Second) }
		advanceClock := func(duration time.Duration) {
			time.Sleep(duration)
			loop.Step()
		}

		advanceClock(0)
		batcher.Add("first")
		advanceClock(2 * time.Second)
		batcher.AddEarly("early")
		batcher.Add("last")
		advanceClock(time.Second / 2)
		require.Empty(t, batches)
		advanceClock(time.Second / 2)
		require.Equal(t, [][]string{{"first", "early", "last"}}, batches)

		batcher.Add("next")
		advanceClock(2 * time.Second)
		require.Len(t, batches, 1)
		advanceClock(time.Minute)
		require.Len(t, batches, 2)
	})
}

func TestFlushSendsTheBatchAndCancelsItsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := NewStepped()
		var batches [][]string
		delay := time.Second
		schedule := func(time.Time) time.Time { return time.Now().Add(delay) }
		batcher := NewScheduledBatcher(loop, schedule, func(items []string) { batches = append(batches, slices.Clone(items)) })
		batcher.Add("first", "second")
		batcher.Flush()
		loop.Step()
		delay = time.Minute
		batcher.Add("next")
		time.Sleep(2 * time.Second)
		loop.Step()
		require.Equal(t, [][]string{{"first", "second"}}, batches)
	})
}
