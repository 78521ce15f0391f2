package bench

import (
	"fmt"
	"math"
	"time"
)

const reportFormatVersion = 1

// Report is the result of a run, or of the runs of all shards after MergeReports.
type Report struct {
	FormatVersion int       `json:"format_version"`
	Workload      *Workload `json:"workload"`
	Shard         Shard     `json:"shard"`
	// Score is nil if an answer was wrong or no full measurement met the limits.
	Score               *Score   `json:"score"`
	WrongAnswerCount    int64    `json:"wrong_answer_count"`
	WrongAnswerExamples []string `json:"wrong_answer_examples,omitempty"`
	// VerifiedKeyCount is the number of written keys that were read back after the last measurement.
	VerifiedKeyCount int `json:"verified_key_count"`
	// Failure says why the run ended early. Such a run has no score.
	Failure      string         `json:"failure,omitempty"`
	Measurements []*Measurement `json:"measurements"`
}

// Score summarizes the full measurement with the highest rate that met every latency limit.
type Score struct {
	MeasurementIndex int     `json:"measurement_index"`
	TargetRate       float64 `json:"target_rate"`
	CorrectRate      float64 `json:"correct_rate"`
	// OperationsPerCPUSecond equals correct operations per second per server core. It is 0 if server CPU is unknown.
	OperationsPerCPUSecond float64 `json:"operations_per_cpu_second"`
}

// Measurement is the result of one rate.
type Measurement struct {
	TargetRate      float64   `json:"target_rate"`
	StartedAt       time.Time `json:"started_at"`
	DurationSeconds float64   `json:"duration_seconds"`
	// IsProbe marks the short measurements of a rate search, which give no score.
	IsProbe bool `json:"is_probe"`
	Summary
	Generator GeneratorUsage              `json:"generator"`
	Classes   map[string]*ClassStatistics `json:"classes"`
	Errors    map[string]*ErrorStatistics `json:"errors"`
	Processes []ProcessUsage              `json:"processes"`
	Gateways  []GatewayUsage              `json:"gateways"`
	Series    []Second                    `json:"series"`
}

// Summary holds the figures that are derived from a measurement's other fields.
type Summary struct {
	MeetsLimits  bool  `json:"meets_limits"`
	CorrectCount int64 `json:"correct_count"`
	ErrorCount   int64 `json:"error_count"`
	// CorrectRate counts the answers that arrived within the measurement, so a backlog that drains later does not raise it.
	CorrectRate       float64 `json:"correct_rate"`
	AbsentGetFraction float64 `json:"absent_get_fraction"`
	// CacheHitFraction is nil if no gateway reported a cache lookup.
	CacheHitFraction *float64 `json:"cache_hit_fraction"`
	ServerCores      float64  `json:"server_cores"`
	// OperationsPerCPUSecond is 0 unless every server process was measured throughout.
	OperationsPerCPUSecond float64               `json:"operations_per_cpu_second"`
	Roles                  map[string]*RoleUsage `json:"roles"`
}

// RoleUsage sums the server processes of one role.
type RoleUsage struct {
	ProcessCount                int     `json:"process_count"`
	Cores                       float64 `json:"cores"`
	CPUMicrosecondsPerOperation float64 `json:"cpu_us_per_operation"`
	ResidentBytes               int64   `json:"resident_bytes"`
	MaxResidentBytes            int64   `json:"max_resident_bytes"`
}

// GeneratorUsage shows whether the load generator was the bottleneck.
type GeneratorUsage struct {
	CPUSeconds float64 `json:"cpu_seconds"`
	// ScheduleLag is the time from a request's scheduled time until a connection was available to send it.
	ScheduleLag Histogram `json:"schedule_lag"`
}

// ClassStatistics describes the requests of one operation and size class. Errors count as over the limit.
type ClassStatistics struct {
	Count          int64     `json:"count"`
	ErrorCount     int64     `json:"error_count"`
	OverLimitCount int64     `json:"over_limit_count"`
	ByteCount      int64     `json:"byte_count"`
	Latency        Histogram `json:"latency"`
}

// ErrorStatistics describes the errors with one cause.
type ErrorStatistics struct {
	Count   int64  `json:"count"`
	Example string `json:"example"`
	// Latency counts from the actual send time, and so shows how quickly the store refuses.
	Latency Histogram `json:"latency"`
}

// Second describes the requests that were scheduled in one second of a measurement.
type Second struct {
	// CompletedCount is the exception: it counts the correct answers that arrived in this second, whenever scheduled.
	CompletedCount int64     `json:"completed_count"`
	CorrectCount   int64     `json:"correct_count"`
	ErrorCount     int64     `json:"error_count"`
	Latency        Histogram `json:"latency"`
	// GetLatency covers the classes get_small and get_absent, and WriteLatency covers put_small and delete.
	GetLatency   Histogram `json:"get_latency"`
	WriteLatency Histogram `json:"write_latency"`
}

func newMeasurement(plan measurementPlan, startedAt int64) *Measurement {
	measurement := &Measurement{
		TargetRate:      plan.rate,
		StartedAt:       time.Unix(0, startedAt).UTC(),
		DurationSeconds: plan.duration.Seconds(),
		IsProbe:         plan.isProbe,
		Classes:         make(map[string]*ClassStatistics),
		Errors:          make(map[string]*ErrorStatistics),
		Series:          make([]Second, int(math.Ceil(plan.duration.Seconds()))),
	}
	for _, name := range classNames {
		measurement.Classes[name] = &ClassStatistics{}
	}
	return measurement
}

func (m *Measurement) addErrors(cause string, count int64, getExample func() string) *ErrorStatistics {
	if m.Errors[cause] == nil {
		m.Errors[cause] = &ErrorStatistics{Example: getExample()}
	}
	m.Errors[cause].Count += count
	return m.Errors[cause]
}

func (c *ClassStatistics) meetsLimit() bool { return 100*c.OverLimitCount <= c.Count }

// summarize recomputes m.Summary.
func (m *Measurement) summarize() {
	m.Summary = Summary{MeetsLimits: true, Roles: make(map[string]*RoleUsage)}
	for _, statistics := range m.Classes {
		m.CorrectCount += statistics.Count - statistics.ErrorCount
		m.ErrorCount += statistics.ErrorCount
		m.MeetsLimits = m.MeetsLimits && statistics.meetsLimit()
	}
	m.MeetsLimits = m.MeetsLimits && m.CorrectCount > 0
	var completedCount int64
	for i := range m.Series {
		completedCount += m.Series[i].CompletedCount
	}
	m.CorrectRate = float64(completedCount) / m.DurationSeconds
	countCorrect := func(requestClass class) float64 {
		statistics := m.Classes[classNames[requestClass]]
		return float64(statistics.Count - statistics.ErrorCount)
	}
	m.AbsentGetFraction = divideOrZero(countCorrect(classGetAbsent), countCorrect(classGetAbsent)+countCorrect(classGetSmall)+countCorrect(classGetLarge))
	var hits, misses float64
	for _, gateway := range m.Gateways {
		hits, misses = hits+gateway.CacheHits, misses+gateway.CacheMisses
	}
	if hits+misses > 0 {
		m.CacheHitFraction = new(hits / (hits + misses))
	}
	m.summarizeProcesses()
}

func (m *Measurement) summarizeProcesses() {
	isComplete := true
	for _, process := range m.Processes {
		if m.Roles[process.Role] == nil {
			m.Roles[process.Role] = &RoleUsage{}
		}
		role := m.Roles[process.Role]
		role.ProcessCount++
		role.Cores += process.CPUSeconds / m.DurationSeconds
		role.CPUMicrosecondsPerOperation += divideOrZero(1e6*process.CPUSeconds, m.CorrectRate*m.DurationSeconds)
		role.ResidentBytes += process.ResidentBytes
		role.MaxResidentBytes = max(role.MaxResidentBytes, process.ResidentBytes)
		m.ServerCores += process.CPUSeconds / m.DurationSeconds
		isComplete = isComplete && process.IsComplete
	}
	if isComplete {
		m.OperationsPerCPUSecond = divideOrZero(m.CorrectRate, m.ServerCores)
	}
}

func (m *Measurement) describe() string {
	verdict := "meets the limits"
	if !m.MeetsLimits {
		verdict = "misses the limit of"
		for _, name := range classNames {
			if statistics := m.Classes[name]; !statistics.meetsLimit() {
				verdict += fmt.Sprintf(" %s (%.1f%% over)", name, 100*float64(statistics.OverLimitCount)/float64(statistics.Count))
			}
		}
	}
	if m.CorrectCount == 0 {
		verdict = "no request succeeded"
	}
	return fmt.Sprintf("rate %.0f for %g s: %.0f correct/s, %d errors, %s", m.TargetRate, m.DurationSeconds, m.CorrectRate, m.ErrorCount, verdict)
}

// computeScore sets r.Score.
func (r *Report) computeScore() {
	r.Score = nil
	if r.WrongAnswerCount > 0 || r.Failure != "" {
		return
	}
	for index, m := range r.Measurements {
		if !m.IsProbe && m.MeetsLimits && (r.Score == nil || m.TargetRate > r.Score.TargetRate) {
			r.Score = &Score{MeasurementIndex: index, TargetRate: m.TargetRate, CorrectRate: m.CorrectRate, OperationsPerCPUSecond: m.OperationsPerCPUSecond}
		}
	}
}

// Err returns an error if the run had a wrong answer or ended early.
func (r *Report) Err() error {
	switch {
	case r.WrongAnswerCount > 0 && r.Failure != "" && r.Failure != errWrongAnswer.Error():
		return fmt.Errorf("the run is void: %d wrong answers; %s", r.WrongAnswerCount, r.Failure)
	case r.WrongAnswerCount > 0:
		return fmt.Errorf("the run is void: %d wrong answers", r.WrongAnswerCount)
	case r.Failure != "":
		return fmt.Errorf("the run is incomplete: %s", r.Failure)
	}
	return nil
}

func divideOrZero(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return dividend / divisor
}
