package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// The CPU time of a measurement with writes includes this time after it, in which the slowest replica catches up.
const replicationDelay = 500 * time.Millisecond

// A series has the measurements of one client mode of one system.
type series struct {
	name         string
	cluster      *cluster
	data         *dataSet
	stores       []store
	measurements []measurement
}

type measurement struct {
	operationCount, seconds float64
	resourceUsage
}

func (m measurement) getScore() float64 { return m.operationCount / m.cpuSeconds }

// prepareSeries starts and preloads c, and returns a series for each client mode.
func prepareSeries(ctx context.Context, s system, c *cluster, w workload) ([]*series, error) {
	modes, err := s.start(ctx, c)
	if err != nil {
		return nil, err
	}
	if !w.hasSmallValues() {
		modes = modes[:1]
	}
	data := newDataSet(w)
	var result []*series
	for _, mode := range modes {
		stores, err := mode.connect(ctx, w.maxWorkerCount)
		if err != nil {
			return nil, err
		}
		name := s.name
		if mode.isMultiplexed {
			name += "-multiplexed"
		}
		result = append(result, &series{name: name, cluster: c, data: data, stores: stores})
	}
	if w.kind != putKind {
		_, err = runWorkers(ctx, result[len(result)-1].stores, data.newInserter(w.keyCount))
	}
	// Dirty pages cannot be evicted, and their writeback would slow the system that is measured next.
	c.visitFiles(func(file *os.File) { err = errors.Join(err, file.Sync()) })
	return result, err
}

// errDone ends a worker without a failure.
var errDone = errors.New("no operation is left")

// runWorkers repeats operation on each store until it returns an error.
func runWorkers(ctx context.Context, stores []store, run operation) (operationCount int64, _ error) {
	var total atomic.Int64
	group, groupCtx := errgroup.WithContext(ctx)
	for _, s := range stores {
		group.Go(func() error {
			w := &worker{store: s}
			for groupCtx.Err() == nil {
				if err := run(ctx, w); errors.Is(err, errDone) {
					return nil
				} else if err != nil {
					return err
				}
				total.Add(1)
			}
			return groupCtx.Err()
		})
	}
	err := group.Wait()
	return total.Load(), err
}

// selectWorkerCount keeps the best of three levels of concurrency. It is also the warm-up.
func (s *series) selectWorkerCount(ctx context.Context, duration time.Duration) error {
	allStores, bestScore := s.stores, 0.0
	// The first level is repeated, because its first run opens connections and fills caches.
	for _, divisor := range []int{1, 16, 4, 1} {
		stores := allStores[:len(allStores)/divisor]
		m, err := s.measure(ctx, stores, duration/8, s.data.keyCount/8)
		if err != nil {
			return err
		}
		if m.getScore() > bestScore {
			s.stores, bestScore = stores, m.getScore()
		}
	}
	return nil
}

func (s *series) addMeasurement(ctx context.Context, duration time.Duration) error {
	m, err := s.measure(ctx, s.stores, duration, s.data.keyCount)
	s.measurements = append(s.measurements, m)
	return err
}

// measure runs the workload for duration. A put workload ends early after maxInsertCount keys.
func (s *series) measure(ctx context.Context, stores []store, duration time.Duration, maxInsertCount int) (m measurement, err error) {
	if s.data.isUncached {
		s.cluster.visitFiles(dropPages)
		evictionCtx, stopEviction := context.WithCancel(ctx)
		defer stopEviction()
		go s.cluster.evictPages(evictionCtx)
	}
	before, err := s.cluster.readUsage()
	if err != nil {
		return m, err
	}
	run, startTime := s.data.newOperation(maxInsertCount), time.Now()
	operationCount, err := runWorkers(ctx, stores, func(ctx context.Context, w *worker) error {
		if time.Since(startTime) > duration {
			return errDone
		}
		return run(ctx, w)
	})
	if err != nil {
		return m, err
	}
	m.operationCount, m.seconds = float64(operationCount), time.Since(startTime).Seconds()
	if s.data.kind != getKind {
		time.Sleep(min(replicationDelay, duration/4))
	}
	after, err := s.cluster.readUsage()
	m.resourceUsage = resourceUsage{after.cpuSeconds - before.cpuSeconds, after.diskReadBytes - before.diskReadBytes}
	if err == nil && s.data.kind == putKind {
		_, err = runWorkers(ctx, stores, s.data.newInsertVerifier(operationCount))
	}
	return m, err
}

// String has each measurement's operations per CPU-second, and the means of the rate and of the disk reads.
func (s *series) String() string {
	var scores []string
	var operationCount, seconds, diskReadBytes float64
	for _, m := range s.measurements {
		precision := 0
		if m.getScore() < 100 {
			precision = 1
		}
		scores = append(scores, fmt.Sprintf("%.*f", precision, m.getScore()))
		operationCount += m.operationCount
		seconds += m.seconds
		diskReadBytes += m.diskReadBytes
	}
	line := fmt.Sprintf("%s per_cpu_second=%s rate=%.0f workers=%d", s.name, strings.Join(scores, ","), operationCount/seconds, len(s.stores))
	if s.data.isUncached {
		line += fmt.Sprintf(" read_from_disk=%.0f%%", 100*diskReadBytes/operationCount/float64(s.data.valueSize))
	}
	return line
}
