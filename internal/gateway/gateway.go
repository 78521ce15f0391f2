// Package gateway implements put, get, delete and list on top of the storage nodes and index groups.
// Only its unreported request counts outlive a restart. Every request of either API is one Operation, which a task of
// the event loop takes through these stages:
//
//	httpserver → httpapi, workerskv → tenants → admission ┬ indexclient → bodycache, storageclient ┬ httpserver
//	                                                      └ receive → storageclient → indexclient ─┘
package gateway

import (
	"cmp"
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/corvane/certkv/internal/cluster/broadcast"
	"github.com/corvane/certkv/internal/cluster/metering"
	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/bodycache"
	"github.com/corvane/certkv/internal/gateway/indexclient"
	"github.com/corvane/certkv/internal/gateway/spool"
	"github.com/corvane/certkv/internal/gateway/storageclient"
	"github.com/corvane/certkv/internal/gateway/tenants"
	"github.com/corvane/certkv/internal/platform/pace"
)

// Defaults of Options.
const (
	DefaultCacheBytes        = 1 << 30
	DefaultMemoryBudgetBytes = 512 << 20
)

// Options sizes a gateway. A zero field selects its default.
type Options struct {
	// CacheBytes bounds the body cache.
	CacheBytes int64
	// MemoryBudgetBytes bounds the values that uploads and downloads hold.
	MemoryBudgetBytes int64
	// RuntimeDirectory, unless empty, keeps the unreported request counts for the next process. It should be on tmpfs,
	// because a stalled disk would stall requests.
	RuntimeDirectory string
}

// Gateway serves tenants' operations. It is safe for concurrent use.
type Gateway struct {
	*node.Base
	directory       *tenants.Directory
	scheduler       *admission.Scheduler
	limits          tenantLimits
	index           *indexclient.Client
	storage         *storageclient.Client
	loads           loadedBodies
	cache           *bodycache.Cache
	spools          *spool.Directory
	metrics         *metrics
	meter           *metering.Meter
	adminLog        *adminLog
	requestLogLimit *rate.Limiter
	keptWindows     *semaphore.Weighted // see Download.keepsWindow
	tenantRoutes    tenantRouteCache
	affinityLayout  atomic.Pointer[wire.AffinityLayout]
	gatewayCount    atomic.Uint64 // in the map
}

// Start returns a gateway whose background work runs until base is closed.
func Start(base *node.Base, options Options) (*Gateway, error) {
	spools, err := spool.OpenDefaultDirectory()
	if err != nil {
		return nil, err
	}
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("certkv_gateway_", base.Registry))
	metrics, budgetBytes := newMetrics(factory), cmp.Or(options.MemoryBudgetBytes, DefaultMemoryBudgetBytes)
	scheduler, err := admission.NewScheduler(base.Loop, runtime.GOMAXPROCS(0), budgetBytes, metrics.shareDelays)
	if err != nil {
		return nil, err
	}
	cache, err := bodycache.New(cmp.Or(options.CacheBytes, DefaultCacheBytes))
	if err != nil {
		return nil, err
	}
	g := &Gateway{
		Base: base, directory: tenants.Start(base), scheduler: scheduler, cache: cache, metrics: metrics,
		index: indexclient.Start(base, factory), storage: storageclient.Start(base, factory),
		requestLogLimit: rate.NewLimiter(maxLoggedPerSecond, maxLoggedRequestBurst),
		keptWindows:     semaphore.NewWeighted(maxKeptWindowCount),
		adminLog:        newAdminLog(base.Logger), spools: spools,
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "temporary_free_bytes", Help: "Space that is left for slow uploads."},
		func() float64 { return float64(spools.GetFreeBytes()) })
	g.loads.loaded = map[bodycache.Key]*loadedBody{}
	g.startMeter(options.RuntimeDirectory)
	base.Go(g.adminLog.logRepeats)
	base.Go(func(ctx context.Context) { broadcast.FollowHandovers(ctx, base.Router) })
	base.Go(cache.RebalanceContinually)
	base.Go(g.refreshClocksContinually)
	base.Go(func(ctx context.Context) { base.Maps.Follow(ctx, g.countGateways) })
	base.Go(g.index.ReportCommitsContinually)
	base.Go(func(ctx context.Context) {
		for pace.Sleep(ctx, tenantSweepInterval) {
			g.limits.forgetDeletedTenants(g.directory.GetTenants())
		}
	})
	base.Go(func(ctx context.Context) {
		base.Router.KeepRegistered(ctx, base.NewRegistration(0), func(request *wire.HeartbeatRequest) func() {
			request.Gateway, request.StoreCounts = g.metrics.takeStats(), g.storage.TakeStoreCounts()
			return g.storage.ReportDamage(request)
		})
	})
	return g, nil
}

// CheckReadiness returns nil once the gateway can serve tenants.
func (g *Gateway) CheckReadiness() error {
	if len(g.Maps.Get().PlacementGroups) == 0 {
		return apierror.Unavailablef("the gateway has no map with storage nodes yet")
	}
	return g.directory.CheckContact(time.Now())
}
