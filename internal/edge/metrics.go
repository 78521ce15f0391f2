package edge

import (
	"net/http"
	"strconv"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/valyala/fasthttp"
	"github.com/valyala/fasthttp/fasthttpadaptor"
)

// metrics name no tenant, so they need no token.
type metrics struct {
	serve            fasthttp.RequestHandler
	gets             map[source]prometheus.Counter
	failures         *prometheus.CounterVec
	retries, changes prometheus.Counter
}

func newMetrics(s *Server) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(registry)
	m := &metrics{
		serve: fasthttpadaptor.NewFastHTTPHandler(promhttp.HandlerFor(registry, promhttp.HandlerOpts{})), gets: map[source]prometheus.Counter{},
		failures: factory.NewCounterVec(prometheus.CounterOpts{Name: "certkv_edge_failures_total", Help: "Calls that have failed, by status."}, []string{"status"}),
		retries:  factory.NewCounter(prometheus.CounterOpts{Name: "certkv_edge_retries_total", Help: "Attempts that were repeated."}),
		changes:  factory.NewCounter(prometheus.CounterOpts{Name: "certkv_edge_changes_total", Help: "Changes that were received for early invalidation."}),
	}
	gets := factory.NewCounterVec(prometheus.CounterOpts{Name: "certkv_edge_gets_total", Help: "Gets of whole values, by their source."}, []string{"source"})
	for _, origin := range []source{sourceCache, sourceRevalidated, sourceGateway} {
		m.gets[origin] = gets.WithLabelValues(strings.ToLower(string(origin)))
	}
	addGauge := func(name, help string, getValue func() int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getValue()) })
	}
	addGauge("certkv_edge_cache_bytes", "Memory of the cache.", s.cache.GetUsedBytes)
	addGauge("certkv_edge_transfer_bytes", "Memory of the values in transfer.", s.memory.GetUsed)
	addGauge("certkv_edge_calls", "Calls in progress.", s.slots.GetUsed)
	return m
}

func (m *metrics) countGet(origin source) { m.gets[origin].Inc() }

func (m *metrics) countFailure(status int) {
	if status != http.StatusNotFound {
		m.failures.WithLabelValues(strconv.Itoa(status)).Inc()
	}
}
