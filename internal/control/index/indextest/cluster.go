// Package indextest runs index groups on real consensus hosts in one process, for tests and benchmarks.
package indextest

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/receipt"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/consensustest"
	"github.com/corvane/certkv/internal/control/index"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	masterKey    = "test master key"
	writeTimeout = 30 * time.Second
	signerCount  = 2
)

// Cluster has one replica of each group on each node. The first group owns every key at the start.
type Cluster struct {
	Maps      *clustermap.Holder
	Network   *consensustest.Network
	Directory string
	// Services and Hosts are indexed by node id minus 1.
	Services []*index.Service
	Hosts    []*consensus.Host

	groupIDs     []uint32
	stops        []func()
	signers      [signerCount]*receipt.Signer
	requestCount atomic.Uint64
	leaderIndex  atomic.Uint32
}

// Start starts a cluster that runs until the end of the test.
func Start(t testing.TB, nodeCount uint32, groupIDs ...uint32) *Cluster {
	c := &Cluster{Maps: clustermap.NewHolder(), Network: consensustest.NewNetwork(), Directory: t.TempDir(), groupIDs: groupIDs}
	t.Cleanup(c.Network.Close)
	first := &clustermap.Map{
		Epoch: 1, Nodes: map[uint32]*wire.Node{}, Routes: []*wire.Route{{GroupId: groupIDs[0]}},
		PlacementGroups: []*wire.PlacementGroup{{Prefix: 1, Members: []uint32{1, 2}}},
	}
	for id := uint32(1); id <= signerCount; id++ {
		first.Nodes[id] = &wire.Node{Id: id, Domain: fmt.Sprint(id)}
		c.signers[id-1] = receipt.NewSigner(receipt.DeriveNodeKey([]byte(masterKey), id))
	}
	c.Maps.Publish(first)
	var voters []uint64
	for id := uint32(1); id <= nodeCount; id++ {
		voters = append(voters, consensus.MakeReplicaID(1, id))
	}
	groups := map[uint32]consensus.Genesis{}
	for _, groupID := range groupIDs {
		groups[groupID] = consensus.Genesis{Voters: voters, Entries: index.BuildGenesisEntries(groupID, first.Routes)}
	}
	c.Services, c.Hosts, c.stops = make([]*index.Service, nodeCount), make([]*consensus.Host, nodeCount), make([]func(), nodeCount)
	for nodeID := uint32(1); nodeID <= nodeCount; nodeID++ {
		require.NoError(t, consensus.Initialize(c.getOptions(nodeID), groups))
		c.startNode(t, nodeID)
	}
	return c
}

func (c *Cluster) getOptions(nodeID uint32) consensus.Options {
	return consensus.Options{
		Directory: filepath.Join(c.Directory, fmt.Sprint(nodeID)), ClusterID: "test", NodeID: nodeID,
		Transport: c.Network.Transport(nodeID), Logger: slog.New(slog.DiscardHandler),
	}
}

func (c *Cluster) startNode(t testing.TB, nodeID uint32) {
	options := c.getOptions(nodeID)
	host, err := consensus.Open(options)
	require.NoError(t, err)
	c.Network.Attach(nodeID, host)
	service := index.NewService(index.Options{Host: host, Maps: c.Maps, Verifier: receipt.NewVerifier([]byte(masterKey)), Logger: options.Logger})
	stop := sync.OnceFunc(func() {
		service.Close()
		require.NoError(t, host.Close(t.Context()))
	})
	t.Cleanup(stop)
	var peers []uint32
	for index := range c.Hosts {
		peers = append(peers, uint32(index+1))
	}
	for _, groupID := range c.groupIDs {
		_, err := service.StartReplica(consensus.ReplicaOptions{GroupID: groupID, ReplicaID: consensus.MakeReplicaID(1, nodeID), Peers: peers})
		require.NoError(t, err)
	}
	c.Services[nodeID-1], c.Hosts[nodeID-1], c.stops[nodeID-1] = service, host, stop
}

// RestartNode must not run concurrently with a call.
func (c *Cluster) RestartNode(t testing.TB, nodeID uint32) {
	c.stops[nodeID-1]()
	c.startNode(t, nodeID)
}

// NewPut returns a write of value with valid receipts and a new request id.
func (c *Cluster) NewPut(key, value []byte) *wire.Write {
	hash := body.Sum(value)
	write := &wire.Write{
		Key: key, RequestId: binary.BigEndian.AppendUint64(make([]byte, 8, 16), c.requestCount.Add(1)),
		DeadlineMs: time.Now().Add(writeTimeout).UnixMilli(), Hash: hash[:], Size: uint32(len(value)), Epoch: c.Maps.Get().Epoch,
	}
	for position, signer := range c.signers {
		signature := signer.Sign(receipt.Claim{StorageID: hash.GetDefaultStorageID(), Size: write.Size, Epoch: write.Epoch})
		write.Receipts = append(write.Receipts, &wire.Receipt{NodeId: uint32(position + 1), Signature: signature[:]})
	}
	return write
}

// Call tries method on each node in turn until one answers or refuses the request as invalid, or ctx ends.
func Call[Q, R any](ctx context.Context, c *Cluster, method func(*index.Service, *Q, func(*R, error)), request *Q) (*R, error) {
	type reply struct {
		response *R
		err      error
	}
	first, nodeCount := c.leaderIndex.Load(), uint32(len(c.Services))
	for attempt := uint32(0); ctx.Err() == nil; attempt++ {
		replies, nodeIndex := make(chan reply, 1), (first+attempt)%nodeCount
		method(c.Services[nodeIndex], request, func(response *R, err error) { replies <- reply{response, err} })
		if received := <-replies; received.err == nil || rpc.Classify(received.err).Code == rpc.CodeInvalid {
			c.leaderIndex.Store(nodeIndex)
			return received.response, received.err
		}
		if attempt >= nodeCount {
			pace.Sleep(ctx, time.Millisecond)
		}
	}
	return nil, ctx.Err()
}
