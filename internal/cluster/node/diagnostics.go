package node

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func newRegistry(base *Base) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "certkv_node_problems", Help: "Problems that this node reports in the status."},
		func() float64 { return float64(len(base.Router.Problems.ListMessages())) }))
	registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "certkv_map_epoch", Help: "Epoch of this node's cluster map."},
			func() float64 { return float64(base.Maps.Get().Epoch) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "certkv_map_received_timestamp_seconds", Help: "When this node received its cluster map."},
			func() float64 { return float64(base.Maps.GetReceiveTime().UnixMilli()) / 1000 }),
		NewExpiryGauge("node", func() time.Time { return base.Credentials.ExpiresAt }),
	)
	return registry
}

// NewExpiryGauge returns the metric of the expiry alert for one of a node's certificates.
func NewExpiryGauge(certificateKind string, getExpiry func() time.Time) prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "certkv_certificate_expiry_timestamp_seconds", ConstLabels: prometheus.Labels{"certificate": certificateKind},
		Help: "When this node's certificate or its authority, or a gateway's HTTPS certificate, expires.",
	}, func() float64 { return float64(getExpiry().Unix()) })
}

// GetDiagnostics answers a GET of /metrics or of a path under /debug/pprof/. The caller has checked the token.
func (b *Base) GetDiagnostics(ctx context.Context, target string) (*wire.DiagnosticsResponse, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target, http.NoBody)
	if err != nil {
		return nil, rpc.Errorf(rpc.CodeInvalid, "target %q: %v", target, err)
	}
	mux := http.NewServeMux()
	mux.Handle("/metrics", promhttp.HandlerFor(b.Registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	recorder := httptest.NewRecorder()
	mux.ServeHTTP(recorder, request)
	return &wire.DiagnosticsResponse{Status: uint32(recorder.Code), ContentType: recorder.Header().Get("Content-Type"), Body: recorder.Body.Bytes()}, nil
}
