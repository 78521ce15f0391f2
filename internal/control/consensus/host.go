package consensus

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

const handoverTimeoutTicks = 5

// Host runs the replicas of one control node.
//
// One lock, mutex, covers the protocol state of all groups, and is never held during I/O. Whichever
// goroutine brings an input (a frame, a proposal, a completed sync) steps the protocol itself, so the
// only handoffs are to the log task and to a replica's apply task. Effects are collected while mutex is
// held and released by unlock, which publishes statuses before it sends frames.
type Host struct {
	options       Options
	directory     *directory
	blockCache    *blockCache // guarded by lifecycleMutex
	metrics       *metrics
	clocks        *clockSamples
	writer        logWriter
	formatVersion atomic.Int64               // of the directory's marker
	running       atomic.Pointer[[]*Replica] // ordered by group; replaced under mutex
	readGates     sync.Map                   // by group id

	tickTask, logTask, checkpointTask, probeTask Task

	closing  chan struct{}
	failed   chan struct{}
	failure  error
	failOnce sync.Once

	lifecycleMutex sync.Mutex // serializes StartReplica, RemoveReplica and Close; precedes all other locks
	isClosed       bool

	mutex         sync.Mutex
	dormant       map[uint32]*logRecord // the groups in the log that have no running replica
	superseded    []*Store              // stores whose replacement is not durable yet
	nextTick      time.Time
	queued        logBatch
	logSequence   uint64
	isTruncating  bool
	outbox        outbox
	slowness      slownessState
	dirtyReplicas []*Replica // replicas whose protocol state may have changed since mutex was locked
	callbacks     []func()
}

// Open locks the directory, creating it if necessary, and recovers the log. It starts no replica.
func Open(options Options) (*Host, error) {
	if options.Transport == nil {
		return nil, errors.New("options.Transport must be set")
	}
	h, err := openHost(options)
	if err == nil {
		h.mutex.Lock()
		h.scheduleTick()
		h.mutex.Unlock()
	}
	return h, err
}

func openHost(options Options) (*Host, error) {
	options, err := options.withDefaults()
	if err != nil {
		return nil, err
	}
	h := &Host{options: options, metrics: newMetrics(), closing: make(chan struct{}), failed: make(chan struct{})}
	h.clocks = newClockSamples(&h.options)
	h.running.Store(new([]*Replica))
	if h.directory, err = lockDirectory(options); err != nil {
		return nil, err
	}
	if err = h.recoverDirectory(); err == nil {
		err = h.registerMetrics()
	}
	if err != nil {
		return nil, errors.Join(err, h.directory.lock.Close())
	}
	h.blockCache = newBlockCache(options)
	h.tickTask = options.Runtime.NewTask("tick", h.runTickTask)
	h.logTask = options.Runtime.NewTask("log", h.runLogTask)
	h.checkpointTask = options.Runtime.NewTask("checkpoint", h.runCheckpointTask)
	h.probeTask, h.slowness.random = options.Runtime.NewTask("probe", h.runProbeTask), newRandom()
	return h, nil
}

func (h *Host) recoverDirectory() error {
	hasMarker, err := h.directory.checkMarker()
	if err != nil {
		return err
	}
	h.formatVersion.Store(int64(h.directory.identity.FormatVersion))
	if err := h.openLog(); err != nil {
		return err
	}
	if !hasMarker {
		if err := h.directory.writeMarker(); err != nil {
			return err
		}
	}
	if err := h.directory.makeDirectory(h.directory.join(stateDirectoryName)); err != nil {
		return err
	}
	return errors.Join(h.directory.removeUnusedStores(h.dormant), h.options.FS.RemoveAll(h.directory.join(archiveDirectoryName)),
		h.options.FS.RemoveAll(h.directory.join(outgoingDirectoryName)))
}

// drawRandomID returns a value that does not repeat across restarts or disk rollbacks.
func drawRandomID() uint64 {
	var data [8]byte
	_, _ = io.ReadFull(rand.Reader, data[:]) // It never fails.
	return binary.LittleEndian.Uint64(data[:])
}

func (h *Host) listRunning() []*Replica { return *h.running.Load() }

// Replica returns the group's running replica, or nil. It takes no lock.
func (h *Host) Replica(groupID uint32) *Replica {
	replicas := h.listRunning()
	if i, ok := slices.BinarySearchFunc(replicas, groupID, compareGroupID); ok {
		return replicas[i]
	}
	return nil
}

// AppendTerms appends the term of each replica that has caught up and knows that term's leader: a superseded process
// may learn a term from a candidate, but no leader of a newer term contacts it. It takes no lock.
func (h *Host) AppendTerms(terms []ReplicaTerm) []ReplicaTerm {
	for _, r := range h.listRunning() {
		if status := r.Status(); status.IsCaughtUp && status.LeaderNode != 0 {
			terms = append(terms, ReplicaTerm{r.GroupID(), r.ID(), status.Term})
		}
	}
	return terms
}

// Deliver processes a frame from the authenticated control node fromNode. It does not block on I/O
// and does not retain frame.
func (h *Host) Deliver(fromNode uint32, frame []byte) error {
	var storage [4]protocol.Envelope
	envelopes, unixMillis, err := protocol.DecodeFrame(storage[:0], frame)
	if err != nil {
		if errors.Is(err, errors.ErrUnsupported) {
			h.fail(err)
		}
		return fmt.Errorf("frame from node_id=%d: %w", fromNode, err)
	}
	for i := range envelopes {
		if from := envelopes[i].From; GetReplicaNodeID(from) != fromNode || fromNode == h.options.NodeID {
			return fmt.Errorf("frame from node_id=%d has a message of replica_id=%#x", fromNode, from)
		}
	}
	now := h.options.Runtime.Now()
	h.mutex.Lock()
	defer h.unlock()
	for i := range envelopes {
		e := &envelopes[i]
		if e.Probe != nil {
			h.receiveProbe(fromNode, *e.Probe)
			continue
		}
		if h.clocks.consumeProbeAnswer(e, unixMillis, now) {
			continue
		}
		if r := h.Replica(e.GroupID); r != nil && (e.To == r.ID() || e.Poll != nil) {
			if !now.Before(h.nextTick) {
				r.node.MarkTickDue()
			}
			r.receive(e)
		}
	}
	return nil
}

// runTickTask counts one tick however late it runs, so a paused process suspects no peer.
func (h *Host) runTickTask() {
	h.mutex.Lock()
	defer h.unlock()
	h.scheduleTick()
	h.tickSlowness()
	for _, r := range h.listRunning() {
		r.tick()
	}
}

// scheduleTick aligns ticks to multiples of the interval. Where the clocks of the nodes agree, all
// heartbeats and withheld appends then reach a node together, and share one wakeup and one sync.
func (h *Host) scheduleTick() {
	now, interval := h.options.Runtime.Now(), h.options.TickInterval
	delay := interval - time.Duration(now.UnixNano())%interval
	if delay < interval/2 {
		delay += interval
	}
	h.nextTick = now.Add(delay)
	h.tickTask.Schedule(delay)
}

// unlock releases the effects that were collected under mutex, and mutex itself.
func (h *Host) unlock() {
	for _, r := range h.dirtyReplicas {
		r.processChanges()
	}
	clear(h.dirtyReplicas)
	h.dirtyReplicas = h.dirtyReplicas[:0]
	h.flushOutbox()
	callbacks := h.callbacks
	h.callbacks = nil
	h.mutex.Unlock()
	for _, callback := range callbacks {
		callback()
	}
}

// Failed returns a channel that is closed when the host meets an error that only a restart of the
// process can resolve. Err returns that error.
func (h *Host) Failed() <-chan struct{} { return h.failed }

// Err returns the error that closed Failed, or nil.
func (h *Host) Err() error {
	select {
	case <-h.failed:
		return h.failure
	default:
		return nil
	}
}

func (h *Host) fail(err error) {
	h.failOnce.Do(func() {
		h.options.Logger.Error("consensus host has failed", "error", err)
		h.failure = err
		close(h.failed)
	})
}

// Close hands over leadership, waiting for at most a few ticks or until ctx ends, and then stops
// all replicas. The transport must still work when it is called. With a ctx that has already ended,
// it sends and writes nothing more, like a crash of the process.
func (h *Host) Close(ctx context.Context) error {
	h.lifecycleMutex.Lock()
	defer h.lifecycleMutex.Unlock()
	if h.isClosed {
		return nil
	}
	h.isClosed = true
	h.handOverLeadership(ctx)
	close(h.closing)
	h.tickTask.Stop()
	h.checkpointTask.Stop()
	h.probeTask.Stop()
	replicas := h.listRunning()
	for _, r := range replicas {
		r.stop()
	}
	h.logTask.Stop()
	for _, r := range replicas {
		if ctx.Err() == nil && h.Err() == nil {
			r.store.compactions.isClosing.Store(true)
			_, _ = r.store.flush(ctx.Done()) // It only shortens the next replay.
		}
		r.store.Release()
	}
	h.running.Store(new([]*Replica))
	for _, store := range h.superseded {
		store.Release()
	}
	h.blockCache.Unref()
	h.unregisterMetrics()
	return errors.Join(h.writer.wal.Close(), h.directory.lock.Close())
}

func (h *Host) handOverLeadership(ctx context.Context) {
	const pollsPerTick = 20
	var leaders []*Replica
	for attempt := 0; attempt < handoverTimeoutTicks*pollsPerTick && ctx.Err() == nil; attempt++ {
		h.mutex.Lock()
		for _, r := range h.listRunning() {
			r.node.BeginShutdown()
			if r.markDirty().HandOverLeadership() {
				leaders = append(leaders, r)
			}
		}
		h.unlock()
		// The successor may need this node's vote, so the wait lasts until it is known.
		leaders = slices.DeleteFunc(leaders, func(r *Replica) bool {
			leader := r.Status().LeaderNode
			return leader != 0 && leader != h.options.NodeID
		})
		if len(leaders) == 0 {
			return
		}
		time.Sleep(h.options.TickInterval / pollsPerTick)
	}
}
