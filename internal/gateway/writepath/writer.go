// Package writepath serves puts, deletes, copies, expiry updates, increments and atomic writes. put.go has a put
// from start to end, and commit.go the attempts that every kind of write makes:
//
//	authorize → identify → charge the quota → (route → certify (storageclient) → commit (indexclient)) until final
package writepath

import (
	"cmp"
	"context"
	"sync/atomic"

	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/gateway/bodycache"
	"github.com/corvane/certkv/internal/gateway/indexclient"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/gateway/limits"
	"github.com/corvane/certkv/internal/gateway/readpath"
	"github.com/corvane/certkv/internal/gateway/storageclient"
	"github.com/corvane/certkv/internal/gateway/tenants"
)

// Service has what all writers of a gateway share. It is safe for concurrent use.
type Service struct {
	*node.Base
	scheduler     *admission.Scheduler
	index         *indexclient.Client
	storage       *storageclient.Client
	cache         *bodycache.Cache
	reads         *readpath.Service
	directory     *tenants.Directory
	increments    incrementQueues
	tenants       tenants.Table[tenantState]
	tenantRoutes  tenantRouteCache
	indexDistance indexDistance
	gatewayCount  atomic.Uint64 // in the map
}

// tenantState exists for the tenants that have a quota or put large values.
type tenantState struct {
	quota        quotaMeter
	searchCredit searchCredit
}

// StartService returns a Service whose background work runs until the admitter's node is closed.
func StartService(admitter *inflight.Admitter, index *indexclient.Client, storage *storageclient.Client,
	cache *bodycache.Cache, reads *readpath.Service,
) *Service {
	s := &Service{Base: admitter.Base, scheduler: admitter.Scheduler, index: index, storage: storage, cache: cache, reads: reads}
	s.directory, s.increments.queues = admitter.Directory, map[queueKey]*incrementQueue{}
	s.Go(func(ctx context.Context) { s.Maps.Follow(ctx, s.countGateways) })
	s.Go(func(ctx context.Context) { s.tenants.SweepContinually(ctx, admitter.Directory) })
	return s
}

// Writer writes for one admitted request. The state of a write is in its pendingWrite.
type Writer struct {
	service *Service
	request *inflight.Request
	reader  *readpath.Reader // of the same request; it finds a copy's source and the keys of a prefix
}

// NewWriter takes the request's reader.
func (s *Service) NewWriter(request *inflight.Request, reader *readpath.Reader) Writer {
	return Writer{service: s, request: request, reader: reader}
}

// checkWrite is the first step of every write.
func (w *Writer) checkWrite(action inflight.Action, key []byte, attributes *Attributes) error {
	return cmp.Or(w.request.Authorize(action, key), limits.ValidateKey(key), attributes.Validate())
}

// prepareWrite checks and identifies a write without a value. pending has only what the client has sent.
func (w *Writer) prepareWrite(pending *pendingWrite, action inflight.Action, key []byte, attributes *Attributes, options Options) error {
	if err := w.checkWrite(action, key, attributes); err != nil {
		return err
	}
	return w.identifyWrite(pending, key, options)
}
