package index

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/corvane/certkv/internal/cluster/wire"
)

type metrics struct {
	lookups, lookupMisses, applyReads, writeEntries, sweptKeys prometheus.Counter
	listedReferences, scannedReferences                        prometheus.Counter

	writes map[wire.WriteStatus]prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	getOptions := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Namespace: "certkv", Subsystem: "index", Name: name, Help: help}
	}
	m := &metrics{
		lookups:           factory.NewCounter(getOptions("lookups_total", "Keys looked up.")),
		lookupMisses:      factory.NewCounter(getOptions("lookup_cache_misses_total", "Keys looked up that were not in the head cache.")),
		applyReads:        factory.NewCounter(getOptions("apply_reads_total", "Heads that apply read from the database.")),
		writeEntries:      factory.NewCounter(getOptions("write_entries_total", "Log entries proposed for writes.")),
		sweptKeys:         factory.NewCounter(getOptions("swept_keys_total", "Expired or purged keys proposed for removal.")),
		scannedReferences: factory.NewCounter(getOptions("scanned_references_total", "References read from the database for storage nodes.")),
		listedReferences:  factory.NewCounter(getOptions("listed_references_total", "References sent to storage nodes.")),
		writes:            map[wire.WriteStatus]prometheus.Counter{},
	}
	writes := factory.NewCounterVec(getOptions("writes_total", "Writes answered, by status."), []string{"status"})
	for status, name := range wire.WriteStatus_name {
		m.writes[wire.WriteStatus(status)] = writes.WithLabelValues(strings.ToLower(strings.TrimPrefix(name, "WRITE_STATUS_")))
	}
	return m
}
