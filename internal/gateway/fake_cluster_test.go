package gateway

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/platform/eventloop/eventlooptest"
)

const testGroupID = 2

var (
	controlIDs = []uint32{1, 2, 3}
	storageIDs = []uint32{4, 5, 6}
)

// fakeCluster is three control nodes and three storage nodes whose answers a test scripts. Its fields
// are guarded by mutex, which is held while the hooks run.
type fakeCluster struct {
	gateway *Gateway
	// With withholdsMap, the test applies firstMap itself.
	firstMap     *wire.MapDelta
	withholdsMap bool

	mutex       sync.Mutex
	terms       map[uint32]uint64
	bodies      map[uint32]map[body.Hash][]byte
	stores      []*wire.StoreItem
	fetchCount  int
	clockOffset time.Duration
	onLookup    func(nodeID uint32, request *wire.LookupRequest) (*wire.Head, error)
	onWrite     func(write *wire.Write) (wire.WriteStatus, error)
	onUsage     func() (valueBytes uint64, err error)
	onList      func(request *wire.ListKeysRequest) *wire.ListKeysResponse
	// clockReportCounts has the number of wall-clock samples, by node id.
	clockReportCounts [4]int
	// latestTimeMs is that of every commit response.
	latestTimeMs int64
	// commitPosition is that of every commit response with a write.
	commitPosition *wire.CommitPosition
	// Every lookup returns leaderValue.
	leaderValue   []byte
	offeredValues []string
	// onChunks, unless nil, may change or fail the answer to a FetchChunks request.
	onChunks func(answer *chunksAnswer) error
	// heldCounts has the number of HoldBody requests with a duration, and releasedCounts of those without, by node id.
	heldCounts, releasedCounts [7]int
	onAdmin                    func(*wire.AdminRequest) (*wire.AdminResponse, error)
	// brokenNodes fail every store, and silentNodes never answer a fetch.
	brokenNodes, silentNodes map[uint32]bool
	refusesAbsentRenewals    bool
	// beforeStore, unless nil, runs without the mutex, and may block.
	beforeStore func(nodeID uint32)
}

// startFakeCluster calls configure before the gateway can send a request.
func startFakeCluster(t *testing.T, configure func(*fakeCluster)) *fakeCluster {
	t.Helper()
	c := &fakeCluster{
		terms:  map[uint32]uint64{1: 1, 2: 1, 3: 1},
		bodies: map[uint32]map[body.Hash][]byte{4: {}, 5: {}, 6: {}},
		onList: func(*wire.ListKeysRequest) *wire.ListKeysResponse { return &wire.ListKeysResponse{} },
	}
	authority, err := credentials.NewAuthority(nil)
	require.NoError(t, err)
	logger := slog.New(slog.DiscardHandler)
	delta := &wire.MapDelta{
		Epoch: 1, Groups: []*wire.Group{{Id: testGroupID, ReplicaIds: []uint64{1, 2, 3}}}, Routes: []*wire.Route{{GroupId: testGroupID}},
		PlacementGroups: []*wire.PlacementGroup{{Prefix: body.Prefix{}.Encode(), Members: storageIDs, ChangedEpoch: 1}},
	}
	configure(c)
	for _, nodeID := range append(controlIDs[:3:3], storageIDs...) {
		issued, err := authority.Issue(fmt.Sprint("node-", nodeID), credentials.RoleControl, fmt.Sprint("domain-", nodeID))
		require.NoError(t, err)
		server, err := rpc.Listen(eventlooptest.StartLoop(t), "127.0.0.1:0", issued, nil, logger)
		require.NoError(t, err)
		c.registerIndex(server, nodeID)
		c.registerStorage(server, nodeID)
		c.registerChunks(server, nodeID)
		c.registerHolds(server, nodeID)
		c.registerAdmin(server)
		server.Serve()
		t.Cleanup(server.Close)
		delta.Nodes = append(delta.Nodes, &wire.Node{Id: nodeID, Name: issued.Identity.Name, Domain: issued.Identity.Domain, Address: server.Address()})
	}
	issued, err := authority.Issue("gateway", credentials.RoleGateway, "domain-4")
	require.NoError(t, err)
	base, err := node.Start(node.Config{Credentials: issued, ListenAddress: "127.0.0.1:0", ControlAddresses: []string{delta.Nodes[0].Address}, Logger: logger}, credentials.RoleGateway)
	require.NoError(t, err)
	t.Cleanup(base.Close)
	if c.firstMap = delta; !c.withholdsMap {
		require.NoError(t, base.Maps.Apply(delta))
	}
	c.gateway, err = Start(base, Options{})
	require.NoError(t, err)
	base.Router.ReportFailure(testGroupID, base.Router.GetLeader(testGroupID), rpc.NewNotLeaderError(testGroupID, 2))
	base.Router.ReportFailure(testGroupID, base.Router.GetLeader(testGroupID), rpc.NewNotLeaderError(testGroupID, 1))
	return c
}

func (c *fakeCluster) registerIndex(server *rpc.Server, nodeID uint32) {
	wire.GetTerms.HandleInline(server, func(_ *credentials.Identity, _ *wire.Empty, reply func(*wire.GetTermsResponse, error)) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		reply(&wire.GetTermsResponse{Replicas: []*wire.ReplicaTerm{{GroupId: testGroupID, ReplicaId: uint64(nodeID), Term: c.terms[nodeID]}}}, nil)
	})
	wire.ListKeys.HandleInline(server, func(_ *credentials.Identity, request *wire.ListKeysRequest, reply func(*wire.ListKeysResponse, error)) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		reply(c.onList(request), nil)
	})
	wire.Lookup.HandleInline(server, func(_ *credentials.Identity, request *wire.LookupRequest, reply func(*wire.LookupResponse, error)) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		head, err := c.onLookup(nodeID, request)
		encoded, _ := head.MarshalVT()
		response := &wire.LookupResponse{Heads: slices.Repeat([][]byte{encoded}, len(request.Keys))}
		response.Values = slices.Repeat([][]byte{c.leaderValue}, len(request.Keys))
		c.recordOffers(request.OfferedValues)
		if request.CallerConfirmsTerm {
			response.Term, response.Voters = c.terms[nodeID], []uint64{1, 2, 3}
		}
		reply(response, err)
	})
	wire.GetUsage.HandleInline(server, func(_ *credentials.Identity, _ *wire.GetUsageRequest, reply func(*wire.GetUsageResponse, error)) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		valueBytes, err := c.onUsage()
		reply(&wire.GetUsageResponse{KeyCounts: []uint64{0}, ValueBytes: []uint64{valueBytes}, AttributeBytes: []uint64{0}, OwnedSpans: []*wire.Span{{}}}, err)
	})
	wire.Commit.HandleInline(server, func(_ *credentials.Identity, request *wire.CommitRequest, reply func(*wire.CommitResponse, error)) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if request.GatewayClock != nil {
			c.clockReportCounts[nodeID]++
		}
		if nodeID != controlIDs[0] {
			reply(nil, rpc.NewNotLeaderError(testGroupID, controlIDs[0]))
			return
		}
		response := &wire.CommitResponse{TimeMs: time.Now().Add(c.clockOffset).UnixMilli(), ElapsedMs: time.Now().UnixMilli(), MapEpoch: c.gateway.Maps.Get().Epoch}
		response.LatestTimeMs = c.latestTimeMs
		c.recordOffers(request.OfferedValues)
		for _, write := range request.Writes {
			status, err := c.onWrite(write)
			if err != nil {
				reply(nil, err)
				return
			}
			response.Position = c.commitPosition
			response.Results = append(response.Results, &wire.WriteResult{Status: status, Version: 1})
		}
		reply(response, nil)
	})
}

func (c *fakeCluster) recordOffers(offers [][]byte) {
	for _, offer := range offers {
		c.offeredValues = append(c.offeredValues, string(offer[wire.ValueIDSize:]))
	}
}

func (c *fakeCluster) registerStorage(server *rpc.Server, nodeID uint32) {
	wire.StoreBodies.Handle(server, func(_ context.Context, call *rpc.Incoming, request *wire.StoreBodiesRequest) (*wire.StoreBodiesResponse, error) {
		if c.beforeStore != nil {
			c.beforeStore(nodeID)
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.brokenNodes[nodeID] {
			return nil, rpc.Errorf(rpc.CodeUnavailable, "disk failed")
		}
		response := &wire.StoreBodiesResponse{}
		for _, item := range request.Items {
			c.stores = append(c.stores, item)
			if item.IsRenewal && c.refusesAbsentRenewals && c.bodies[nodeID][body.Hash(item.Hash)] == nil {
				response.Results = append(response.Results, &wire.StoreResult{Status: wire.StoreStatus_STORE_STATUS_ABSENT})
				continue
			}
			if !item.IsRenewal {
				c.bodies[nodeID][body.Hash(item.Hash)], call.Attachment = bytes.Clone(call.Attachment[:item.Size]), call.Attachment[item.Size:]
			}
			response.Results = append(response.Results, &wire.StoreResult{Signature: []byte{byte(item.Epoch)}})
		}
		return response, nil
	})
	wire.FetchBodies.Handle(server, func(ctx context.Context, call *rpc.Incoming, request *wire.FetchBodiesRequest) (*wire.FetchBodiesResponse, error) {
		if c.silentNodes[nodeID] {
			<-ctx.Done()
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		response := &wire.FetchBodiesResponse{}
		for hash := range slices.Chunk(request.Hashes, body.HashSize) {
			data, size := c.bodies[nodeID][body.Hash(hash)], int32(-1)
			if data != nil {
				c.fetchCount++
				size = int32(len(data))
			}
			response.Sizes, call.Reply.Parts = append(response.Sizes, size), append(call.Reply.Parts, data)
		}
		return response, nil
	})
}

func (c *fakeCluster) beginOperation(t *testing.T) *Operation {
	t.Helper()
	operation := c.gateway.Begin(c.gateway.Loop.AdoptGoroutine(), fixedArrival(time.Now()), time.Now())
	t.Cleanup(operation.Close)
	require.NoError(t, operation.Admit(clustermap.Account{ID: 1}, admission.ReadCost))
	return operation
}

type fixedArrival time.Time

func (fixedArrival) IsDisconnected() bool { return false }

func (fixedArrival) IsBatched() bool { return false }

func (a fixedArrival) GetArrivalTime() time.Time { return time.Time(a) }

func setTimeout(operation *Operation, timeout time.Duration) *Operation {
	operation.input = fixedArrival(time.Now().Add(timeout - answerTimeout))
	operation.updateDeadline()
	return operation
}

// putValue gives up after timeout.
func (c *fakeCluster) putValue(t *testing.T, value string, timeout time.Duration) error {
	t.Helper()
	operation := c.beginOperation(t)
	upload, err := operation.ReadValue(strings.NewReader(value), len(value))
	require.NoError(t, err)
	setTimeout(operation, timeout)
	_, err = operation.Put([]byte("key"), upload, Attributes{}, WriteOptions{})
	return err
}

func newHead(version uint64, value string) *wire.Head {
	hash := body.Sum([]byte(value))
	return &wire.Head{Version: version, Hash: hash[:], Size: uint32(len(value))}
}
