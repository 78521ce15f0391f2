package consensus

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

const (
	// maxReadInterval is the longest that barriers wait for the end of the previous round.
	maxReadInterval = time.Millisecond
	// hedgeDelay is how long an entry waits for the prompt followers before the others receive it too.
	hedgeDelay = 5 * time.Millisecond
)

func newReplica(h *Host, options ReplicaOptions) *Replica {
	options.Peers = slices.Clone(options.Peers)
	r := &Replica{
		host: h, options: options, logger: h.options.Logger.With("group", options.GroupID),
		scrub:   scrubState{dueTick: getFirstScrubTick(options.GroupID), digests: newDigestTable(options.ReplicaID)},
		archive: archiveFiles{files: map[*protocol.Segment]segmentFile{}}, termRandom: *newRandom(),
	}
	r.status.Store(&Status{})
	r.incoming.staging = stagingDirectory{fs: &checksummedFS{FS: h.options.FS}, path: h.directory.getStagingPath(options.GroupID)}
	r.applyTask = h.options.Runtime.NewTask("apply", (&catchUp{replica: r}).runApplyTask)
	r.snapshotTask = h.options.Runtime.NewTask("snapshot", r.runSnapshotTask)
	r.scrubTask = h.options.Runtime.NewTask("scrub", r.runScrubTask)
	r.archiveTask = h.options.Runtime.NewTask("archive", r.runArchiveTask)
	r.voteTask, r.conditionalVotes = h.options.Runtime.NewTask("vote", r.runVoteTask), map[uint64]protocol.Envelope{}
	r.readTask = h.options.Runtime.NewTask("read", func() {
		r.lock()
		h.unlock()
	})
	r.hedgeTask = h.options.Runtime.NewTask("hedge", func() {
		r.lock().HedgeAppends(r.hedgeIndex)
		r.hedgeIndex = 0
		h.unlock()
	})
	return r
}

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(drawRandomID(), drawRandomID())) }

// startNode starts the protocol, and with it a rejoin. The caller holds Host.mutex.
func (r *Replica) startNode(recovered protocol.Recovered) {
	node, err := protocol.NewNode(protocol.Config{
		GroupID: r.GroupID(), ID: r.ID(), Peers: r.options.Peers, IsEager: r.options.IsEager,
		PreferredSuccessors: r.preferredSuccessors,
		RetainedLogBytes:    r.host.options.RetainedLogBytes, Logger: r.logger, Output: (*replicaOutput)(r),
		Random: newRandom(), TermRandom: &r.termRandom, UsesChecksums: r.host.hasFeatureLevel3,
		HasUnreadableStore: func(nodeID uint32) bool { return r.scrub.digests.hasUnreadableStore(nodeID) },
	}, recovered)
	if err != nil {
		panic(err) // The library fails only on an invalid configuration, which is constant.
	}
	r.node = node
	r.markDirty()
}

// markDirty returns the protocol state and has Host.unlock call processChanges. The caller holds Host.mutex.
func (r *Replica) markDirty() *protocol.Node {
	if !r.isDirty {
		r.isDirty = true
		r.host.dirtyReplicas = append(r.host.dirtyReplicas, r)
	}
	return r.node
}

func (r *Replica) receive(e *protocol.Envelope) {
	switch {
	case e.Chunk != nil:
		r.receiveChunk(e.From, e.Chunk)
	case e.ChunkReply != nil:
		r.receiveChunkReply(e.ChunkReply)
	case e.Digest != nil:
		r.scrub.digests.unconfirmedCopies[e.From] = e.Digest.UnconfirmedCopies
		if e.Digest.IsComparison {
			r.scrub.receiveComparison(e.From, e.Digest.Digest)
		} else {
			r.receiveDigest(e.From, e.Digest.Digest)
		}
	case r.deferConditionalVote(e):
	default:
		if e.Poll != nil && e.Poll.NeedsConfirmation {
			r.scrub.digests.removeReplica(e.From) // The sender no longer has the store that it scanned.
		}
		r.markDirty().Receive(e)
	}
}

func (r *Replica) tick() {
	r.markDirty().Tick()
	r.tickIncomingSnapshot()
	r.tickOutgoingSnapshot()
	r.tickScrub()
	if len(r.applyQueue.items) > 0 || r.machineStore.isDamaged.Load() {
		r.applyTask.Schedule(r.getApplyDelay())
	}
}

// getApplyDelay spreads large batches over the tick. All nodes tick together, and followers that applied
// together would fill the cores for longer than a get may take.
func (r *Replica) getApplyDelay() time.Duration {
	if r.applyQueue.byteCount < minSpreadApplyBytes {
		return 0
	}
	const goldenRatio = 0x9e3779b9 // maps consecutive numbers to evenly spread fractions of 1<<32
	fraction := (8*r.host.options.NodeID + r.GroupID()) * goldenRatio
	return r.host.options.TickInterval * time.Duration(fraction>>24) / 256
}

// processChanges starts the work that the protocol's new state calls for, and publishes that state.
func (r *Replica) processChanges() {
	r.isDirty = false
	r.stopOnLogDamage()
	r.paceReads()
	r.armHedge()
	if queue := &r.applyQueue; len(queue.items) > 0 && (queue.isUrgent || r.node.NeedsPromptApply()) {
		r.applyTask.Schedule(0)
	}
	previous, status := r.Status(), Status(r.node.Status())
	hasNewRole := status.LeaderNode != previous.LeaderNode || status.IsCaughtUp != previous.IsCaughtUp ||
		status.IsRemoved != previous.IsRemoved || status.Membership.Index != previous.Membership.Index
	hasChanged := hasNewRole || status.Term != previous.Term || status.IsServingLeader != previous.IsServingLeader
	if hasChanged || status.AppliedIndex != previous.AppliedIndex || status.HasPendingChange != previous.HasPendingChange {
		r.status.Store(new(status))
	}
	if hasNewRole {
		r.host.callbacks = append(r.host.callbacks, r.logStatus)
	}
	if hasChanged && r.options.OnStatusChange != nil {
		r.host.callbacks = append(r.host.callbacks, r.options.OnStatusChange)
	}
}

func (r *Replica) logStatus() {
	status := r.Status()
	r.logger.Info("replica status changed", "term", status.Term, "leader_node", status.LeaderNode,
		"is_caught_up", status.IsCaughtUp, "is_removed", status.IsRemoved, "membership_index", status.Membership.Index)
}

// armHedge watches one entry at a time. It cancels the timer at the commit, which saves a wakeup.
func (r *Replica) armHedge() {
	if r.hedgeIndex != 0 && r.node.IsCommitted(r.hedgeIndex) {
		r.hedgeIndex = 0
		if task, ok := r.hedgeTask.(taskCanceler); ok {
			task.Cancel()
		}
	}
	if r.hedgeIndex == 0 {
		r.hedgeIndex = r.node.HedgeIndex()
		if r.hedgeIndex != 0 {
			r.hedgeTask.Schedule(hedgeDelay)
		}
	}
}

func (r *Replica) paceReads() {
	if r.node.UnsentReadCount() == 0 {
		return
	}
	now := r.host.options.Runtime.Now()
	if delay := maxReadInterval - now.Sub(r.lastReadStart); delay > 0 && r.node.HasUnconfirmedReads() {
		r.readTask.Schedule(delay)
		return
	}
	r.lastReadStart = now
	r.host.metrics.readRounds.Inc()
	r.node.StartReadBatch()
}

func (r *Replica) makeCheckpoint(log protocol.Log) *logRecord {
	return &logRecord{kind: recordCheckpoint, groupID: r.GroupID(), replicaID: r.ID(), storeID: r.store.id, log: log}
}

// retainStore returns a new reference to the current store, or nil if the replica has stopped.
func (r *Replica) retainStore() *Store {
	r.host.mutex.Lock()
	defer r.host.mutex.Unlock()
	if r.isStopped {
		return nil
	}
	r.store.Retain()
	return r.store
}

// stop ends all activity and releases everything except the reference of r.store.
func (r *Replica) stop() {
	r.lock().Stop()
	r.isStopped = true
	r.host.unlock()
	r.stopTasks()
	r.lock()
	r.abandonApplyQueue()
	r.host.unlock()
	r.closeSnapshots()
	r.closeArchive()
	r.scrub.pending.close()
	r.scrub.scan.close()
	r.options.Machine.Close()
	r.machineStore.Release()
	r.releaseStaleStores()
}

func (r *Replica) stopTasks() {
	r.applyTask.Stop()
	r.readTask.Stop()
	r.hedgeTask.Stop()
	r.voteTask.Stop()
	r.snapshotTask.Stop()
	r.scrubTask.Stop()
	r.archiveTask.Stop()
}

// replicaOutput performs the effects of a replica's protocol. Its methods run under Host.mutex.
type replicaOutput Replica

func (o *replicaOutput) Send(e protocol.Envelope) {
	o.host.addClockProbe(&e)
	o.host.outbox.add(&e)
}

func (o *replicaOutput) Notify(callback func()) {
	o.host.callbacks = append(o.host.callbacks, callback)
}
func (o *replicaOutput) Apply(batch protocol.Batch) { o.applyQueue.addBatch(batch) }

func (o *replicaOutput) StartSnapshot(replicaID uint64) bool {
	return (*Replica)(o).startSnapshot(replicaID)
}

func (o *replicaOutput) Persist(write protocol.Write) {
	r := (*Replica)(o)
	// A damaged store replaces r.node, and the new node must not see the old one's completions.
	generation := r.nodeGeneration
	complete := func() {
		if r.nodeGeneration == generation {
			r.markDirty().CompleteWrite()
		}
	}
	if !write.IsSnapshot {
		r.host.enqueueRecord(&logRecord{kind: recordAppend, groupID: r.GroupID(), log: write.Log}, complete)
		return
	}
	store, position := r.incoming.takeStore(), write.Base
	r.host.metrics.snapshots.Inc()
	r.replaceStore(store, write.Log, func() {
		if r.nodeGeneration == generation && !r.isStopped {
			store.Retain()
			r.applyQueue.addRestore(store, position)
		}
		complete()
	})
}
