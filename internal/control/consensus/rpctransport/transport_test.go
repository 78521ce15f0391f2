package rpctransport_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/rpctransport"
	"github.com/corvane/certkv/internal/platform/eventloop/eventlooptest"
)

const testTimeout = 30 * time.Second

// entryMachine stores each entry under its index, and counts the stored entries.
type entryMachine struct{ count atomic.Int64 }

func (m *entryMachine) Restore(store *consensus.Store) error {
	iterator, err := store.DB.NewIter(&pebble.IterOptions{LowerBound: []byte{1}})
	if err != nil {
		return err
	}
	m.count.Store(0)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		m.count.Add(1)
	}
	return iterator.Close()
}

func (m *entryMachine) Apply(batch *pebble.Batch, entry consensus.Entry) (any, error) {
	m.count.Add(1)
	return nil, batch.Set(binary.BigEndian.AppendUint64([]byte{1}, entry.Index), entry.Data, nil)
}

func (m *entryMachine) Commit(commitBatch func() error) error { return commitBatch() }
func (m *entryMachine) ListCheckedKinds() []byte              { return nil }

func (m *entryMachine) Close() {}

type member struct {
	replica *consensus.Replica
	machine *entryMachine
}

// startGroup runs one group on real files and TLS connections. The last emptyCount voters start empty.
func startGroup(t testing.TB, voterCount, emptyCount int) (members []member) {
	authority, err := credentials.NewAuthority([]string{"127.0.0.1:1"})
	require.NoError(t, err)
	logger, addresses := slog.New(slog.DiscardHandler), map[uint32]string{}
	var nodes []*credentials.Node
	var servers []*rpc.Server
	var genesis consensus.Genesis
	for i := range voterCount {
		node, err := authority.Issue(fmt.Sprintf("control-%d", i), credentials.RoleControl, fmt.Sprintf("d%d", i))
		require.NoError(t, err)
		server, err := rpc.Listen(eventlooptest.StartLoop(t), "127.0.0.1:0", node, nil, logger)
		require.NoError(t, err)
		t.Cleanup(server.Close)
		nodes, servers, addresses[node.Identity.NodeID] = append(nodes, node), append(servers, server), server.Address()
		genesis.Voters = append(genesis.Voters, consensus.MakeReplicaID(1, node.Identity.NodeID))
	}
	for i, node := range nodes {
		client := rpc.NewClient(eventlooptest.StartLoop(t), node, nil, nil)
		t.Cleanup(client.Close)
		options := consensus.Options{
			Directory: t.TempDir(), ClusterID: authority.ClusterID().String(), NodeID: node.Identity.NodeID, Logger: logger,
			Transport: rpctransport.New(client, func(nodeID uint32) (string, bool) { return addresses[nodeID], true }),
		}
		if i < voterCount-emptyCount {
			require.NoError(t, consensus.Initialize(options, map[uint32]consensus.Genesis{clustermap.RootGroupID: genesis}))
		}
		host, err := consensus.Open(options)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, host.Close(context.Background())) })
		rpctransport.Register(servers[i], host)
		servers[i].Serve()
		machine := &entryMachine{}
		replica, err := host.StartReplica(consensus.ReplicaOptions{
			GroupID: clustermap.RootGroupID, ReplicaID: genesis.Voters[i], Machine: machine, Peers: []uint32{nodes[0].Identity.NodeID},
		})
		require.NoError(t, err)
		members = append(members, member{replica, machine})
	}
	return members
}

// waitForLeader returns the leader once all members have caught up.
func waitForLeader(t testing.TB, members []member) (leader *consensus.Replica) {
	require.Eventually(t, func() bool {
		leader = nil
		for _, m := range members {
			if status := m.replica.Status(); !status.IsCaughtUp {
				return false
			} else if status.IsServingLeader {
				leader = m.replica
			}
		}
		return leader != nil
	}, testTimeout, 5*time.Millisecond)
	return leader
}

func TestEntriesAndSnapshotsTravelOverRPC(t *testing.T) {
	members := startGroup(t, 3, 1)
	require.Eventually(t, func() bool {
		_, err := waitForLeader(t, members).ProposeAndWait(t.Context(), make([]byte, 1<<20))
		return err == nil
	}, testTimeout, 5*time.Millisecond)
	for _, m := range members {
		require.Eventually(t, func() bool { return m.replica.WaitForReadBarrier(t.Context()) == nil }, testTimeout, 5*time.Millisecond)
		require.Positive(t, m.machine.count.Load())
	}
}

func getProcessCPU(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// benchmarkRequests reports the CPU time of all five replicas together, per request.
func benchmarkRequests(b *testing.B, request func(leader *consensus.Replica) error) {
	for _, clientCount := range []int{1, 16, 256} {
		b.Run(fmt.Sprintf("clients=%d", clientCount), func(b *testing.B) {
			leader := waitForLeader(b, startGroup(b, 5, 0))
			var clients sync.WaitGroup
			var startedCount atomic.Int64
			b.ResetTimer()
			initialCPU := getProcessCPU(b)
			for range clientCount {
				clients.Go(func() {
					for startedCount.Add(1) <= int64(b.N) {
						if err := request(leader); err != nil {
							b.Error(err)
							return
						}
					}
				})
			}
			clients.Wait()
			b.StopTimer()
			b.ReportMetric(float64((getProcessCPU(b)-initialCPU).Microseconds())/float64(b.N), "cpu-µs/op")
		})
	}
}

func BenchmarkPropose(b *testing.B) {
	data := make([]byte, 1024)
	benchmarkRequests(b, func(leader *consensus.Replica) error {
		_, err := leader.ProposeAndWait(context.Background(), data)
		return err
	})
}

func BenchmarkReadBarrier(b *testing.B) {
	benchmarkRequests(b, func(leader *consensus.Replica) error { return leader.WaitForReadBarrier(context.Background()) })
}
