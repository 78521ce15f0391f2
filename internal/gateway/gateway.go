// Package gateway implements put, get, delete and list on top of the storage nodes and index groups.
// It holds no state that matters after a restart. The packages httpapi and workerskv translate
// the HTTP APIs onto it.
package gateway

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/gateway/bodycache"
	"github.com/corvane/certkv/internal/node"
	"github.com/corvane/certkv/internal/pace"
	"github.com/corvane/certkv/internal/wire"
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
}

// Gateway serves tenants' operations. It is safe for concurrent use.
type Gateway struct {
	*node.Base
	directory *tenantDirectory
	admission *admission
	health    *nodeHealth
	leaders   *leaderTracker
	rounds    roundPacer
	lookups   *batcher[*lookup]
	commits   *batcher[*pendingWrite]
	stores    *batcher[storeTask]
	fetches   *batcher[fetchTask]
	loads     loadedBodies
	cache     *bodycache.Cache
	damage    damageSet
	metrics   *metrics
	// settledEpoch is an epoch that the other nodes have had time to learn.
	settledEpoch   atomic.Uint64
	fetchLatencies laneLatencies
	recentFetches  body.RecentSet
	tenantRoutes   tenantRouteCache
}

// Start returns a gateway whose background work runs until base is closed.
func Start(base *node.Base, options Options) (*Gateway, error) {
	admission, err := newAdmission(cmp.Or(options.MemoryBudgetBytes, DefaultMemoryBudgetBytes))
	if err != nil {
		return nil, err
	}
	cache, err := bodycache.New(cmp.Or(options.CacheBytes, DefaultCacheBytes))
	if err != nil {
		return nil, err
	}
	g := &Gateway{Base: base, admission: admission, cache: cache, health: newNodeHealth(), metrics: newMetrics(base.Registry)}
	g.recentFetches = make(body.RecentSet, recentFetchCount)
	g.loads.loaded = map[body.Hash]*loadedBody{}
	g.directory = startTenantDirectory(base)
	g.leaders = startLeaderTracker(base)
	g.rounds.startRound = g.startReadRound
	g.lookups = startBatcher(base, lookupPacing, g.rounds.add)
	g.commits = startBatcher(base, commitPacing, g.sendCommits)
	g.stores = startBatcher(base, storePacing, g.sendStores)
	g.fetches = startBatcher(base, fetchPacing, g.sendFetches)
	base.Go(cache.RebalanceContinually)
	base.Go(g.trackSettledEpoch)
	base.Go(func(ctx context.Context) {
		for pace.Sleep(ctx, tenantSweepInterval) {
			admission.forgetDeletedTenants(g.directory.tenants)
		}
	})
	base.Go(func(ctx context.Context) {
		base.Router.KeepRegistered(ctx, base.NewRegistration(0), func(request *wire.HeartbeatRequest) func() {
			request.Gateway = g.metrics.takeStats()
			return g.damage.addToHeartbeat(request)
		})
	})
	return g, nil
}

// CheckReadiness returns nil once the gateway can serve tenants.
func (g *Gateway) CheckReadiness() error {
	if len(g.Maps.Get().PlacementGroups) == 0 {
		return newUnavailableError("the gateway has no map with storage nodes yet")
	}
	return g.directory.checkContact(time.Now())
}

// A put that used a new epoch at once would often wait for a storage node or leader to learn it. The
// delay must stay well below the time between an epoch and its fence.
const epochSettleDelay = 250 * time.Millisecond

func (g *Gateway) trackSettledEpoch(ctx context.Context) {
	for {
		current, err := g.Maps.WaitForEpoch(ctx, g.settledEpoch.Load()+1)
		if err != nil || !pace.Sleep(ctx, epochSettleDelay) {
			return
		}
		g.settledEpoch.Store(current.Epoch)
	}
}
