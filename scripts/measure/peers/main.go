// Peers measures operations per server CPU-second of certkv and of other replicated stores, in a closed loop.
// ../compare-peers.sh installs the servers and runs it.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// A system is a store with the settings of this comparison.
type system struct {
	name string
	// start returns when the cluster accepts writes.
	start    func(context.Context, *cluster) ([]clientMode, error)
	supports func(workload) bool
}

// A clientMode is one way to send requests to a started cluster.
type clientMode struct {
	isMultiplexed bool
	// connect returns a store for each worker, or for as many as the system serves efficiently.
	connect func(ctx context.Context, workerCount int) ([]store, error)
}

// shareStores returns a connect function that distributes the workers over stores, which must be safe for concurrent use.
func shareStores(stores ...store) func(context.Context, int) ([]store, error) {
	return func(_ context.Context, workerCount int) ([]store, error) {
		return slices.Repeat(stores, workerCount)[:workerCount], nil
	}
}

var systems = []system{
	{"certkv", startCertkv, func(workload) bool { return true }},
	// etcd limits a request to 1.5 MiB, and maps its database, so its pages cannot be evicted.
	{"etcd", startEtcd, func(w workload) bool { return w.valueSize <= 1<<20 && !w.isUncached }},
	{"postgresql", startPostgreSQL, func(workload) bool { return true }},
	// NATS has no range scan, and the size of its block cache cannot be limited.
	{"nats", startNATS, func(w workload) bool { return w.kind != mixedKind && !w.isUncached }},
	{"seaweedfs", startSeaweedFS, func(w workload) bool { return w.kind != mixedKind && w.valueSize >= 64<<10 }},
}

type options struct {
	serverCores, systemNames, workloadNames string
	port, roundCount, keyDivisor            int
	duration                                time.Duration
}

func main() {
	var o options
	flag.StringVar(&o.serverCores, "server-cores", "0-7", "cores of all servers")
	flag.StringVar(&o.systemNames, "systems", "", "comma-separated systems (default all)")
	flag.StringVar(&o.workloadNames, "workloads", "", "comma-separated workloads (default all)")
	flag.IntVar(&o.port, "port", 13000, "first of 1,000 loopback ports")
	flag.IntVar(&o.roundCount, "rounds", 3, "measurements of each system")
	flag.IntVar(&o.keyDivisor, "key-divisor", 1, "divides the key counts, for a trial")
	flag.DurationVar(&o.duration, "duration", 4*time.Second, "length of a measurement")
	flag.Parse()
	debug.SetGCPercent(400)
	if err := compareSystems(o); err != nil {
		log.Fatal(err)
	}
}

func compareSystems(o options) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	selectedSystems, err := selectByName(systems, o.systemNames, func(s system) string { return s.name })
	if err != nil {
		return fmt.Errorf("-systems: %w", err)
	}
	selectedWorkloads, err := selectByName(workloads, o.workloadNames, func(w workload) string { return w.name })
	if err != nil {
		return fmt.Errorf("-workloads: %w", err)
	}
	for _, w := range selectedWorkloads {
		w.keyCount /= o.keyDivisor
		supporting := slices.DeleteFunc(slices.Clone(selectedSystems), func(s system) bool { return !s.supports(w) })
		if err := compareOnWorkload(ctx, o, w, supporting); err != nil {
			return fmt.Errorf("workload %s: %w", w.name, err)
		}
	}
	return nil
}

// selectByName returns the items in the comma-separated names, or all items if names is empty.
func selectByName[T any](items []T, names string, getName func(T) string) (selected []T, _ error) {
	if names == "" {
		return items, nil
	}
	var knownNames []string
	for _, item := range items {
		knownNames = append(knownNames, getName(item))
	}
	for name := range strings.SplitSeq(names, ",") {
		index := slices.Index(knownNames, name)
		if index < 0 {
			return nil, fmt.Errorf("got %q, expected one of %v", name, knownNames)
		}
		selected = append(selected, items[index])
	}
	return selected, nil
}

// compareOnWorkload preloads a new cluster of each system, and then measures them in turn.
func compareOnWorkload(ctx context.Context, o options, w workload, systems []system) error {
	var starts errgroup.Group
	seriesBySystem := make([][]*series, len(systems))
	for index, s := range systems {
		c, err := newCluster(o, s.name, w.isUncached)
		if err != nil {
			return err
		}
		defer c.remove()
		starts.Go(func() (err error) {
			if seriesBySystem[index], err = prepareSeries(ctx, s, c, w); err != nil {
				return fmt.Errorf("prepare %s: %w", s.name, err)
			}
			return nil
		})
	}
	if err := starts.Wait(); err != nil {
		return err
	}
	allSeries := slices.Concat(seriesBySystem...)
	for round := range o.roundCount + 1 {
		for _, s := range allSeries {
			run := s.addMeasurement
			if round == 0 {
				run = s.selectWorkerCount
			}
			if err := run(ctx, o.duration); err != nil {
				return fmt.Errorf("measure %s: %w", s.name, err)
			}
		}
	}
	for _, s := range allSeries {
		fmt.Println(w.name, s)
	}
	return nil
}
