package erasure

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/problem"
)

const testPeriod = time.Hour

func runSchedule(t *testing.T, duration, period time.Duration, runPass func(context.Context) error) []string {
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	schedule := &Schedule{
		NodeID: 7, GetPeriod: func() time.Duration { return period }, RunPass: runPass, Problems: &problem.Set{}, Logger: slog.New(slog.DiscardHandler),
	}
	schedule.Run(ctx)
	return schedule.Problems.ListMessages()
}

func TestRestartsDoNotDelayPasses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var passCount atomic.Int64
		countPass := func(context.Context) error {
			passCount.Add(1)
			return nil
		}
		require.Empty(t, runSchedule(t, testPeriod, 0, countPass))
		require.Zero(t, passCount.Load())
		for range 10 {
			require.Empty(t, runSchedule(t, testPeriod/10, testPeriod, countPass))
		}
		require.EqualValues(t, passesPerPeriod, passCount.Load())
		require.Empty(t, runSchedule(t, 2*testPeriod, testPeriod, countPass))
		require.EqualValues(t, 3*passesPerPeriod, passCount.Load())
	})
}

func TestMissedPeriodIsAProblem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		messages := runSchedule(t, testPeriod+time.Minute, testPeriod, func(context.Context) error { return errors.New("the disk is full") })
		require.Len(t, messages, 1)
		require.Contains(t, messages[0], "the disk is full")

		messages = runSchedule(t, testPeriod+time.Minute, testPeriod, func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		})
		require.Len(t, messages, 1)
		require.Contains(t, messages[0], "takes longer")
	})
}
