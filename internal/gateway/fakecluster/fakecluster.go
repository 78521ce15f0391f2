// Package fakecluster has the scripted nodes and connections with which the gateway's packages are tested.
package fakecluster

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/eventloop/eventlooptest"
)

const (
	// GroupID is the index group of all keys.
	GroupID = 2
	// FailingTimeout is the time of a request that cannot succeed.
	FailingTimeout = 2 * time.Second
)

// The ids of the nodes.
var (
	ControlIDs = []uint32{1, 2, 3}
	StorageIDs = []uint32{4, 5, 6}
)

// Cluster is three control nodes and three storage nodes whose answers a test scripts. Its fields
// are guarded by Mutex, which is held while the hooks run.
type Cluster struct {
	// Base is that of the gateway under test.
	Base *node.Base
	// With WithholdsMap, the test applies FirstMap itself.
	FirstMap     *wire.MapDelta
	WithholdsMap bool

	Mutex       sync.Mutex
	Terms       map[uint32]uint64
	Bodies      map[uint32]map[body.Hash][]byte
	Stores      []*wire.StoreItem
	FetchCount  int
	ClockOffset time.Duration
	// GatewayPause is the time for which the gateway's clocks have stood still.
	GatewayPause time.Duration
	// PausedNodes were paused with the gateway, so only the other nodes' clocks show GatewayPause.
	PausedNodes map[uint32]bool
	// RestartCount distinguishes the processes of the control nodes.
	RestartCount uint64
	// IsLeaderless fails the commits and time queries of the index group.
	IsLeaderless bool
	OnLookup     func(nodeID uint32, request *wire.LookupRequest) (*wire.Head, error)
	OnWrite      func(write *wire.Write) (wire.WriteStatus, error)
	OnUsage      func() (valueBytes uint64, err error)
	OnList       func(request *wire.ListKeysRequest) *wire.ListKeysResponse
	// RoundIntervalMs is that of every response to a lookup.
	RoundIntervalMs uint32
	// ClockReportCounts has the number of wall-clock samples, by node id.
	ClockReportCounts [4]int
	// LatestTimeMs is that of every commit response.
	LatestTimeMs int64
	// PauseCheckRule is that of every commit response.
	PauseCheckRule *wire.PauseCheckRule
	// CommitPosition is that of every commit response with a write.
	CommitPosition *wire.CommitPosition
	// Every lookup returns LeaderValue.
	LeaderValue   []byte
	OfferedValues []string
	// OnChunks, unless nil, may change or fail the answer to a FetchChunks request.
	OnChunks func(answer *ChunksAnswer) error
	// HeldCounts has the number of HoldBody requests with a duration, and ReleasedCounts of those without, by node id.
	HeldCounts, ReleasedCounts [7]int
	OnAdmin                    func(*wire.AdminRequest) (*wire.AdminResponse, error)
	// BrokenNodes fail every store, and SilentNodes never answer a fetch or a request for their terms or uptimes.
	BrokenNodes, SilentNodes map[uint32]bool
	RefusesAbsentRenewals    bool
	// BeforeStore, unless nil, runs without the Mutex, and may block.
	BeforeStore func(nodeID uint32)
}

// Start calls configure before the gateway can send a request.
func Start(t *testing.T, configure func(*Cluster)) *Cluster {
	t.Helper()
	c := &Cluster{
		Terms:  map[uint32]uint64{1: 1, 2: 1, 3: 1},
		Bodies: map[uint32]map[body.Hash][]byte{4: {}, 5: {}, 6: {}},
		OnList: func(*wire.ListKeysRequest) *wire.ListKeysResponse { return &wire.ListKeysResponse{} },
	}
	authority, err := credentials.NewAuthority(nil)
	require.NoError(t, err)
	logger := slog.New(slog.DiscardHandler)
	delta := &wire.MapDelta{
		Epoch: 1, Groups: []*wire.Group{{Id: GroupID, ReplicaIds: []uint64{1, 2, 3}}}, Routes: []*wire.Route{{GroupId: GroupID}},
		PlacementGroups: []*wire.PlacementGroup{{Prefix: body.Prefix{}.Encode(), Members: StorageIDs, ChangedEpoch: 1}},
	}
	configure(c)
	for _, nodeID := range append(ControlIDs[:3:3], StorageIDs...) {
		issued, err := authority.Issue(fmt.Sprint("node-", nodeID), credentials.RoleControl, fmt.Sprint("domain-", nodeID))
		require.NoError(t, err)
		server, err := rpc.Listen(eventlooptest.StartLoop(t), "127.0.0.1:0", issued, nil, logger)
		require.NoError(t, err)
		c.registerIndex(server, nodeID)
		c.registerStorage(server, nodeID)
		c.registerChunks(server, nodeID)
		c.registerHolds(server, nodeID)
		c.registerAdmin(server, nodeID)
		server.Serve()
		t.Cleanup(server.Close)
		delta.Nodes = append(delta.Nodes, &wire.Node{Id: nodeID, Name: issued.Identity.Name, Domain: issued.Identity.Domain, Address: server.Address()})
	}
	issued, err := authority.Issue("gateway", credentials.RoleGateway, "domain-4")
	require.NoError(t, err)
	base, err := node.Start(node.Config{Credentials: issued, ListenAddress: "127.0.0.1:0", ControlAddresses: []string{delta.Nodes[0].Address}, Logger: logger}, credentials.RoleGateway)
	require.NoError(t, err)
	t.Cleanup(base.Close)
	c.Base, c.FirstMap = base, delta
	if !c.WithholdsMap {
		require.NoError(t, base.Maps.Apply(delta))
	}
	base.Router.ReportFailure(GroupID, base.Router.GetLeader(GroupID), rpc.NewNotLeaderError(GroupID, 2))
	base.Router.ReportFailure(GroupID, base.Router.GetLeader(GroupID), rpc.NewNotLeaderError(GroupID, 1))
	return c
}

func (c *Cluster) registerIndex(server *rpc.Server, nodeID uint32) {
	wire.GetTerms.HandleInline(server, func(_ *credentials.Identity, _ *wire.Empty, reply func(*wire.GetTermsResponse, error)) {
		c.Mutex.Lock()
		defer c.Mutex.Unlock()
		if c.SilentNodes[nodeID] {
			return
		}
		reply(&wire.GetTermsResponse{Replicas: []*wire.ReplicaTerm{{GroupId: GroupID, ReplicaId: uint64(nodeID), Term: c.Terms[nodeID]}}}, nil)
	})
	wire.ListKeys.HandleInline(server, func(_ *credentials.Identity, request *wire.ListKeysRequest, reply func(*wire.ListKeysResponse, error)) {
		c.Mutex.Lock()
		defer c.Mutex.Unlock()
		reply(c.OnList(request), nil)
	})
	wire.Lookup.HandleInline(server, func(_ *credentials.Identity, request *wire.LookupRequest, reply func(*wire.LookupResponse, error)) {
		c.Mutex.Lock()
		defer c.Mutex.Unlock()
		head, err := c.OnLookup(nodeID, request)
		encoded, _ := head.MarshalVT()
		response := &wire.LookupResponse{Heads: slices.Repeat([][]byte{encoded}, len(request.Keys)), ElapsedMs: c.getElapsedMs()}
		response.Values = slices.Repeat([][]byte{c.LeaderValue}, len(request.Keys))
		response.RoundIntervalMs = c.RoundIntervalMs
		c.recordOffers(request.OfferedValues)
		if request.CallerConfirmsTerm {
			response.Term, response.Voters = c.Terms[nodeID], []uint64{1, 2, 3}
		}
		reply(response, err)
	})
	wire.GetUsage.HandleInline(server, func(_ *credentials.Identity, _ *wire.GetUsageRequest, reply func(*wire.GetUsageResponse, error)) {
		c.Mutex.Lock()
		defer c.Mutex.Unlock()
		valueBytes, err := c.OnUsage()
		reply(&wire.GetUsageResponse{KeyCounts: []uint64{0}, ValueBytes: []uint64{valueBytes}, AttributeBytes: []uint64{0}, OwnedSpans: []*wire.Span{{}}}, err)
	})
	wire.Commit.HandleInline(server, func(_ *credentials.Identity, request *wire.CommitRequest, reply func(*wire.CommitResponse, error)) {
		c.serveCommit(nodeID, request, reply)
	})
	wire.Execute.HandleInline(server, func(_ *credentials.Identity, request *wire.ExecuteRequest, reply func(*wire.CommitResponse, error)) {
		converted, err := request.ConvertToCommitRequest()
		if err != nil {
			reply(nil, err)
			return
		}
		c.serveCommit(nodeID, converted, reply)
	})
	wire.GetGroupTime.HandleInline(server, func(_ *credentials.Identity, _ *wire.GetGroupTimeRequest, reply func(*wire.CommitResponse, error)) {
		c.serveCommit(nodeID, &wire.CommitRequest{}, reply)
	})
	wire.ReportClock.HandleInline(server, func(_ *credentials.Identity, sample *wire.GatewayClock, reply func(*wire.Empty, error)) {
		c.serveCommit(nodeID, &wire.CommitRequest{GatewayClock: sample}, func(*wire.CommitResponse, error) { reply(&wire.Empty{}, nil) })
	})
}

// serveCommit serves the requests of every feature level, so that OnWrite takes one flat form.
func (c *Cluster) serveCommit(nodeID uint32, request *wire.CommitRequest, reply func(*wire.CommitResponse, error)) {
	c.Mutex.Lock()
	defer c.Mutex.Unlock()
	if request.GatewayClock != nil {
		c.ClockReportCounts[nodeID]++
	}
	if c.IsLeaderless || nodeID != ControlIDs[0] {
		reply(nil, rpc.NewNotLeaderError(GroupID, ControlIDs[0]))
		return
	}
	response := &wire.CommitResponse{TimeMs: time.Now().Add(c.ClockOffset).UnixMilli(), ElapsedMs: c.getElapsedMs(), MapEpoch: c.Base.Maps.Get().Epoch}
	response.LatestTimeMs, response.PauseCheckRule = c.LatestTimeMs, c.PauseCheckRule
	c.recordOffers(request.OfferedValues)
	for _, write := range request.Writes {
		status, err := c.OnWrite(write)
		if err != nil {
			reply(nil, err)
			return
		}
		response.Position = c.CommitPosition
		response.Results = append(response.Results, &wire.WriteResult{Status: status, Version: 1})
	}
	reply(response, nil)
}

func (c *Cluster) getElapsedMs() int64 { return c.getProcessTime(ControlIDs[0]).UptimeMs }

func (c *Cluster) getProcessTime(nodeID uint32) *wire.ProcessTime {
	nowMs := time.Now().UnixMilli()
	if !c.PausedNodes[nodeID] {
		nowMs += c.GatewayPause.Milliseconds()
	}
	return &wire.ProcessTime{ProcessId: c.RestartCount, UptimeMs: nowMs, UnixMs: nowMs}
}

func (c *Cluster) recordOffers(offers [][]byte) {
	for _, offer := range offers {
		c.OfferedValues = append(c.OfferedValues, string(offer[wire.ValueIDSize:]))
	}
}

// NewHead returns the head of value.
func NewHead(version uint64, value string) *wire.Head {
	hash := body.Sum([]byte(value))
	return &wire.Head{Version: version, Hash: hash[:], Size: uint32(len(value))}
}

func (c *Cluster) registerAdmin(server *rpc.Server, nodeID uint32) {
	wire.GetUptime.HandleInline(server, func(_ *credentials.Identity, _ *wire.GetUptimeRequest, reply func(*wire.ProcessTime, error)) {
		c.Mutex.Lock()
		defer c.Mutex.Unlock()
		if !c.SilentNodes[nodeID] {
			reply(c.getProcessTime(nodeID), nil)
		}
	})
	wire.CallAdmin.Handle(server, func(_ context.Context, _ *rpc.Incoming, request *wire.AdminRequest) (*wire.AdminResponse, error) {
		c.Mutex.Lock()
		defer c.Mutex.Unlock()
		if request.IsTimeRequest {
			return &wire.AdminResponse{Time: c.getProcessTime(nodeID)}, nil
		}
		return c.OnAdmin(request)
	})
}

// MakeRandomValue returns the same bytes for the same size.
func MakeRandomValue(size int) []byte {
	value := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	return value
}

// RunLocked calls change with Mutex held.
func (c *Cluster) RunLocked(change func()) {
	c.Mutex.Lock()
	defer c.Mutex.Unlock()
	change()
}
