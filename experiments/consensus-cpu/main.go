// Command consensus-cpu measures the CPU use of consensus hosts that run as separate processes, idle
// or with one proposal per group at a fixed interval. See journal/consensus-replication-cost.md.
package main

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/rpctransport"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

const warmup = 3 * time.Second

var (
	nodeCount  = flag.Int("nodes", 6, "number of processes")
	groupCount = flag.Int("groups", 6, "number of groups of 5 voters")
	interval   = flag.Duration("interval", 0, "time between the proposals of a group; 0 is idle")
	duration   = flag.Duration("duration", 5*time.Second, "length of the measurement")
	basePort   = flag.Int("port", 11000, "node N listens on this loopback port plus N")
	childPath  = flag.String("child", "", "credentials file; set for the child processes")
)

type result struct {
	CPU       time.Duration
	Latencies []time.Duration
	TermDelta uint64
}

type machine struct{}

func (machine) Restore(*consensus.Store) error        { return nil }
func (machine) Commit(commitBatch func() error) error { return commitBatch() }
func (machine) ListCheckedKinds() []byte              { return nil }
func (machine) Close()                                {}

func (machine) Apply(batch *pebble.Batch, entry consensus.Entry) (any, error) {
	return nil, batch.Set(binary.BigEndian.AppendUint64([]byte{1}, entry.Index), entry.Data, nil)
}

func requireSuccess(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func requireValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}

func main() {
	flag.Parse()
	if *childPath != "" {
		runChild()
		return
	}
	directory := requireValue(os.MkdirTemp("", "consensus-cpu"))
	defer os.RemoveAll(directory)
	authority := requireValue(credentials.NewAuthority([]string{"127.0.0.1:1"}))
	results := make([]result, *nodeCount)
	var children sync.WaitGroup
	for i := range results {
		path := filepath.Join(directory, fmt.Sprint(i))
		requireSuccess(requireValue(authority.Issue(fmt.Sprint("control-", i), credentials.RoleControl, "d")).Save(path))
		children.Go(func() {
			child := exec.Command(os.Args[0], append(os.Args[1:], "-child", path)...)
			child.Stderr = os.Stderr
			requireSuccess(json.Unmarshal(requireValue(child.Output()), &results[i]))
		})
	}
	children.Wait()
	var total result
	for _, r := range results {
		total = result{total.CPU + r.CPU, append(total.Latencies, r.Latencies...), total.TermDelta + r.TermDelta}
	}
	fmt.Printf("cores=%.3f term_changes=%d", total.CPU.Seconds()/duration.Seconds(), total.TermDelta)
	if count := len(total.Latencies); count > 0 {
		slices.Sort(total.Latencies)
		fmt.Printf(" entries=%d cpu_per_entry=%v p50=%v p99=%v", count, total.CPU/time.Duration(count), total.Latencies[count/2], total.Latencies[count*99/100])
	}
	fmt.Println()
}

func startHost(node *credentials.Node) *consensus.Host {
	addresses := map[uint32]string{}
	for nodeID := 1; nodeID <= *nodeCount; nodeID++ {
		addresses[uint32(nodeID)] = fmt.Sprint("127.0.0.1:", *basePort+nodeID)
	}
	groups := map[uint32]consensus.Genesis{}
	for group := range *groupCount {
		var voters []uint64
		for i := range 5 {
			stride := 1 + group / *nodeCount
			voters = append(voters, consensus.MakeReplicaID(1, uint32((group+i*stride)%*nodeCount+1)))
		}
		groups[uint32(group+1)] = consensus.Genesis{Voters: voters}
	}
	options := consensus.Options{
		Directory: *childPath + ".data", ClusterID: "experiment", NodeID: node.Identity.NodeID, Logger: slog.New(slog.DiscardHandler),
		Transport: rpctransport.New(rpc.NewClient(requireValue(eventloop.New()), node, nil, nil), func(nodeID uint32) (string, bool) { return addresses[nodeID], true }),
	}
	requireSuccess(consensus.Initialize(options, groups))
	host := requireValue(consensus.Open(options))
	server := requireValue(rpc.Listen(requireValue(eventloop.New()), addresses[options.NodeID], node, nil, options.Logger))
	rpctransport.Register(server, host)
	server.Serve()
	for _, info := range host.ListReplicas() {
		requireValue(host.StartReplica(consensus.ReplicaOptions{GroupID: info.GroupID, ReplicaID: info.ReplicaID, Machine: machine{}}))
	}
	return host
}

func getUsage(host *consensus.Host) (cpu time.Duration, termSum uint64) {
	var usage syscall.Rusage
	requireSuccess(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	for _, replica := range host.AppendTerms(nil) {
		termSum += replica.Term
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), termSum
}

func runChild() {
	host := startHost(requireValue(credentials.LoadNode(*childPath)))
	time.Sleep(warmup)
	ctx, cancel := context.WithTimeout(context.Background(), *duration)
	defer cancel()
	var measured result
	var mu sync.Mutex
	initialCPU, initialTerms := getUsage(host)
	for _, info := range host.ListReplicas() {
		if replica := host.Replica(info.GroupID); *interval > 0 && replica.Status().IsServingLeader {
			go func() {
				data := make([]byte, 2048)
				for ticks := time.Tick(*interval); ctx.Err() == nil; <-ticks {
					start := time.Now()
					replica.Propose(data, func(_ any, err error) {
						mu.Lock()
						defer mu.Unlock()
						if err == nil {
							measured.Latencies = append(measured.Latencies, time.Since(start))
						}
					})
				}
			}()
		}
	}
	<-ctx.Done()
	cpu, terms := getUsage(host)
	time.Sleep(time.Second) // The peers are still measuring.
	mu.Lock()
	defer mu.Unlock()
	measured.CPU, measured.TermDelta = cpu-initialCPU, terms-initialTerms
	requireSuccess(json.NewEncoder(os.Stdout).Encode(measured))
}
