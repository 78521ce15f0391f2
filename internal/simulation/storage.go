package simulation

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/receipt"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/storage"
	"github.com/corvane/certkv/internal/storage/commitfile"
	"github.com/corvane/certkv/internal/storage/historyfile"
	"github.com/corvane/certkv/internal/storage/reconcile"
	"github.com/corvane/certkv/internal/storage/segment"
)

const (
	passWorkerCount     = 3
	storeMapWait        = 500 * time.Millisecond
	minHeartbeatSpacing = 50 * time.Millisecond
	maxSmallBodyBytes   = 3 << 10
	maxBodyBytes        = body.MaxChosenSize + maxSmallBodyBytes
)

var (
	storeMethod    = newBlockingMethod(serveStore)
	fetchMethod    = newBlockingMethod(serveFetch)
	holdingsMethod = newBlockingMethod(serveHoldings)
)

// attached is a message and its immutable attachment.
type attached[M message[M]] struct {
	message M
	data    []byte
}

func (a attached[M]) CloneVT() attached[M]       { return attached[M]{a.message.CloneVT(), a.data} }
func (a attached[M]) MarshalVT() ([]byte, error) { return a.message.MarshalVT() }

// storageProcess connects the parts of a storage node, as storage.Run does. It implements
// reconcile.ReferenceLister and reconcile.BodySource.
type storageProcess struct {
	*process
	store        *segment.Store
	service      *storage.Service
	commits      *commitfile.File
	isServing    bool
	passDue      signal
	heartbeatDue signal

	isReadFailing, hasRemovedFiles bool
	// removalTimes has when a fault last removed a file with each body.
	removalTimes map[body.StorageID]time.Time
}

func startStorage(p *process) {
	s := &storageProcess{process: p, removalTimes: map[body.StorageID]time.Time{}}
	p.storage = s
	var err error
	s.store, err = segment.Open(segment.Options{
		FS: s.wrapFiles(), Directory: dataDirectory, ClusterID: [16]byte{1}, NodeID: p.node.id, CapacityBytes: storageNodeBytes,
		SegmentBytes: 8 << 10, LargeBodyBytes: 2 << 10, OnCorrupt: s.restoreCorruptCopy, Logger: p.logger,
	})
	requireNoError(err)
	s.commits, err = commitfile.Open(p.node.disk.files, dataDirectory)
	requireNoError(err)
	p.observeRecovery(p.node, s.store.List(body.Prefix{}))
	s.service = storage.NewService(storage.ServiceConfig{
		CacheBytes: 256 << 10,
		NodeID:     p.node.id, Incarnation: p.incarnation, ReceiptKey: receipt.DeriveNodeKey([]byte(receiptKey), p.node.id), Maps: p.maps,
		Store: observedStore{s.store, p}, Lister: s, Source: s, Runtime: p, Logger: p.logger,
		History: historyfile.Load(p.node.disk.files, dataDirectory, p.logger),
	})
	p.startCoroutine(func() {
		s.registerAndPin()
		s.isServing = true
		for _, task := range append(slices.Repeat([]func(){s.runPasses}, passWorkerCount), s.sendHeartbeats, s.runMaintenance, s.forwardMapChanges) {
			p.startCoroutine(task)
		}
	})
}

func (s *storageProcess) restoreCorruptCopy(id body.StorageID) {
	s.recordEvent("corrupt copy dropped", "name", s.node.name, "hash", id)
	if !s.isReadFailing {
		delete(s.node.copies, id)
	}
	if s.service != nil {
		s.service.Reconciler.QueueRestore(id, maxBodyBytes)
	}
}

func (s *storageProcess) registerAndPin() {
	s.registerIncarnation()
	s.service.PinAll(s.maps.Get())
}

func (s *storageProcess) sendHeartbeats() {
	for {
		next, stats := s.Now().Add(routing.HeartbeatInterval), s.store.Stats()
		if s.requireExplained(stats.Failure); stats.Failure != nil {
			s.exitProcess()
			return
		}
		request := &wire.HeartbeatRequest{Storage: &wire.StorageStats{DiskBytes: uint64(stats.DiskBytes), FreeBytes: uint64(stats.FreeBytes)}}
		s.service.Reconciler.FillHeartbeat(request)
		s.observeRecentReports(s.node, request.Reports)
		if response, err := s.sendHeartbeat(request); response.GetMustRegister() {
			s.registerAndPin()
		} else if err == nil {
			s.service.Reconciler.ApplyHeartbeat(request, response)
		}
		s.passDue.notify()
		if s.waitForSignal(&s.heartbeatDue, max(next.Sub(s.Now()), 0)) {
			s.sleepFor(minHeartbeatSpacing)
		}
	}
}

func (s *storageProcess) forwardMapChanges() {
	for s.waitForSignal(&s.mapChanged, noTimeout) {
		s.passDue.notify()
	}
}

func (s *storageProcess) runPasses() {
	for s.waitForSignal(&s.passDue, noTimeout) {
		for batch := s.service.Reconciler.ClaimBatch(); batch != nil; batch = s.service.Reconciler.ClaimBatch() {
			batch.Run(context.Background())
			s.heartbeatDue.notify()
		}
	}
}

func (s *storageProcess) runMaintenance() {
	for ctx := context.Background(); s.Sleep(ctx, routing.HeartbeatInterval); {
		requireNoError(s.commits.Sync())
		if s.drawChance(0.05) {
			s.requireExplained(s.store.Scrub(0, func(segment.ScrubResult) error { return nil }))
		}
		if s.drawChance(0.3) {
			s.store.CheckFiles()
		}
		s.service.Reconciler.RunRestores(ctx)
		s.service.Reconciler.RunDrops(ctx)
		if s.store.Stats().ReclaimableBytes > 0 && s.drawChance(0.2) {
			s.requireExplained(s.store.Compact(func(int, int) error { return nil }))
		}
	}
}

func (s *storageProcess) ListReferences(_ context.Context, nodeIDs []uint32, request *wire.ListReferencesRequest, timeout time.Duration,
) (response reconcile.ReplicaResponse, err error) {
	const attemptCount = 3
	for attempt := range attemptCount {
		response.NodeID = nodeIDs[attempt%len(nodeIDs)]
		response.ListReferencesResponse, err = listReferencesMethod.call(s.process, response.NodeID, request, timeout/attemptCount)
		if err == nil {
			if response.NodeID == s.controlNodeIDs[0] && request.RecentFloor == 0 && s.drawChance(0.5) {
				clear(response.References) // The replicas of one node have silently lost their references.
				clear(response.Fingerprints)
			}
			s.waitForDisk() // A slow reply lets puts overtake the list.
			break
		}
	}
	return response, err
}

func (s *storageProcess) ListHoldings(_ context.Context, nodeIDs []uint32, timeout time.Duration) (*wire.Holdings, uint32, error) {
	holdings, err := holdingsMethod.call(s.process, nodeIDs[0], &wire.Empty{}, timeout/3)
	return holdings, nodeIDs[0], err
}

func serveHoldings(server *process, caller *node, _ *wire.Empty) (*wire.Holdings, error) {
	replica := server.control.host.Replica(clustermap.RootGroupID)
	if err := server.control.waitForRootBarrier(); err != nil {
		return nil, err
	}
	return server.control.rootMachine.GetState().Map.ListHoldings(caller.id), replica.CheckIndependence()
}

func (s *storageProcess) FetchBodies(_ context.Context, nodeID uint32, request *wire.FetchBodiesRequest, timeout time.Duration) (*wire.FetchBodiesResponse, []byte, error) {
	response, err := fetchMethod.call(s.process, nodeID, request, timeout)
	return response.message, response.data, err
}

func (s *storageProcess) checkServing() error {
	if !s.isServing {
		return rpc.Errorf(rpc.CodeUnavailable, "node %s is starting", s.node.name)
	}
	return nil
}

func serveStore(server *process, _ *node, request attached[*wire.StoreBodiesRequest]) (*wire.StoreBodiesResponse, error) {
	if err := server.storage.checkServing(); err != nil {
		return nil, err
	}
	items, data := request.message.Items, request.data
	for _, item := range items {
		server.waitForEpoch(item.Epoch, storeMapWait)
	}
	startTime, wasCorrupt := server.Now(), make([]bool, len(items))
	for index, item := range items {
		wasCorrupt[index] = server.isCorruptOnDisk(server.node, body.StorageID(item.StorageId))
	}
	uploads, err := server.storage.service.ReadUploads(request.message, bytes.NewReader(request.data))
	if err != nil {
		return nil, err
	}
	defer storage.ReleaseUploads(uploads)
	response := server.storage.service.StoreBodies(newEndedContext(), uploads)
	for index, item := range items {
		var value []byte
		if !item.IsReverification {
			value, data = data[:item.Size], data[item.Size:]
		}
		if response.Results[index].Status == wire.StoreStatus_STORE_STATUS_STORED {
			server.observeReceipt(server.node, item, value, wasCorrupt[index], server.storage.removalTimes[body.StorageID(item.StorageId)].After(startTime))
		}
	}
	return response, nil
}

func serveFetch(server *process, _ *node, request *wire.FetchBodiesRequest) (fetched attached[*wire.FetchBodiesResponse], err error) {
	if err := server.storage.checkServing(); err != nil {
		return fetched, err
	}
	response, attachments, err := server.storage.service.FetchBodies(context.Background(), request)
	defer attachments.Release()
	fetched = attached[*wire.FetchBodiesResponse]{response, slices.Concat(attachments.Bodies...)}
	server.observeFetch(server.node, request.StorageIds, response.GetSizes(), fetched.data)
	return fetched, err
}

// waitForDisk lets other work of the process overtake the calling coroutine.
func (p *process) waitForDisk() { p.sleepFor(p.drawTaskDelay(p.node.id, diskTask)) }

// observedStore gives the segment store a latency, and shows the oracle every change. Delete has no
// latency, because its caller holds a lock.
type observedStore struct {
	*segment.Store
	process *process
}

func (s observedStore) Put(bodies []segment.Body) error { return s.observePut(s.Store.Put, bodies) }

func (s observedStore) PutForRepair(bodies []segment.Body) error {
	return s.observePut(s.Store.PutForRepair, bodies)
}

func (s observedStore) observePut(put func([]segment.Body) error, bodies []segment.Body) error {
	s.process.waitForDisk()
	if err := put(bodies); err != nil {
		if !s.process.storage.hasRemovedFiles || !errors.Is(err, fs.ErrNotExist) { // Its temporary file may have been removed.
			s.process.storage.requireExplained(err)
		}
		return err
	}
	for _, stored := range bodies {
		if n := s.process.node; (n.corruptCopies[stored.StorageID] || s.process.storage.hasRemovedFiles) && !s.process.isOnDisk(n, stored.StorageID) {
			s.process.reportViolation(CertifiedHeads, "%s has no intact copy of body %s after an upload", n.name, stored.StorageID)
		}
		s.process.node.copies[stored.StorageID] = true
		delete(s.process.node.corruptCopies, stored.StorageID)
	}
	s.process.waitForDisk()
	return nil
}

func (s observedStore) List(prefix body.Prefix) []body.StorageID {
	ids := s.Store.List(prefix)
	s.process.waitForDisk()
	return ids
}

func (s observedStore) VisitCopies(prefix body.Prefix, visit func([]segment.Copy)) {
	s.Store.VisitCopies(prefix, visit)
	s.process.waitForDisk()
}

func (s observedStore) Delete(ids []body.StorageID) (deletedCount int, err error) {
	for _, id := range ids {
		s.process.observeDeletion(s.process.node, id)
	}
	return s.Store.Delete(ids)
}
