package consensus

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
)

const metricPrefix = "certkv_consensus_"

type metrics struct {
	syncSeconds                                                             prometheus.Histogram
	logBytes, frames, readRounds, appliedEntries, snapshots, scrubs, damage prometheus.Counter
	term, appliedIndex, isLeader, isCaughtUp                                *prometheus.Desc
}

func newMetrics() *metrics {
	newCounter := func(name, help string) prometheus.Counter {
		return prometheus.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
	}
	newGroupGauge := func(name, help string) *prometheus.Desc {
		return prometheus.NewDesc(metricPrefix+name, help, []string{"group"}, nil)
	}
	return &metrics{
		syncSeconds: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "log_sync_seconds", Help: "Duration of one write and sync of the log.",
			Buckets: prometheus.ExponentialBuckets(0.000125, 2, 15),
		}),
		logBytes:       newCounter("log_bytes_total", "Bytes of records written to the log."),
		frames:         newCounter("frames_sent_total", "Frames sent to other control nodes."),
		readRounds:     newCounter("read_rounds_total", "Batches of read barriers started."),
		appliedEntries: newCounter("applied_entries_total", "Proposals applied to state machines."),
		snapshots:      newCounter("snapshots_installed_total", "Snapshots received and installed."),
		scrubs:         newCounter("scrubs_total", "Scrubs of a replica that have ended."),
		damage:         newCounter("damage_total", "Logs and stores that were set aside as damaged."),
		term:           newGroupGauge("term", "Current Raft term."),
		appliedIndex:   newGroupGauge("applied_index", "Index of the last applied entry."),
		isLeader:       newGroupGauge("is_leader", "1 if this replica is the serving leader."),
		isCaughtUp:     newGroupGauge("is_caught_up", "1 if this replica has completed its rejoin."),
	}
}

func (m *metrics) listCollectors() []prometheus.Collector {
	return []prometheus.Collector{m.syncSeconds, m.logBytes, m.frames, m.readRounds, m.appliedEntries, m.snapshots, m.scrubs, m.damage}
}

// hostCollector exports the metrics of a host, and the status of its replicas at the time of a scrape.
type hostCollector struct{ host *Host }

func (c hostCollector) Describe(descriptions chan<- *prometheus.Desc) {
	m := c.host.metrics
	for _, collector := range m.listCollectors() {
		collector.Describe(descriptions)
	}
	for _, description := range []*prometheus.Desc{m.term, m.appliedIndex, m.isLeader, m.isCaughtUp} {
		descriptions <- description
	}
}

func (c hostCollector) Collect(samples chan<- prometheus.Metric) {
	m := c.host.metrics
	for _, collector := range m.listCollectors() {
		collector.Collect(samples)
	}
	asNumber := map[bool]float64{true: 1}
	for _, r := range c.host.listRunning() {
		status, group := r.Status(), strconv.FormatUint(uint64(r.GroupID()), 10)
		samples <- prometheus.MustNewConstMetric(m.term, prometheus.GaugeValue, float64(status.Term), group)
		samples <- prometheus.MustNewConstMetric(m.appliedIndex, prometheus.GaugeValue, float64(status.AppliedIndex), group)
		samples <- prometheus.MustNewConstMetric(m.isLeader, prometheus.GaugeValue, asNumber[status.IsServingLeader], group)
		samples <- prometheus.MustNewConstMetric(m.isCaughtUp, prometheus.GaugeValue, asNumber[status.IsCaughtUp], group)
	}
}

func (h *Host) registerMetrics() error {
	if h.options.Registerer == nil {
		return nil
	}
	return h.options.Registerer.Register(hostCollector{h})
}

func (h *Host) unregisterMetrics() {
	if h.options.Registerer != nil {
		h.options.Registerer.Unregister(hostCollector{h})
	}
}
