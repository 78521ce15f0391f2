package storage

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/cluster/receipt"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/eventloop/eventlooptest"
	"github.com/corvane/certkv/internal/storage/segment"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 10 * time.Millisecond
)

// fakeControl is two control nodes with one placement group and one index group, for real storage nodes.
type fakeControl struct {
	t         *testing.T
	authority *credentials.Authority
	maps      *clustermap.Holder
	gateway   *rpc.Client

	shutdownTimeout time.Duration // of the nodes that start later

	mutex               sync.Mutex
	isRegistrationHeld  bool
	heldEpochFloor      uint64 // the floor of later maps, if it is not 0
	hasReportedByNodeID map[uint32]bool
	heldAddress         string
	references          []byte
	orders              []*wire.ReconcileOrder
	lastStatsByNodeID   map[uint32]*wire.StorageStats
	nextStorageNodeName byte
}

func startFakeControl(t *testing.T) *fakeControl {
	authority, err := credentials.NewAuthority(nil)
	require.NoError(t, err)
	f := &fakeControl{t: t, authority: authority, maps: clustermap.NewHolder(), lastStatsByNodeID: map[uint32]*wire.StorageStats{}, nextStorageNodeName: 'a'}
	f.hasReportedByNodeID = map[uint32]bool{}
	var controlNodes []*wire.Node
	for _, name := range []string{"control-1", "control-2"} {
		issued := f.issueCredentials(name, credentials.RoleControl)
		server, err := rpc.Listen(eventlooptest.StartLoop(t), "127.0.0.1:0", issued, nil, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		f.registerHandlers(server)
		server.Serve()
		t.Cleanup(server.Close)
		authority.ControlAddresses = append(authority.ControlAddresses, server.Address())
		controlNodes = append(controlNodes, &wire.Node{Id: issued.Identity.NodeID, Role: wire.Role_ROLE_CONTROL, Address: server.Address()})
	}
	f.gateway = rpc.NewClient(eventlooptest.StartLoop(t), f.issueCredentials("gateway", credentials.RoleGateway), nil, nil)
	f.publishDelta(&wire.MapDelta{
		Nodes:           controlNodes,
		Groups:          []*wire.Group{{Id: 2, ReplicaIds: []uint64{99, 1, 2}}}, // node 99 does not exist
		PlacementGroups: []*wire.PlacementGroup{{Prefix: body.Prefix{}.Encode(), Members: []uint32{4, 5, 6}}},
	})
	t.Cleanup(f.gateway.Close)
	return f
}

func (f *fakeControl) issueCredentials(name string, role credentials.Role) *credentials.Node {
	issued, err := f.authority.Issue(name, role, name)
	require.NoError(f.t, err)
	return issued
}

// publishDelta publishes the next epoch, and fences it at once unless the floor is held.
func (f *fakeControl) publishDelta(delta *wire.MapDelta) uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delta.Epoch, delta.History = f.maps.Get().Epoch+1, newConfirmedHistory(1, 1)
	delta.EpochFloor = cmp.Or(f.heldEpochFloor, delta.Epoch)
	if err := f.maps.Apply(delta); err != nil {
		panic(err)
	}
	return delta.Epoch
}

func (f *fakeControl) runLocked(action func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	action()
}

func (f *fakeControl) registerHandlers(server *rpc.Server) {
	wire.WatchMap.Handle(server, func(ctx context.Context, _ *rpc.Incoming, request *wire.WatchMapRequest) (*wire.WatchMapResponse, error) {
		ctx, cancel := context.WithTimeout(ctx, time.Duration(request.WaitMs)*time.Millisecond)
		defer cancel()
		current, _ := f.maps.WaitForEpoch(ctx, request.KnownEpoch+1)
		delta, err := current.BuildDelta(0).MarshalVT()
		return &wire.WatchMapResponse{Delta: delta, HasRootContact: true}, err
	})
	wire.Register.Handle(server, func(_ context.Context, call *rpc.Incoming, request *wire.RegisterRequest) (*wire.RegisterResponse, error) {
		var isHeld bool
		if f.runLocked(func() { isHeld, f.heldAddress = f.isRegistrationHeld, request.Address }); isHeld {
			return nil, rpc.NewNotLeaderError(clustermap.RootGroupID, 0)
		}
		record := &wire.Node{Id: call.Peer.NodeID, Role: wire.Role_ROLE_STORAGE, Domain: call.Peer.Domain, Address: request.Address, Incarnation: request.Incarnation}
		record.MaxFeatureLevel = request.MaxFeatureLevel
		return &wire.RegisterResponse{RegisteredEpoch: f.publishDelta(&wire.MapDelta{Nodes: []*wire.Node{record}})}, nil
	})
	wire.Heartbeat.Handle(server, func(_ context.Context, call *rpc.Incoming, request *wire.HeartbeatRequest) (*wire.HeartbeatResponse, error) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.lastStatsByNodeID[call.Peer.NodeID] = request.Storage
		if len(request.Reports) > 0 {
			f.hasReportedByNodeID[call.Peer.NodeID] = true
		}
		return &wire.HeartbeatResponse{Orders: f.orders, MustRegister: f.maps.Get().Nodes[call.Peer.NodeID].Incarnation != request.Incarnation}, nil
	})
	wire.ListReferences.Handle(server, func(context.Context, *rpc.Incoming, *wire.ListReferencesRequest) (*wire.ListReferencesResponse, error) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return &wire.ListReferencesResponse{References: [][]byte{f.references}, EpochFloor: f.maps.Get().Epoch, OwnedSpans: []*wire.Span{{}}}, nil
	})
}

func (f *fakeControl) waitForStats(nodeID uint32, isExpected func(*wire.StorageStats) bool) {
	f.t.Helper()
	require.Eventually(f.t, func() (isMet bool) {
		f.runLocked(func() { isMet = f.lastStatsByNodeID[nodeID] != nil && isExpected(f.lastStatsByNodeID[nodeID]) })
		return isMet
	}, waitTimeout, pollInterval)
}

type runningNode struct {
	control   *fakeControl
	id        uint32
	issued    *credentials.Node
	directory string
	stop      func()
}

func (f *fakeControl) startNode() *runningNode {
	issued := f.issueCredentials(string(f.nextStorageNodeName), credentials.RoleStorage)
	f.nextStorageNodeName++
	return f.startProcess(issued, f.t.TempDir())
}

func (f *fakeControl) startProcess(issued *credentials.Node, directory string) *runningNode {
	ctx, cancel := context.WithCancel(context.Background())
	started, result := &runningNode{control: f, id: issued.Identity.NodeID, issued: issued, directory: directory}, make(chan error, 1)
	go func() {
		options := Options{DataDirectory: started.directory, testShutdownTimeout: f.shutdownTimeout}
		result <- Run(ctx, node.Config{Credentials: issued, ListenAddress: "127.0.0.1:0"}, options)
	}()
	started.stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(f.t, <-result)
	})
	f.t.Cleanup(started.stop)
	return started
}

func (f *fakeControl) startServingNodes(count int) (nodes []*runningNode) {
	for range count {
		nodes = append(nodes, f.startNode())
	}
	for _, started := range nodes {
		f.waitForStats(started.id, func(*wire.StorageStats) bool { return true })
	}
	return nodes
}

func (n *runningNode) getTarget() rpc.Target { return n.control.maps.Get().GetTarget(n.id) }

func (n *runningNode) storeBody(value segment.Body) {
	f := n.control
	current := f.maps.Get()
	request := &wire.StoreBodiesRequest{Items: []*wire.StoreItem{newItem(value, current.Epoch)}}
	response, _, err := wire.StoreBodies.Exchange(f.t.Context(), f.gateway, n.getTarget(), request, [][]byte{value.Data})
	require.NoError(f.t, err)
	claim := receipt.Claim{Incarnation: current.Nodes[n.id].Incarnation, StorageID: value.StorageID, Size: uint32(len(value.Data)), Epoch: current.Epoch}
	require.True(f.t, receipt.NewVerifier(f.authority.ReceiptMasterKey).Verify(n.id, claim, response.Results[0].Signature))
}

func (n *runningNode) fetchBody(id body.StorageID) []byte {
	_, data, err := wire.FetchBodies.Exchange(n.control.t.Context(), n.control.gateway, n.getTarget(), &wire.FetchBodiesRequest{StorageIds: id[:]}, nil)
	require.NoError(n.control.t, err)
	return data
}

func (n *runningNode) corruptCopy(value segment.Body) {
	t := n.control.t
	paths, err := filepath.Glob(filepath.Join(n.directory, "*"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if os.IsNotExist(err) { // Compaction has moved the copy.
			n.corruptCopy(value)
			return
		}
		require.NoError(t, err)
		if offset := bytes.Index(content, value.Data); offset >= 0 {
			file, err := os.OpenFile(path, os.O_WRONLY|os.O_SYNC, 0)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte{^value.Data[0]}, int64(offset))
			require.NoError(t, err)
			require.NoError(t, file.Close())
			return
		}
	}
	t.Fatalf("no file in %s contains body %s", n.directory, value.StorageID)
}

func TestNodeServesOnlyAfterRegistrationAndRegistersAgain(t *testing.T) {
	t.Parallel()
	f, value := startFakeControl(t), newBody(1, 100)
	f.runLocked(func() { f.isRegistrationHeld = true })
	started := f.startNode()
	target := rpc.Target{NodeID: started.id}
	require.Eventually(t, func() bool {
		f.runLocked(func() { target.Address = f.heldAddress })
		return target.Address != ""
	}, waitTimeout, pollInterval)
	_, err := wire.FetchBodies.Call(t.Context(), f.gateway, target, &wire.FetchBodiesRequest{})
	require.ErrorContains(t, err, "starting or stopping")

	f.runLocked(func() { f.isRegistrationHeld = false })
	f.waitForStats(started.id, func(*wire.StorageStats) bool { return true })
	f.publishDelta(&wire.MapDelta{Nodes: []*wire.Node{{Id: started.id}}})
	require.Eventually(t, func() bool { return started.getTarget() == target }, waitTimeout, pollInterval)
	started.storeBody(value)
	require.Equal(t, value.Data, started.fetchBody(value.StorageID))
	metrics, err := wire.GetDiagnostics.Call(t.Context(), f.gateway, target, &wire.DiagnosticsRequest{Target: "/metrics"})
	require.NoError(t, err)
	require.Contains(t, string(metrics.Body), `certkv_storage_store_results_total{status="stored"} 1`)
}

func TestCorruptCopyIsRestored(t *testing.T) {
	for name, findCorruption := range map[string]func(*runningNode, body.StorageID){
		"found by a read": func(n *runningNode, id body.StorageID) { require.Empty(n.control.t, n.fetchBody(id)) },
		"found by VerifyBody": func(n *runningNode, id body.StorageID) {
			response, err := wire.VerifyBody.Call(context.Background(), n.control.gateway, n.getTarget(), &wire.VerifyBodyRequest{StorageId: id[:]})
			require.NoError(n.control.t, err)
			require.False(n.control.t, response.IsIntact)
		},
		"found by the scrubber": func(n *runningNode, _ body.StorageID) {
			n.control.publishDelta(&wire.MapDelta{Settings: &wire.Settings{ReconcileIntervalMs: 1}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, value := startFakeControl(t), newBody(1, 1000)
			nodes := f.startServingNodes(2)
			for _, started := range nodes {
				started.storeBody(value)
			}
			nodes[0].corruptCopy(value)
			findCorruption(nodes[0], value.StorageID)
			f.waitForStats(nodes[0].id, func(stats *wire.StorageStats) bool { return stats.RepairedBodies == 1 })
			require.Equal(t, value.Data, nodes[0].fetchBody(value.StorageID))
		})
	}
}

func TestOrdersRepairCollectAndCompact(t *testing.T) {
	t.Parallel()
	f, live := startFakeControl(t), newBody(0, 200)
	nodes := f.startServingNodes(2)
	nodes[0].storeBody(live)
	for seed := range 24 {
		nodes[0].storeBody(newBody(1+seed, 1<<20))
	}
	epochFloor := f.publishDelta(&wire.MapDelta{})
	f.runLocked(func() {
		f.references = slices.Concat(live.StorageID[:], []byte{0, 0, 0, 200})
		f.orders = []*wire.ReconcileOrder{{Prefix: body.Prefix{}.Encode(), MinEpochFloor: epochFloor}}
	})
	f.waitForStats(nodes[1].id, func(stats *wire.StorageStats) bool { return stats.RepairedBodies == 1 })
	f.waitForStats(nodes[0].id, func(stats *wire.StorageStats) bool { return stats.BodyCount == 1 && stats.DiskBytes < 8<<20 })
	for _, started := range nodes {
		require.Equal(t, live.Data, started.fetchBody(live.StorageID))
	}
}

// A put whose receipt predates the restart can commit until its epoch is fenced.
func TestRestartedNodeKeepsUnlistedCopiesUntilTheNextFence(t *testing.T) {
	t.Parallel()
	f, value := startFakeControl(t), newBody(1, 100)
	stopped := f.startServingNodes(2)[0] // A node deletes only once a second domain has seen the history.
	stopped.storeBody(value)
	stopped.stop()
	f.runLocked(func() {
		f.heldEpochFloor = f.maps.Get().Epoch
		f.orders = []*wire.ReconcileOrder{{Prefix: body.Prefix{}.Encode(), MinEpochFloor: f.heldEpochFloor}}
	})
	restarted := f.startProcess(stopped.issued, stopped.directory)
	require.Eventually(t, func() (hasReported bool) {
		f.runLocked(func() { hasReported = f.hasReportedByNodeID[restarted.id] })
		return hasReported
	}, waitTimeout, pollInterval)
	require.Equal(t, value.Data, restarted.fetchBody(value.StorageID))

	f.runLocked(func() { f.heldEpochFloor = 0 })
	epochFloor := f.publishDelta(&wire.MapDelta{})
	f.runLocked(func() { f.orders = []*wire.ReconcileOrder{{Prefix: body.Prefix{}.Encode(), MinEpochFloor: epochFloor}} })
	f.waitForStats(restarted.id, func(stats *wire.StorageStats) bool { return stats.BodyCount == 0 })
}

func TestShutdownFinishesRequests(t *testing.T) {
	t.Parallel()
	f, value := startFakeControl(t), newBody(1, 8<<20)
	f.shutdownTimeout = waitTimeout // With the race detector, the replies can take longer than the default.
	started := f.startServingNodes(1)[0]
	started.storeBody(value)
	const requestCount = 8
	results := make(chan error, requestCount)
	for range requestCount {
		wire.FetchBodies.Start(f.gateway, started.getTarget(), &wire.FetchBodiesRequest{StorageIds: value.StorageID[:]}, nil, waitTimeout,
			func(_ *wire.FetchBodiesResponse, err error) { results <- err })
	}
	require.NoError(t, <-results)
	started.stop()
	for range requestCount - 1 {
		if err := <-results; err != nil {
			require.ErrorContains(t, err, "starting or stopping")
		}
	}
}
