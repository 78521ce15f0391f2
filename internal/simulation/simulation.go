// Package simulation runs a whole cluster on one thread, in virtual time, under faults that a seed selects.
//
// The Raft host, both state machines, the index service, the scheduler, the replica supervisor, the range
// mover, the storage service, reconciliation, the segment store, the gateway below HTTP and both ends of a
// stream are the production code.
// The package supplies their clock, network and disk, the loops that call them, and the clients. A run checks
// the invariants under faults, then heals every fault and checks that the cluster converges. It ends with a Scenario.
package simulation

import (
	"fmt"
	"hash"
	"hash/fnv"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/corvane/certkv/internal/control/consensus/consensustest"
)

const startTimeout = 30 * time.Second

// Options selects a run.
type Options struct {
	Seed uint64
	// FaultDuration is the virtual time under load and faults.
	FaultDuration time.Duration
	// Scenario ends the run. If it is empty, the seed selects one.
	Scenario Scenario
	// LogOutput receives every fault and operation and the logs of all nodes. It may be nil.
	LogOutput io.Writer
}

// Invariant names a property that a run checks.
type Invariant string

// The invariants.
const (
	CertifiedHeads    Invariant = "I1 certified heads"
	Linearizability   Invariant = "I2 linearizability"
	VerifiedBodies    Invariant = "I3 verified bodies"
	SafeDeletion      Invariant = "I4 safe deletion"
	NoResurrection    Invariant = "I5 no resurrection"
	AtMostOnce        Invariant = "I6 at most once"
	CompleteScans     Invariant = "I7 complete scans"
	OldDiskTolerance  Invariant = "I8 old disk tolerance"
	BoundedRootWork   Invariant = "I9 bounded root work"
	ReplicaIntegrity  Invariant = "I11 replica integrity"
	OneProcess        Invariant = "I12 one process per identity"
	ControlHistory    Invariant = "I13 control history"
	KnownCommands     Invariant = "I15 known commands"
	RecentRepair      Invariant = "I20 recent repair"
	CompleteChanges   Invariant = "complete changes"
	StreamDelivery    Invariant = "stream delivery"
	ExactCounters     Invariant = "exact counters"
	CompletePast      Invariant = "complete past"
	CompletePurge     Invariant = "complete purge"
	TokenScope        Invariant = "token scope"
	Convergence       Invariant = "convergence"
	NoInternalFailure Invariant = "no internal failure"
)

// Violation is one counterexample.
type Violation struct {
	Invariant Invariant
	Detail    string
}

// Result describes a run.
type Result struct {
	Violations []Violation
	// TraceHash covers the time of every message, the content of every call and reply, and every fault.
	TraceHash uint64
	// EventCounts says how often each kind of fault and outcome occurred.
	EventCounts map[string]int
}

// world is the state of one run. Only one of its goroutines runs at a time.
type world struct {
	*consensustest.Simulator
	random    *rand.Rand
	startTime time.Time
	logOutput io.Writer
	logger    *slog.Logger
	trace     hash.Hash64
	result    Result
	running   *coroutine // nil in the event loop

	topology
	faults  faultState
	history history
	oracle  oracle
	upgrade upgradeState

	keyHistories keyHistories
}

// Run simulates one seed. It must run in a testing/synctest bubble, whose clock the gateways read. It replays exactly
// if crypto/rand is seeded too, which testing/cryptotest.SetGlobalRandom does.
func Run(options Options) (result Result) {
	w := &world{
		Simulator: consensustest.NewSimulator(), random: rand.New(rand.NewPCG(options.Seed, 0)), logOutput: options.LogOutput,
		trace: fnv.New64a(), result: Result{EventCounts: map[string]int{}}, oracle: newOracle(),
	}
	w.startTime, w.logger = w.Now(), w.newLogger("simulation")
	w.TaskDelay = w.drawTaskDelay
	w.synchronizeClock()
	defer func() {
		// The nodes are not closed after a panic, because it may have left a lock held.
		if failure := recover(); failure != nil {
			w.reportViolation(NoInternalFailure, "panic: %v\n%s", failure, debug.Stack())
		}
		result = w.result
		result.TraceHash = w.trace.Sum64()
	}()
	w.runPhases(options)
	for _, n := range w.nodes {
		w.crashNode(n, true)
		if n.duplicate != nil {
			w.crashNode(n.duplicate, true)
		}
	}
	w.checkHistory()
	w.client.stopCoroutines()
	for _, g := range w.gateways {
		g.drainTasks()
	}
	return result
}

func (w *world) runPhases(options Options) {
	w.scheduleUpgrade(options)
	w.createCluster()
	if !w.RunUntil(startTimeout, func() bool { return w.oracle.root.Map.EpochFloor > 0 && len(w.oracle.root.Progress) > 0 }) {
		w.reportViolation(Convergence, "the cluster has no placement after %s", startTimeout)
		return
	}
	w.history.isLoadEnabled = true
	w.startKeyHistories(options.Seed)
	w.client.startCoroutine(w.client.runPurgeClient)
	for end := w.Now().Add(options.FaultDuration); w.Now().Before(end) && len(w.result.Violations) == 0; {
		w.injectFault()
		w.RunFor(w.pickMillis(5, 50, 300, 1000, 1500, 3000))
	}
	w.history.isLoadEnabled = false
	if len(w.result.Violations) == 0 && w.checkConvergence() {
		w.runScenario(options.Scenario)
	}
}

func (w *world) getElapsed() time.Duration { return w.Now().Sub(w.startTime) }

func (w *world) newLogger(name string) *slog.Logger {
	if w.logOutput == nil {
		return slog.New(slog.DiscardHandler)
	}
	useVirtualTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			attribute.Value = slog.DurationValue(w.getElapsed())
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(w.logOutput, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: useVirtualTime})).With("node", name)
}

// recordEvent counts, traces and logs an event. attributes are as in slog.
func (w *world) recordEvent(kind string, attributes ...any) {
	w.result.EventCounts[kind]++
	_, _ = io.WriteString(w.trace, kind)
	w.logger.Info(kind, attributes...)
}

func (w *world) reportViolation(invariant Invariant, format string, arguments ...any) {
	detail := fmt.Sprintf(format, arguments...)
	w.logger.Error("violation", "invariant", invariant, "detail", detail)
	w.result.Violations = append(w.result.Violations, Violation{invariant, detail})
}

// requireNoError ends the run after an error that no injected fault explains.
func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}

func pickElement[T any](w *world, values []T) T { return values[w.random.IntN(len(values))] }

func (w *world) pickMillis(values ...int) time.Duration {
	return time.Duration(pickElement(w, values)) * time.Millisecond
}

func (w *world) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit)))
}

func (w *world) drawChance(probability float64) bool { return w.random.Float64() < probability }
