package bench

import (
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxOpenScanCount       = 1024
	maxWrongAnswerExamples = 20
)

// session is the state that the workers of one run share.
type session struct {
	options   *Options
	workload  *Workload
	endpoints []endpoint
	clock     clock
	data      *dataset
	values    *valueSource
	workers   []*worker
	openScans chan scan
	// horizon is at or before the start of every request in flight. Writes that were superseded earlier can be pruned.
	horizon      atomic.Int64
	wrongAnswers wrongAnswerLog
	// scheduleCount varies the requests from one measurement to the next, also across a state file.
	scheduleCount uint64

	pools    []connectionPool // by endpoint
	rotation atomic.Uint32
}

func newSession(options *Options) (*session, error) {
	s := &session{options: options, workload: options.Workload, clock: newClock(), openScans: make(chan scan, maxOpenScanCount)}
	for _, text := range slices.Sorted(slices.Values(options.Endpoints)) {
		parsed, err := parseEndpoint(text)
		if err != nil {
			return nil, err
		}
		s.endpoints = append(s.endpoints, parsed)
	}
	s.data, s.values = newDataset(s.workload, options.Shard), newValueSource(s.workload)
	s.pools = make([]connectionPool, len(s.endpoints))
	for index := range s.pools {
		pool := &s.pools[index]
		pool.template = connection{endpoint: s.endpoints[index], pool: pool}
		if options.IsMultiplexed {
			pool.template.dialer = newStreamDialer(s.endpoints[index])
		}
		pool.limit = max(maxShareFactor*options.ConnectionCount/len(s.pools), minPoolLimit)
	}
	for range options.ConnectionCount {
		s.workers = append(s.workers, newWorker(s))
	}
	return s, nil
}

func (s *session) closeConnections() {
	for index := range s.pools {
		if dialer := s.pools[index].template.dialer; dialer != nil {
			dialer.Close()
		}
		for _, idle := range s.pools[index].idle {
			idle.close()
		}
	}
}

// advanceHorizon reads the clock first: a request whose busySince it misses starts after that time.
func (s *session) advanceHorizon() {
	horizon := s.clock.getTime()
	for _, w := range s.workers {
		if since := w.busySince.Load(); since != 0 {
			horizon = min(horizon, since)
		}
	}
	s.horizon.Store(horizon)
}

// printProgress shows a status line. On a terminal the next line replaces it, unless isFinal.
func (s *session) printProgress(isFinal bool, format string, arguments ...any) {
	line := fmt.Sprintf(format, arguments...)
	if s.options.ProgressIsTerminal {
		line = "\r\x1b[K" + line
	}
	if isFinal || !s.options.ProgressIsTerminal {
		line += "\n"
	}
	if s.options.Progress != nil {
		_, _ = io.WriteString(s.options.Progress, line)
	}
}

func (s *session) getProgressInterval() time.Duration {
	if s.options.ProgressIsTerminal {
		return time.Second
	}
	return 5 * time.Second
}

// repeatInBackground calls task every period until the returned function is called.
func repeatInBackground(period time.Duration, task func()) (stop func()) {
	done := make(chan struct{})
	var group sync.WaitGroup
	group.Go(func() {
		ticker := time.NewTicker(period)
		defer ticker.Stop()
		for {
			select {
			case <-done:
				return
			case <-ticker.C:
				task()
			}
		}
	})
	return func() {
		close(done)
		group.Wait()
	}
}

// wrongAnswerLog counts wrong answers and keeps the first few.
type wrongAnswerLog struct {
	mutex    sync.Mutex
	count    atomic.Int64
	examples []string
}

func (l *wrongAnswerLog) add(description string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.count.Add(1) <= maxWrongAnswerExamples {
		l.examples = append(l.examples, description)
	}
}
