package inflight

import (
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	dto "github.com/prometheus/client_model/go"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// RequestKind labels a tenant request in the metrics.
type RequestKind int

// The kinds of tenant requests.
const (
	KindRead RequestKind = iota
	KindWrite
	KindList
	kindCount
)

var (
	kindNames      = [kindCount]string{"read", "write", "list"}
	latencyBuckets = prometheus.ExponentialBucketsRange(0.0005, 10, 30)
)

type metrics struct {
	retries, shareDelays prometheus.Counter

	latencies [kindCount]prometheus.Histogram
	failures  *prometheus.CounterVec
	errors    prometheus.Counter

	samples []metricsSample // the oldest first; used only by takeStats
}

type metricsSample struct {
	takenAt    time.Time
	latencies  [kindCount]*dto.Histogram
	errorCount float64
}

func newMetrics(factory promauto.Factory) *metrics {
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	m := &metrics{
		retries:     newCounter("retries_total", "Attempts repeated inside the cluster."),
		shareDelays: newCounter("share_delays_total", "Work that waited because its tenant was over its fair share."),
		errors:      newCounter("errors_total", "Tenant requests answered with a 5xx status."),
		failures:    factory.NewCounterVec(prometheus.CounterOpts{Name: "failures_total", Help: "Tenant requests that failed, except with 404."}, []string{"status"}),
	}
	for kind, name := range kindNames {
		m.latencies[kind] = factory.NewHistogram(prometheus.HistogramOpts{
			Name: "request_seconds", Help: "Time from a tenant request's arrival to the start of its response, without the upload of its body.",
			ConstLabels: prometheus.Labels{"kind": name}, Buckets: latencyBuckets,
		})
	}
	m.samples = []metricsSample{m.takeSample()}
	return m
}

func (m *metrics) recordRequest(kind RequestKind, status int, duration time.Duration) {
	m.latencies[kind].Observe(duration.Seconds())
	if status >= http.StatusBadRequest && status != http.StatusNotFound {
		m.failures.WithLabelValues(strconv.Itoa(status)).Inc()
	}
	if status >= http.StatusInternalServerError {
		m.errors.Inc()
	}
}

func (m *metrics) takeSample() metricsSample {
	read := func(metric prometheus.Metric) *dto.Metric {
		value := &dto.Metric{}
		_ = metric.Write(value) // counters and histograms never fail
		return value
	}
	sample := metricsSample{takenAt: time.Now(), errorCount: read(m.errors).GetCounter().GetValue()}
	for kind, histogram := range m.latencies {
		sample.latencies[kind] = read(histogram).GetHistogram()
	}
	return sample
}

// Over a single heartbeat interval, a rate under 1/s would mostly be 0.
const statsIntervalCount = 10

// takeStats summarizes the requests of the last statsIntervalCount intervals between its calls.
func (m *metrics) takeStats() *wire.GatewayStats {
	before, after := m.samples[0], m.takeSample()
	m.samples = append(m.samples[max(len(m.samples)+1-statsIntervalCount, 0):], after)
	seconds := after.takenAt.Sub(before.takenAt).Seconds()
	getRate := func(kind RequestKind) float64 {
		return float64(after.latencies[kind].GetSampleCount()-before.latencies[kind].GetSampleCount()) / seconds
	}
	return &wire.GatewayStats{
		ReadsPerSecond: getRate(KindRead) + getRate(KindList), WritesPerSecond: getRate(KindWrite),
		ErrorsPerSecond: (after.errorCount - before.errorCount) / seconds,
		ReadP99Seconds:  findP99(before.latencies[KindRead], after.latencies[KindRead]),
		WriteP99Seconds: findP99(before.latencies[KindWrite], after.latencies[KindWrite]),
	}
}

// findP99 returns the upper bound of the bucket that holds the 99th percentile of the new samples.
func findP99(before, after *dto.Histogram) (bound float64) {
	total := after.GetSampleCount() - before.GetSampleCount()
	if total == 0 {
		return 0
	}
	for index, bucket := range after.GetBucket() {
		bound = bucket.GetUpperBound()
		if 100*(bucket.GetCumulativeCount()-before.GetBucket()[index].GetCumulativeCount()) >= 99*total {
			break
		}
	}
	return bound
}
