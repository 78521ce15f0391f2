package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"
)

const (
	maxRate        = 1e8
	maxProbeWarmup = time.Second
	maxProbeLength = 5 * time.Second
	// synchronizedGap separates the measurements of a run with a start time. Every request ends within it.
	synchronizedGap = drainTimeout + requestTimeout + 4*time.Second
)

// Shard selects the part of a workload that one process runs. Index counts from 0.
type Shard struct {
	Index int `json:"index"`
	Count int `json:"count"`
}

// ParseShard parses "INDEX/COUNT".
func ParseShard(text string) (Shard, error) {
	indexText, countText, _ := strings.Cut(text, "/")
	index, indexErr := strconv.Atoi(indexText)
	count, countErr := strconv.Atoi(countText)
	if indexErr != nil || countErr != nil || index < 0 || index >= count {
		return Shard{}, fmt.Errorf("shard is %q; expected INDEX/COUNT with INDEX from 0 to COUNT-1", text)
	}
	return Shard{Index: index, Count: count}, nil
}

func (s Shard) String() string { return fmt.Sprintf("%d/%d", s.Index, s.Count) }

// Options configure a run.
type Options struct {
	Workload   *Workload
	Endpoints  []string
	AdminToken string
	// ListProcesses, if set, returns the server processes whose CPU and memory are measured.
	ListProcesses func() []Process
	// Rates are measured in order, in requests per second of all shards together. Without any, the run only preloads.
	Rates []float64
	// FindMaxRate searches for the highest rate that meets the latency limits, starting from the only element of Rates.
	FindMaxRate      bool
	Warmup, Duration time.Duration
	ConnectionCount  int
	// IsMultiplexed sends all tenants' requests over one stream to each gateway that has the route.
	IsMultiplexed bool
	// UsesAffinity sends each tenant's requests to the gateways that it prefers.
	UsesAffinity bool
	// VerifyKeyCount bounds the written keys that are read back at the end.
	VerifyKeyCount int
	Shard          Shard
	// StartAt, if set, is when the first warmup starts. Later measurements follow at fixed offsets.
	StartAt time.Time
	// StatePath, if set, names a file that carries the data set from one run to the next.
	StatePath string
	// TokensPath, if set, names a file with the token of each tenant, whose derived keys the cluster already has.
	TokensPath         string
	Progress           io.Writer
	ProgressIsTerminal bool

	testDrainTimeout time.Duration // replaces drainTimeout unless zero
}

func (o *Options) validate() error {
	err := errors.Join(
		o.Workload.validate(),
		checkRange("endpoint count", len(o.Endpoints), 1, 1<<16),
		checkRange("duration", o.Duration, time.Millisecond, 24*time.Hour),
		checkRange("warmup", o.Warmup, 0, 24*time.Hour),
		checkRange("connections", o.ConnectionCount, 1, 1<<16),
		checkRange("verify-keys", o.VerifyKeyCount, 0, maxKeyCount),
		checkRange("shard count (at most tenant_count)", o.Shard.Count, 1, o.Workload.TenantCount),
		checkRange("shard index", o.Shard.Index, 0, o.Shard.Count-1),
	)
	for _, rate := range o.Rates {
		err = errors.Join(err, checkRange("rate", rate, 1, maxRate))
	}
	if o.TokensPath != "" && !o.Workload.HasDerivedValues {
		err = errors.Join(err, errors.New("tokens requires a workload with derived_values"))
	}
	if o.FindMaxRate && (o.Shard.Count > 1 || !o.StartAt.IsZero() || len(o.Rates) != 1) {
		err = errors.Join(err, errors.New("find-max-rate takes one start rate, and neither shards nor a start time; give shards a list of rates"))
	}
	return err
}

// Run prepares the data set, measures it, and reads back written keys.
// It returns an error only if it could not start; Report.Err reports wrong answers and later failures.
func Run(ctx context.Context, options Options) (*Report, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	s, err := newSession(&options)
	if err != nil {
		return nil, err
	}
	defer s.closeConnections()
	report := &Report{FormatVersion: reportFormatVersion, Workload: options.Workload, Shard: options.Shard}
	if err = s.prepareDataset(ctx); err == nil {
		err = errors.Join(s.measureAndVerify(ctx, report), s.saveState())
	} else if !errors.Is(err, errWrongAnswer) {
		return nil, err
	}
	if err = cmp.Or(s.clock.checkWallClock(), err); err != nil {
		report.Failure = err.Error()
	}
	report.WrongAnswerCount, report.WrongAnswerExamples = s.wrongAnswers.count.Load(), s.wrongAnswers.examples
	report.computeScore()
	return report, nil
}

func (s *session) prepareDataset(ctx context.Context) error {
	isLoaded, err := s.loadState(ctx)
	if err != nil || isLoaded {
		return err
	}
	if s.options.TokensPath != "" {
		return s.loadTokens(ctx)
	}
	return s.preloadDataset(ctx)
}

func (s *session) measureAndVerify(ctx context.Context, report *Report) (err error) {
	startedAt := s.clock.getTime()
	measure := func(rate float64, isProbe bool) (Summary, error) {
		measurement, err := s.runMeasurement(ctx, s.planMeasurement(rate, isProbe, len(report.Measurements)))
		if err != nil {
			return Summary{}, err
		}
		report.Measurements = append(report.Measurements, measurement)
		if s.wrongAnswers.count.Load() > 0 {
			err = errWrongAnswer
		}
		return measurement.Summary, err
	}
	if s.options.FindMaxRate {
		err = searchMaxRate(s.options.Rates[0], measure)
	} else {
		for i := 0; i < len(s.options.Rates) && err == nil; i++ {
			_, err = measure(s.options.Rates[i], false)
		}
	}
	if err != nil || len(report.Measurements) == 0 {
		return err
	}
	verifiedKeyCount, err := s.verifyWrites(ctx, startedAt)
	if err == nil {
		report.VerifiedKeyCount = verifiedKeyCount
	}
	return err
}

func (s *session) planMeasurement(rate float64, isProbe bool, index int) measurementPlan {
	plan := measurementPlan{rate: rate, warmup: s.options.Warmup, duration: s.options.Duration, isProbe: isProbe}
	if isProbe {
		plan.warmup, plan.duration = min(plan.warmup, maxProbeWarmup), min(plan.duration, maxProbeLength)
	}
	if !s.options.StartAt.IsZero() {
		plan.startAt = s.options.StartAt.Add(time.Duration(index) * (plan.warmup + plan.duration + synchronizedGap))
	}
	return plan
}

// verifyWrites reads back a uniform sample of the keys written since the given time, and returns the sample's size.
// Without it, the loss of a key that no request happened to read would go unnoticed.
func (s *session) verifyWrites(ctx context.Context, since int64) (int, error) {
	var keys []keyReference
	writtenCount := 0
	for i := range s.data.tenants {
		for key, history := range s.data.tenants[i].listRememberedKeys() {
			if !history.hasWriteSince(since) {
				continue
			}
			writtenCount++
			if len(keys) < s.options.VerifyKeyCount {
				keys = append(keys, key)
			} else if slot := rand.IntN(writtenCount); slot < len(keys) {
				keys[slot] = key
			}
		}
	}
	return len(keys), s.runClosedLoop(ctx, "read back written keys", len(keys), func(w *worker, index int) error {
		return w.getKey(keys[index]).err
	})
}
