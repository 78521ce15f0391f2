package inflight

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/corvane/certkv/internal/cluster/metering"
	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/activity"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/gateway/spool"
	"github.com/corvane/certkv/internal/gateway/tenants"
)

// Options configures an Admitter.
type Options struct {
	// MemoryBudgetBytes bounds the values that uploads and downloads hold.
	MemoryBudgetBytes int64
	// RuntimeDirectory, unless empty, keeps the unreported request counts for the next process.
	RuntimeDirectory string
	// OnRetry precedes each wait for another attempt. It must not block.
	OnRetry func()
	// SampleClocks, unless nil, makes the calls whose replies can show a pause of this machine. It must not block.
	SampleClocks func()
}

// Admitter has what all requests of a gateway share. It is safe for concurrent use.
type Admitter struct {
	*node.Base
	Directory *tenants.Directory
	Scheduler *admission.Scheduler
	// LogLimit bounds the log records about single requests.
	LogLimit          *rate.Limiter
	MemoryBudgetBytes int64

	rateLimits     tenants.Table[rateLimit]
	sharedLimits   sharedLimits
	spools         *spool.Directory
	metrics        *metrics
	meter          *metering.Meter
	activity       *activity.Tracker
	adminLog       *adminLog
	affinityLayout atomic.Pointer[wire.AffinityLayout]
	onRetry        func()
	sampleClocks   func()
	samplingLimit  rate.Sometimes
}

// StartAdmitter returns an Admitter whose background work runs until base is closed.
func StartAdmitter(base *node.Base, factory promauto.Factory, options Options) (*Admitter, error) {
	spools, err := spool.OpenDefaultDirectory()
	if err != nil {
		return nil, err
	}
	metrics := newMetrics(factory)
	scheduler, err := admission.NewScheduler(base.Loop, runtime.GOMAXPROCS(0), options.MemoryBudgetBytes, metrics.shareDelays)
	if err != nil {
		return nil, err
	}
	a := &Admitter{
		Base: base, Directory: tenants.Start(base), Scheduler: scheduler, MemoryBudgetBytes: options.MemoryBudgetBytes,
		LogLimit: rate.NewLimiter(maxLoggedPerSecond, maxLoggedRequestBurst),
		spools:   spools, metrics: metrics, activity: activity.NewTracker(time.Now()), adminLog: newAdminLog(base.Logger), onRetry: options.OnRetry,
		sampleClocks: options.SampleClocks, samplingLimit: rate.Sometimes{Interval: clockSamplingInterval},
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "temporary_free_bytes", Help: "Space that is left for slow uploads."},
		func() float64 { return float64(spools.GetFreeBytes()) })
	if err := a.startMeter(options.RuntimeDirectory); err != nil {
		return nil, err
	}
	base.Go(a.adminLog.logRepeats)
	base.Go(a.shareLimitsContinually)
	base.Go(func(ctx context.Context) { a.rateLimits.SweepContinually(ctx, a.Directory) })
	return a, nil
}

// TakeStats summarizes the recent requests for a heartbeat.
func (a *Admitter) TakeStats() *wire.GatewayStats {
	stats := a.metrics.takeStats()
	if refusals, hotKeys := a.activity.Summarize(time.Now()); a.Maps.Get().HasFeatureLevel(release.FeatureLevel3) {
		stats.Refusals, stats.HotKeys = refusals, hotKeys
	}
	return stats
}
