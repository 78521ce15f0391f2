package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"
	"sync"
	"time"
)

const (
	collectInterval = 100 * time.Millisecond
	// startDelay covers starting the workers' goroutines.
	startDelay = 50 * time.Millisecond
)

// measurementPlan describes one open-loop measurement.
type measurementPlan struct {
	// rate is the request rate of all shards together, outside bursts.
	rate             float64
	warmup, duration time.Duration
	// startAt is when the warmup starts; the zero value means at once.
	startAt time.Time
	isProbe bool
}

// sample is the outcome of one scheduled request.
type sample struct {
	scheduledAt int64
	outcome
}

// collector adds the workers' samples to a measurement, so that workers share no histogram.
type collector struct {
	*session
	measured interval

	mutex       sync.Mutex
	measurement *Measurement
	batch       []sample
}

func (s *session) runMeasurement(ctx context.Context, plan measurementPlan) (*Measurement, error) {
	// A collection now makes one during the measurement unlikely, because few requests allocate.
	runtime.GC()
	startAt := s.clock.getTime() + int64(startDelay)
	if !plan.startAt.IsZero() {
		switch lateness := time.Duration(startAt - plan.startAt.UnixNano()); {
		case lateness > plan.warmup+startDelay:
			return nil, fmt.Errorf("start time %s passed %s ago; choose a later one, or preload into a state file first",
				plan.startAt.Format(time.RFC3339), lateness.Round(time.Millisecond))
		case lateness > 0:
			plan.warmup = max(plan.warmup-lateness, 0)
		default:
			startAt = plan.startAt.UnixNano()
		}
	}
	measured := interval{startAt + int64(plan.warmup), startAt + int64(plan.warmup+plan.duration)}
	results := &collector{session: s, measured: measured, measurement: newMeasurement(plan, measured.start)}
	stopCollecting := repeatInBackground(collectInterval, results.collectSamples)
	stopProgress := repeatInBackground(s.getProgressInterval(), results.printStatus)
	var usage resourceUsage
	var group sync.WaitGroup
	group.Go(func() { usage = s.measureUsage(ctx, measured) })
	s.dispatchSchedule(ctx, planPhases(s.workload, plan.rate*s.data.trafficShare, plan.warmup, measured), results)
	group.Wait()
	stopProgress()
	stopCollecting()
	results.collectSamples()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	measurement := results.measurement
	measurement.Processes, measurement.Gateways, measurement.Generator.CPUSeconds = usage.processes, usage.gateways, usage.generatorCPUSeconds
	measurement.summarize()
	s.printProgress(true, "%s", measurement.describe())
	return measurement, nil
}

func (c *collector) collectSamples() {
	c.advanceHorizon()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, w := range c.workers {
		w.samplesMutex.Lock()
		c.batch, w.samples = append(c.batch[:0], w.samples...), w.samples[:0]
		w.samplesMutex.Unlock()
		for i := range c.batch {
			c.addSample(&c.batch[i])
		}
	}
}

// addUnsent counts a request that was too late to be sent as an error.
func (c *collector) addUnsent(unsent scheduledRequest, now int64) {
	classes := [operationCount]class{classGetSmall, classGetAbsent, classPutSmall, classPutSmall, classDelete, classList}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addSample(&sample{scheduledAt: unsent.scheduledAt, outcome: outcome{class: classes[unsent.kind], during: interval{now, now}, err: errNotSent}})
}

func (c *collector) addSample(added *sample) {
	if answeredAt := added.during.end; added.err == nil && answeredAt >= c.measured.start && answeredAt < c.measured.end {
		c.getSecond(answeredAt).CompletedCount++
	}
	if added.scheduledAt < c.measured.start {
		return
	}
	measurement := c.measurement
	statistics := measurement.Classes[classNames[added.class]]
	second := c.getSecond(added.scheduledAt)
	latency := time.Duration(added.during.end - added.scheduledAt)
	statistics.Count++
	if added.err == nil {
		statistics.ByteCount += int64(added.byteCount)
		second.CorrectCount++
	} else {
		// A quick refusal must not improve the percentiles.
		latency = max(latency, requestTimeout)
		statistics.ErrorCount++
		second.ErrorCount++
		measurement.addErrors(classifyError(added.err), 1, added.err.Error).Latency.record(time.Duration(added.during.end - added.during.start))
	}
	if latency > getLatencyLimit(added.class, added.byteCount) {
		statistics.OverLimitCount++
	}
	statistics.Latency.record(latency)
	second.Latency.record(latency)
	switch added.class {
	case classGetSmall, classGetAbsent:
		second.GetLatency.record(latency)
	case classPutSmall, classDelete:
		second.WriteLatency.record(latency)
	default:
	}
	measurement.Generator.ScheduleLag.record(time.Duration(added.during.start - added.scheduledAt))
}

func (c *collector) getSecond(at int64) *Second {
	series := c.measurement.Series
	return &series[min(int((at-c.measured.start)/int64(time.Second)), len(series)-1)]
}

func classifyError(err error) string {
	switch status := getStatus(err); {
	case status != 0:
		return fmt.Sprint("status_", status)
	case errors.Is(err, errWrongAnswer):
		return "wrong_answer"
	case errors.Is(err, errNotSent):
		return "not_sent"
	case errors.Is(err, errDownloadTimeout):
		return "download_timeout"
	case errors.Is(err, os.ErrDeadlineExceeded):
		return "timeout"
	default:
		return "connection"
	}
}

// printStatus shows the latest second whose requests have had time to finish.
func (c *collector) printStatus() {
	elapsed := time.Duration(c.clock.getTime() - c.measured.start)
	index := int(math.Floor((elapsed - 3*collectInterval).Seconds())) - 1
	c.mutex.Lock()
	measurement := c.measurement
	status := "warming up"
	if index >= 0 {
		second := &measurement.Series[min(index, len(measurement.Series)-1)]
		status = fmt.Sprintf("%.0f of %.0f s, %d correct/s, %d errors/s, p50 %.2f ms, p99 %.2f ms", elapsed.Seconds(), measurement.DurationSeconds,
			second.CompletedCount, second.ErrorCount, second.Latency.GetMilliseconds(50), second.Latency.GetMilliseconds(99))
	}
	c.mutex.Unlock()
	c.printProgress(false, "rate %.0f: %s, %d wrong", measurement.TargetRate, status, c.wrongAnswers.count.Load())
}
