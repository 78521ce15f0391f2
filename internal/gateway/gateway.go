// Package gateway is the core that every API of a gateway shares. Only its unreported request counts outlive a restart.
// A front end decodes a request, and takes an Operation through these packages:
//
//	front end → inflight (authenticate, admit) ┬ readpath  → indexclient → bodycache, storageclient
//	                                           └ writepath → storageclient → indexclient
package gateway

import (
	"cmp"
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/corvane/certkv/internal/cluster/broadcast"
	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/bodycache"
	"github.com/corvane/certkv/internal/gateway/indexclient"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/gateway/readpath"
	"github.com/corvane/certkv/internal/gateway/storageclient"
	"github.com/corvane/certkv/internal/gateway/writepath"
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
	admitter *inflight.Admitter
	reads    *readpath.Service
	writes   *writepath.Service
	index    *indexclient.Client
	storage  *storageclient.Client
}

// Start returns a gateway whose background work runs until base is closed.
func Start(base *node.Base, options Options) (*Gateway, error) {
	cache, err := bodycache.New(cmp.Or(options.CacheBytes, DefaultCacheBytes))
	if err != nil {
		return nil, err
	}
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("certkv_gateway_", base.Registry))
	g := &Gateway{Base: base, index: indexclient.Start(base, factory), storage: storageclient.Start(base, factory)}
	g.storage.OnRound = g.index.FlushSurveys
	g.admitter, err = inflight.StartAdmitter(base, factory, inflight.Options{
		MemoryBudgetBytes: cmp.Or(options.MemoryBudgetBytes, DefaultMemoryBudgetBytes),
		RuntimeDirectory:  options.RuntimeDirectory,
		OnRetry:           g.index.RequestWallClockReport,
		SampleClocks:      g.index.SampleAllClocks,
	})
	if err != nil {
		return nil, err
	}
	g.reads = readpath.NewService(g.admitter, g.index, g.storage, cache, factory)
	g.writes = writepath.StartService(g.admitter, g.index, g.storage, cache, g.reads)
	base.Go(func(ctx context.Context) { broadcast.FollowHandovers(ctx, base.Router) })
	base.Go(cache.RebalanceContinually)
	base.Repeat(indexclient.ClockRefreshInterval, g.refreshClocks)
	base.Repeat(indexclient.CommitReportInterval, g.index.ReportCommits)
	base.Go(func(ctx context.Context) {
		base.Router.KeepRegistered(ctx, base.NewRegistration(0), func(request *wire.HeartbeatRequest) func() {
			request.Gateway, request.StoreCounts = g.admitter.TakeStats(), g.storage.TakeStoreCounts()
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
	return g.admitter.Directory.CheckContact(time.Now())
}

// refreshClocks lets IssueDeadline cover the groups that no request has used recently.
func (g *Gateway) refreshClocks() {
	g.index.ReportWallClock() // A gateway that is not ready may still serve.
	if g.CheckReadiness() == nil {
		g.index.RefreshClocks()
	}
}

// GetAcceptRate returns the new connections per second and core that an overload allows, or 0 without a limit.
func (g *Gateway) GetAcceptRate() int { return g.admitter.Scheduler.GetAcceptRate() }

// IssueDeadline returns a deadline for the tenant's next writes.
func (g *Gateway) IssueDeadline(tenantID uint64) []byte { return g.writes.IssueDeadline(tenantID) }

// FlushRequestCounts reports the remaining counts of a gateway that serves no more requests.
func (g *Gateway) FlushRequestCounts(ctx context.Context) { g.admitter.FlushRequestCounts(ctx) }
