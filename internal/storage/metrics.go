package storage

import (
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/storage/segment"
)

// registerMetrics exposes counters that the node keeps anyway, so that requests do no work for Prometheus.
func (p *process) registerMetrics() {
	register := func(name, help string, labels prometheus.Labels, getValue func() float64) {
		options := prometheus.Opts{Name: "certkv_storage_" + name, Help: help, ConstLabels: labels}
		if strings.HasSuffix(name, "_total") {
			p.Registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts(options), getValue))
		} else {
			p.Registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts(options), getValue))
		}
	}
	service, counters := p.service, &p.service.Reconciler.Counters
	for _, metric := range []struct {
		name, help string
		getValue   func() int64
	}{
		{"bodies", "Stored copies.", func() int64 { return p.stats.Load().BodyCount }},
		{"body_bytes", "Size of the stored copies.", func() int64 { return p.stats.Load().BodyBytes }},
		{"disk_bytes", "Size of the node's files.", func() int64 { return p.stats.Load().DiskBytes }},
		{"free_bytes", "Free space for new bodies.", func() int64 { return p.stats.Load().FreeBytes }},
		{"reclaimable_bytes", "Space that compaction is due to free.", func() int64 { return p.stats.Load().ReclaimableBytes }},
		{"group_commits_total", "Group commits, each with one fsync.", func() int64 { return p.stats.Load().CommitCount }},
		{"corrupt_copies_total", "Stored copies that were found corrupt or unreadable.", func() int64 { return p.stats.Load().CorruptCount }},
		{"pins", "Pins of single bodies in memory.", func() int64 { return int64(service.pins.CountPins()) }},
		{"uploaded_bytes_total", "Bytes received from gateways.", service.storedBytes.Load},
		{"sent_bodies_total", "Bodies sent to gateways and other storage nodes.", service.sentBodies.Load},
		{"sent_bytes_total", "Bytes sent to gateways and other storage nodes.", service.sentBytes.Load},
		{"absent_bodies_total", "Requested bodies that the node lacked.", service.absentCount.Load},
		{"scrubbed_bytes_total", "Bytes that the scrubber has re-hashed.", p.scrubbedBytes.Load},
		{"repair_backlog_bodies", "Bodies that running passes have yet to pull.", counters.BacklogBodies.Load},
		{"repair_backlog_bytes", "Bytes that running passes have yet to pull.", counters.BacklogBytes.Load},
		{"repaired_bodies_total", "Bodies pulled from other nodes.", counters.RepairedBodies.Load},
		{"repaired_bytes_total", "Bytes pulled from other nodes.", counters.RepairedBytes.Load},
		{"repair_failed_fetches_total", "Repair fetches that failed or timed out.", counters.FailedFetches.Load},
		{"repair_rejected_bodies_total", "Pulled bodies that did not match their hash.", counters.RejectedCorruptions.Load},
		{"deleted_bodies_total", "Copies deleted by collection or with a placement group.", counters.DeletedBodies.Load},
		{"missing_bodies_total", "Listed bodies that no node supplied, counted in every pass.", counters.MissingBodies.Load},
		{"done_passes_total", "Passes with a complete list and no missing body.", counters.DonePasses.Load},
		{"unfinished_passes_total", "Passes that must be repeated.", counters.UnfinishedPasses.Load},
		{"listed_references_total", "References read from index groups.", counters.ListedReferences.Load},
		{"failed_listings_total", "Reference scans that no replica of a group answered.", counters.FailedListings.Load},
	} {
		register(metric.name, metric.help, nil, func() float64 { return float64(metric.getValue()) })
	}
	for status := range service.storeCounts {
		label := strings.ToLower(strings.TrimPrefix(wire.StoreStatus(status).String(), "STORE_STATUS_"))
		register("store_results_total", "Uploads and reverifications by result.", prometheus.Labels{"status": label},
			func() float64 { return float64(service.storeCounts[status].Load()) })
	}
	for sizeClass, maxSize := range segment.SizeClasses {
		register("body_bytes_by_size", "Size of the stored copies of up to max_bytes that are in no smaller class.",
			prometheus.Labels{"max_bytes": strconv.Itoa(int(maxSize))}, func() float64 { return float64(p.stats.Load().BodyBytesByClass[sizeClass]) })
	}
	register("background_share", "Fraction of their configured rates at which repair, compaction and scrubbing run.", nil,
		func() float64 { return p.budget.ObserveShare(time.Now()) })
	register("disk_failed", "1 if failed reads, writes or fsyncs have taken the disk out of service.", nil, func() float64 {
		if p.stats.Load().Failure != nil {
			return 1
		}
		return 0
	})
}
