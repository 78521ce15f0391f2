// Package erasure schedules the passes with which a node rewrites its files that hold deleted data.
package erasure

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/corvane/certkv/internal/cluster/problem"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	// A pass that starts after a deletion erases it. With three per period, a restart may cost one of them.
	passesPerPeriod = 3
	checkInterval   = time.Second
	retryDelay      = 10 * time.Second
	problemOverdue  = "erasure_overdue"
	// goldenRatioFraction times consecutive node ids, modulo 2^32, gives evenly spread fractions.
	goldenRatioFraction = 0x9e3779b9
)

// Schedule runs a node's passes. They are due at fixed times of the wall clock, so a restart does not delay the next,
// and those times differ between nodes.
type Schedule struct {
	NodeID uint32
	// GetPeriod returns 0 while erasure is disabled.
	GetPeriod func() time.Duration
	// RunPass returns nil once no file has what was deleted before its start.
	RunPass  func(context.Context) error
	Problems *problem.Set
	Logger   *slog.Logger
}

// Run returns when ctx has ended, and with it the current pass.
func (s *Schedule) Run(ctx context.Context) {
	var (
		period     time.Duration
		dueAt      time.Time
		erasedUpTo time.Time  // the start of the last complete pass, or when period was set
		startedAt  time.Time  // of the current or last pass
		lastErr    error      // of the last pass
		result     chan error // nil unless a pass is running
	)
	for pace.Sleep(ctx, checkInterval) {
		now := time.Now()
		if current := s.GetPeriod(); current != period {
			period, erasedUpTo, dueAt = current, now, s.findNextStart(now, current)
		}
		select {
		case lastErr = <-result:
			if result = nil; lastErr == nil {
				s.Logger.Info("erased deleted data", "duration", now.Sub(startedAt))
				erasedUpTo, dueAt = selectLater(erasedUpTo, startedAt), s.findNextStart(startedAt, period)
			} else {
				s.Logger.Warn("cannot erase deleted data", "error", lastErr)
				dueAt = now.Add(retryDelay)
			}
		default:
		}
		if period > 0 && result == nil && !now.Before(dueAt) {
			startedAt, result = now, make(chan error, 1)
			go func(result chan<- error) { result <- s.RunPass(ctx) }(result)
		}
		s.reportProblem(period, now.Sub(erasedUpTo), lastErr)
	}
	if result != nil {
		<-result //nolint:errcheck // The pass has been canceled, so its error says nothing.
	}
}

func selectLater(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// findNextStart keeps the monotonic reading of after, so a later step of the wall clock has no effect.
func (s *Schedule) findNextStart(after time.Time, period time.Duration) time.Time {
	interval := period / passesPerPeriod
	if interval == 0 {
		return after
	}
	offset := time.Duration(float64(interval) * float64(s.NodeID*goldenRatioFraction) / (1 << 32))
	shifted := after.Add(offset)
	return after.Add(interval - shifted.Sub(shifted.Truncate(interval)))
}

func (s *Schedule) reportProblem(period, age time.Duration, lastErr error) {
	switch message := fmt.Sprintf("it has not erased deleted data within the erasure period of %s", period); {
	case period == 0 || age <= period:
		s.Problems.Clear(problemOverdue)
	case lastErr != nil:
		s.Problems.Report(problemOverdue, fmt.Sprintf("%s (check its disk): %v", message, lastErr))
	default:
		s.Problems.Report(problemOverdue, message+"; rewriting its files takes longer, so raise `certkv settings --erasure-period`")
	}
}
