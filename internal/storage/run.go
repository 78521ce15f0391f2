// Package storage is the storage node: it holds immutable bodies, issues receipts for them, and keeps
// its copies in step with the index groups' references.
package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/cluster/receipt"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/budget"
	"github.com/corvane/certkv/internal/platform/pace"
	"github.com/corvane/certkv/internal/storage/aio"
	"github.com/corvane/certkv/internal/storage/historyfile"
	"github.com/corvane/certkv/internal/storage/segment"
)

const (
	// shutdownTimeout bounds the wait for requests in progress.
	shutdownTimeout = 5 * time.Second
	// assumedBodySize stands in for the size of a corrupt copy in repair limits and timeouts.
	assumedBodySize = 64 << 10
)

// Options configures a storage node.
type Options struct {
	DataDirectory string
	// CapacityBytes bounds the node's files. Zero means the size of the filesystem.
	CapacityBytes int64
	// CacheBytes bounds the small bodies in memory. Zero means DefaultCacheBytes.
	CacheBytes int64

	testShutdownTimeout time.Duration // replaces shutdownTimeout unless zero
}

// process connects a Service to its disk, its peers and its background goroutines.
type process struct {
	*node.Base
	options Options
	store   *segment.Store
	service *Service
	// stats is the store's state at the last heartbeat.
	stats         atomic.Pointer[segment.Stats]
	scrubbedBytes atomic.Int64
	watchdog      writeWatchdog
	readWatchdog  readWatchdog
	unregistered  unregisteredWriters
	budget        *budget.Budget
	// filesCheckedAt is the start of the last check of the data files.
	filesCheckedAt atomic.Pointer[time.Time]

	// requestGate is held exclusively while the node does not serve. A request shares it until its response is written.
	requestGate   sync.RWMutex
	finishRequest func()
	stopServing   context.CancelCauseFunc

	heartbeatSignal, passSignal, restoreSignal, dropSignal, compactionSignal, scrubSignal node.Signal
}

// Run serves until ctx ends, and then finishes the requests in progress.
func Run(ctx context.Context, config node.Config, options Options) (err error) {
	if options.DataDirectory == "" || options.CapacityBytes < 0 {
		return fmt.Errorf("data directory is %q and capacity is %d bytes; expected a path and a capacity of at least 0", options.DataDirectory, options.CapacityBytes)
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	base, err := node.Start(config, credentials.RoleStorage)
	if err != nil {
		return err
	}
	defer base.Close()
	ctx, cancel := base.Incarnations.BindContext(ctx)
	defer cancel()
	err = base.RunIfMounted(ctx, options.DataDirectory, func(ctx context.Context) error {
		queue, queueErr := aio.NewQueue(base.Loop)
		if queueErr == nil {
			defer queue.Close()
		}
		syncer, syncerErr := aio.NewSyncer()
		if syncerErr == nil {
			defer syncer.Close()
		}
		if err := cmp.Or(queueErr, syncerErr); err != nil {
			base.Logger.Warn("every read from the disk or sync takes a thread; check fs.aio-max-nr", "error", err)
		}
		running, err := openProcess(base, options, queue, syncer)
		if err != nil {
			return err
		}
		err = running.serve(ctx)
		base.Close()
		return errors.Join(err, running.store.Close())
	})
	return cmp.Or(err, base.Incarnations.Err())
}

// openProcess accepts a nil queue and a nil syncer.
func openProcess(base *node.Base, options Options, queue *aio.Queue, syncer *aio.Syncer) (*process, error) {
	p := &process{
		Base: base, options: options, heartbeatSignal: node.NewSignal(), passSignal: node.NewSignal(), restoreSignal: node.NewSignal(),
		dropSignal: node.NewSignal(), compactionSignal: node.NewSignal(), scrubSignal: node.NewSignal(),
		budget: &budget.Budget{ReadCoreTimes: budget.ReadCoreTimes},
	}
	cpuThrottle := p.budget.NewThrottle(budget.Urgent, runtime.GOMAXPROCS(0))
	storeOptions := segment.Options{
		Directory: options.DataDirectory, ClusterID: base.Identity.ClusterID, NodeID: base.Identity.NodeID,
		CapacityBytes: options.CapacityBytes, OnCorrupt: p.restoreCorruptCopy, Logger: base.Logger, CPUThrottle: cpuThrottle,
	}
	if queue != nil {
		storeOptions.AsyncReader = queue
	}
	if syncer != nil {
		storeOptions.AsyncSyncer = syncer
	}
	var err error
	if p.store, err = segment.Open(storeOptions); err != nil {
		return nil, fmt.Errorf("open data directory %s: %w", options.DataDirectory, err)
	}
	remote := peers{base.Client, base.Maps}
	p.service = NewService(ServiceConfig{
		NodeID: base.Identity.NodeID, Incarnation: base.Incarnation, ReceiptKey: base.Credentials.ReceiptKey, Maps: base.Maps,
		Store: p.store, AsyncStore: p.store, Lister: remote, Source: remote, Runtime: pace.SystemRuntime{}, Logger: base.Logger,
		CacheBytes: cmp.Or(options.CacheBytes, DefaultCacheBytes), Budget: p.budget, CPUThrottle: cpuThrottle, FetchOverdueMap: base.Router.FetchOverdueMap,
		History: watchedHistory{historyfile.Load(vfs.Default, options.DataDirectory, base.Logger), p.store, base.Router.Problems},
	})
	p.finishRequest = p.requestGate.RUnlock
	p.filesCheckedAt.Store(new(time.Now()))
	p.refreshStats()
	p.registerMetrics()
	return p, nil
}

func (p *process) restoreCorruptCopy(id body.StorageID) {
	// A copy that is dropped while the store opens is found by the reconciliation that follows every start.
	if p.service != nil {
		p.service.Reconciler.QueueRestore(id, assumedBodySize)
		p.restoreSignal.Notify()
	}
}

func (p *process) serve(ctx context.Context) error {
	server, err := p.Listen()
	if err != nil {
		return err
	}
	// The server runs before the registration, so that callers get a refusal and not a timeout.
	p.requestGate.Lock()
	p.registerHandlers(server)
	server.Serve()
	p.Logger.Info("registering with the root group", "control_addresses", p.ControlAddresses)
	if err := p.register(ctx); err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return fmt.Errorf("register with the root group: %w", err)
	}
	p.requestGate.Unlock()
	p.Logger.Info("storage node is serving", "address", p.AdvertiseAddress, "body_count", p.stats.Load().BodyCount)

	ctx, p.stopServing = context.WithCancelCause(ctx)
	var background sync.WaitGroup
	for _, task := range p.listBackgroundTasks() {
		background.Go(func() { task(ctx) })
	}
	<-ctx.Done()
	p.drainRequests()
	background.Wait()
	if err := context.Cause(ctx); errors.Is(err, segment.ErrDirectoryChanged) {
		return err
	}
	return nil
}

// drainRequests refuses new requests, and waits until the responses to the others are written.
func (p *process) drainRequests() {
	drained, timeout := make(chan struct{}), cmp.Or(p.options.testShutdownTimeout, shutdownTimeout)
	go func() {
		p.requestGate.Lock() // Closing the server ends the requests that outlast the timeout.
		close(drained)
	}()
	select {
	case <-drained:
	case <-time.After(timeout):
		p.Logger.Warn("requests were still in progress at shutdown", "timeout", timeout)
	}
}

// admitRequest fails before the registration and during shutdown.
func (p *process) admitRequest(call *rpc.Incoming) error {
	if !p.requestGate.TryRLock() {
		return rpc.Errorf(rpc.CodeUnavailable, "node %s is starting or stopping", p.Identity.Name)
	}
	call.Reply.Release = p.finishRequest
	return nil
}

// makeReply finishes the request once attachments are written.
func (p *process) makeReply(attachments Attachments) rpc.Attachments {
	return rpc.Attachments{Parts: attachments.Bodies, IsExclusive: attachments.isExclusive(), Release: func() {
		attachments.Release()
		p.finishRequest()
	}}
}

// admitAsync is admitRequest and makeReply for a fast path.
func admitAsync[Q, R any](p *process, start func(Q, func(R, Attachments)) bool) func(Q, func(R, rpc.Attachments)) bool {
	return func(request Q, reply func(R, rpc.Attachments)) bool {
		if !p.requestGate.TryRLock() {
			return false
		}
		isStarted := start(request, func(response R, attachments Attachments) { reply(response, p.makeReply(attachments)) })
		if !isStarted {
			p.finishRequest()
		}
		return isStarted
	}
}

func (p *process) registerHandlers(server *rpc.Server) {
	rpc.HandleUpload(wire.StoreBodies, server, p.service.ReadUploads, func(ctx context.Context, call *rpc.Incoming, uploads []Upload) (*wire.StoreBodiesResponse, error) {
		defer ReleaseUploads(uploads)
		if err := p.admitRequest(call); err != nil {
			return nil, err
		}
		if len(uploads) > 0 && uploads[0].unregisteredIncarnation != 0 {
			p.unregistered.addWriters(map[uint64]uint32{uploads[0].unregisteredIncarnation: call.Peer.NodeID})
		}
		return p.service.StoreBodies(ctx, uploads), nil
	})
	wire.FetchBodies.Handle(server, func(ctx context.Context, call *rpc.Incoming, request *wire.FetchBodiesRequest) (*wire.FetchBodiesResponse, error) {
		if err := p.admitRequest(call); err != nil {
			return nil, err
		}
		response, attachments, err := p.service.FetchBodies(ctx, request)
		call.Reply = p.makeReply(attachments)
		return response, err
	})
	wire.FetchBodies.AddFastPath(server, admitAsync(p, p.service.StartFetch))
	wire.FetchChunks.Handle(server, func(ctx context.Context, call *rpc.Incoming, request *wire.FetchChunksRequest) (*wire.FetchChunksResponse, error) {
		if err := p.admitRequest(call); err != nil {
			return nil, err
		}
		response, attachments, err := p.fetchChunks(ctx, request)
		call.Reply = p.makeReply(attachments)
		return response, err
	})
	wire.FetchChunks.AddFastPath(server, admitAsync(p, p.startFetchChunks))
	wire.MatchFingerprints.Handle(server, func(_ context.Context, call *rpc.Incoming, request *wire.MatchFingerprintsRequest) (*wire.MatchFingerprintsResponse, error) {
		if err := p.admitRequest(call); err != nil {
			return nil, err
		}
		return p.service.Reconciler.MatchFingerprints(request)
	})
	wire.HoldBody.HandleInline(server, p.holdBody)
	p.serveAsWitness(server)
	wire.AnnounceEpoch.Handle(server, func(ctx context.Context, call *rpc.Incoming, request *wire.MapEpoch) (*wire.Empty, error) {
		return &wire.Empty{}, p.Router.FetchLaterGeneration(ctx, call.Peer.NodeID, request.Epoch)
	})
	wire.SignEmptyClaim.Handle(server, func(context.Context, *rpc.Incoming, *wire.Empty) (*wire.Receipt, error) {
		signature := p.service.signer.Sign(receipt.Claim{})
		return &wire.Receipt{NodeId: p.Identity.NodeID, Signature: signature[:]}, nil
	})
	wire.VerifyBody.Handle(server, func(ctx context.Context, call *rpc.Incoming, request *wire.VerifyBodyRequest) (*wire.VerifyBodyResponse, error) {
		if err := p.admitRequest(call); err != nil {
			return nil, err
		}
		return p.service.VerifyBody(ctx, request)
	})
}
