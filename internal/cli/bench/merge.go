package bench

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"time"
)

// maxStartSkew is the largest difference between shards' start times that still makes one measurement.
const maxStartSkew = time.Second

// LoadReport reads a report in JSON.
func LoadReport(path string) (*Report, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read report: %w", err)
	}
	report := &Report{}
	if err := json.Unmarshal(content, report); err != nil {
		return nil, fmt.Errorf("report %s: %w", path, err)
	}
	if report.FormatVersion != reportFormatVersion || report.Workload == nil {
		return nil, fmt.Errorf("report %s: format_version is %d; expected %d, with a workload", path, report.FormatVersion, reportFormatVersion)
	}
	for index, m := range report.Measurements {
		if m == nil || m.DurationSeconds <= 0 || slices.ContainsFunc(classNames[:], func(name string) bool { return m.Classes[name] == nil }) {
			return nil, fmt.Errorf("report %s: measurement %d lacks its duration or a class", path, index)
		}
	}
	return report, nil
}

// MergeReports combines the reports of all shards of one run.
func MergeReports(reports []*Report) (*Report, error) {
	if err := checkShards(reports); err != nil {
		return nil, err
	}
	merged := &Report{FormatVersion: reportFormatVersion, Workload: reports[0].Workload, Shard: Shard{Count: 1}}
	measurementCount := len(reports[0].Measurements)
	for _, report := range reports {
		merged.WrongAnswerCount += report.WrongAnswerCount
		merged.WrongAnswerExamples = append(merged.WrongAnswerExamples, report.WrongAnswerExamples...)
		merged.VerifiedKeyCount += report.VerifiedKeyCount
		merged.Failure = cmp.Or(merged.Failure, report.Failure)
		// A shard stops after a wrong answer or a failure.
		measurementCount = min(measurementCount, len(report.Measurements))
	}
	for index, first := range reports[0].Measurements[:measurementCount] {
		plan := measurementPlan{rate: first.TargetRate, duration: time.Duration(first.DurationSeconds * float64(time.Second))}
		sum := newMeasurement(plan, first.StartedAt.UnixNano())
		sum.DurationSeconds = first.DurationSeconds
		for _, report := range reports {
			if err := sum.merge(report.Measurements[index]); err != nil {
				return nil, fmt.Errorf("shard %s, measurement %d: %w", report.Shard, index, err)
			}
		}
		sum.summarize()
		merged.Measurements = append(merged.Measurements, sum)
	}
	merged.computeScore()
	return merged, nil
}

func checkShards(reports []*Report) error {
	if len(reports) == 0 {
		return errors.New("report count is 0; expected one report per shard")
	}
	isSeen := make(map[int]bool)
	for _, report := range reports {
		switch {
		case report.Shard.Count != len(reports):
			return fmt.Errorf("report count is %d; shard %s expects %d", len(reports), report.Shard, report.Shard.Count)
		case isSeen[report.Shard.Index]:
			return fmt.Errorf("shard %s has more than one report", report.Shard)
		case !reflect.DeepEqual(report.Workload, reports[0].Workload):
			return fmt.Errorf("shards %s and %s ran different workloads", reports[0].Shard, report.Shard)
		}
		isSeen[report.Shard.Index] = true
	}
	return nil
}

func (m *Measurement) merge(other *Measurement) error {
	if other.TargetRate != m.TargetRate || other.DurationSeconds != m.DurationSeconds || len(other.Series) != len(m.Series) {
		return fmt.Errorf("rate is %g for %g s; expected %g for %g s", other.TargetRate, other.DurationSeconds, m.TargetRate, m.DurationSeconds)
	}
	if skew := other.StartedAt.Sub(m.StartedAt).Abs(); skew > maxStartSkew {
		return fmt.Errorf("start time differs by %s; the limit is %s, so give all shards the same start time", skew, maxStartSkew)
	}
	m.Generator.CPUSeconds += other.Generator.CPUSeconds
	m.Generator.ScheduleLag.merge(other.Generator.ScheduleLag)
	for name, statistics := range m.Classes {
		statistics.merge(other.Classes[name])
	}
	for cause, statistics := range other.Errors {
		m.addErrors(cause, statistics.Count, func() string { return statistics.Example }).Latency.merge(statistics.Latency)
	}
	for i := range m.Series {
		m.Series[i].merge(&other.Series[i])
	}
	// Shards that observe the same server report the same usage, which must count once.
	m.Processes = appendDistinct(m.Processes, other.Processes, func(usage ProcessUsage) string { return usage.Name })
	m.Gateways = appendDistinct(m.Gateways, other.Gateways, func(usage GatewayUsage) string { return usage.Endpoint })
	return nil
}

func (c *ClassStatistics) merge(other *ClassStatistics) {
	c.Count += other.Count
	c.ErrorCount += other.ErrorCount
	c.OverLimitCount += other.OverLimitCount
	c.ByteCount += other.ByteCount
	c.Latency.merge(other.Latency)
}

func (s *Second) merge(other *Second) {
	s.CompletedCount += other.CompletedCount
	s.CorrectCount += other.CorrectCount
	s.ErrorCount += other.ErrorCount
	s.Latency.merge(other.Latency)
	s.GetLatency.merge(other.GetLatency)
	s.WriteLatency.merge(other.WriteLatency)
}

func appendDistinct[T any](existing, added []T, getName func(T) string) []T {
	for _, item := range added {
		if !slices.ContainsFunc(existing, func(other T) bool { return getName(other) == getName(item) }) {
			existing = append(existing, item)
		}
	}
	return existing
}
