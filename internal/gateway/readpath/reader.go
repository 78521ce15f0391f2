// Package readpath serves gets and lists. get.go has a get from start to end:
//
//	authorize → look up the head (indexclient) → reserve memory → read the body (bodycache, storageclient)
package readpath

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/gateway/bodycache"
	"github.com/corvane/certkv/internal/gateway/indexclient"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/gateway/storageclient"
	"github.com/corvane/certkv/internal/gateway/watch"
	"github.com/corvane/certkv/internal/platform/buffer"
)

// Service has what all readers of a gateway share. It is safe for concurrent use.
type Service struct {
	*node.Base
	scheduler   *admission.Scheduler
	logLimit    *rate.Limiter
	index       *indexclient.Client
	storage     *storageclient.Client
	cache       *bodycache.Cache
	loads       loadedBodies
	keptWindows *semaphore.Weighted // see Download.keepsWindow
	deepWindows *semaphore.Weighted // see pipeline
	hub         *watch.Hub
	metrics     metrics
}

type metrics struct {
	cacheHits, cacheMisses, leaderValues, truncatedDownloads prometheus.Counter
}

// NewService registers its metrics with factory.
func NewService(admitter *inflight.Admitter, index *indexclient.Client, storage *storageclient.Client,
	cache *bodycache.Cache, factory promauto.Factory,
) *Service {
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	hub := watch.NewHub(admitter.Loop, index, int(admitter.MemoryBudgetBytes/watch.WatcherBytes))
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "waiting_requests", Help: "Requests that wait for a change."},
		func() float64 { return float64(hub.CountWatchers()) })
	return &Service{
		Base: admitter.Base, scheduler: admitter.Scheduler, logLimit: admitter.LogLimit,
		index: index, storage: storage, cache: cache, hub: hub,
		loads:       loadedBodies{loaded: map[bodycache.Key]*loadedBody{}},
		keptWindows: semaphore.NewWeighted(maxKeptWindowCount),
		deepWindows: semaphore.NewWeighted(maxDeepWindowCount),
		metrics: metrics{
			cacheHits:          newCounter("body_cache_hits_total", "Gets whose body was cached."),
			cacheMisses:        newCounter("body_cache_misses_total", "Gets whose body came from a storage node or an index leader."),
			leaderValues:       newCounter("leader_values_total", "Misses of the body cache that an index leader's cache served."),
			truncatedDownloads: newCounter("truncated_downloads_total", "Responses that ended early because no storage node supplied the rest."),
		},
	}
}

func (m *metrics) countCacheLookup(isHit bool) {
	if isHit {
		m.cacheHits.Inc()
	} else {
		m.cacheMisses.Inc()
	}
}

// Reader reads for one admitted request. Whatever its methods return is valid until its next method call or Close.
// It must not be copied.
type Reader struct {
	service *Service
	request *inflight.Request

	get         GetRequest // that is in progress
	lookup      indexclient.Lookup
	shortKey    [64]byte           // holds lookup's key if that fits
	cachedValue bodycache.KeyValue // of lookup's key
	head        wire.Head
	receiptIDs  [4]uint32 // holds those of head if they fit

	loaded   []*loadedBody
	download *Download
	page     []byte // from buffer.Get
	pageSize int    // of the response so far, which may have outgrown page
	// expectedPageSize is 0 unless the page has values.
	expectedPageSize int
}

// Begin attaches a new or closed Reader to request.
func (r *Reader) Begin(service *Service, request *inflight.Request) {
	r.service, r.request = service, request
	if r.lookup.IndexKey == nil {
		r.lookup.IndexKey, r.head.ReceiptNodeIds = r.shortKey[:0], r.receiptIDs[:0]
	}
}

// Close releases everything that the reader has returned.
func (r *Reader) Close() {
	r.ReleaseBodies()
	r.pageSize, r.expectedPageSize = 0, 0
	r.cachedValue, r.lookup.Value = bodycache.KeyValue{}, nil
	resetHead(&r.head)
}

// ReleaseBodies recycles the values and the page that the reader has returned.
func (r *Reader) ReleaseBodies() {
	for _, loaded := range r.loaded {
		r.service.loads.leave(loaded)
	}
	clear(r.loaded)
	r.loaded = r.loaded[:0]
	if r.page != nil {
		buffer.Put(r.page)
		r.page = nil
	}
	if r.download != nil {
		r.download.close()
		r.download = nil
	}
}
