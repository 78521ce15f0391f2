package index

import (
	"time"

	"github.com/corvane/certkv/internal/cluster/clocks"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	// An entry ends with the request that reaches entryTargetBytes, so it stays below consensus.MaxEntryBytes.
	entryTargetBytes = 64 << 10
	// maxPendingBytes bounds the requests that are queued or proposed.
	maxPendingBytes = 32 << 20

	// An entry costs a log sync on every voter, so a commit request counts as this many requests for pacing.
	// That bounds the entries of many gateways that are not paced themselves.
	commitRequestWeight = 3
	// While the committer is paced or an entry is in flight, the next entry follows entryInterval after the last one at
	// the earliest. So a lone request never waits.
	entryInterval = 5 * time.Millisecond
	// An entry of fullWriteCount writes gains little from more, and does not wait.
	fullWriteCount = 256
	// maxLoopWriteCount is the most new writes that one job of the event loop proposes, at about 5 µs each.
	maxLoopWriteCount = 64

	// A request with an epoch beyond the leader's map waits this long for the map.
	mapTimeout      = 200 * time.Millisecond
	mapPollInterval = 2 * time.Millisecond
)

// committer packs a leader's concurrent requests into log entries.
type committer struct {
	group          *group
	runtime        consensus.Runtime
	task           consensus.Task
	maxResultCount int
	moveThrottle   moveThrottle

	closableQueue[*pendingCommit] // its mutex also guards the fields below

	pacing       pace.Controller
	pendingBytes int
	// newWriteCount counts the writes that were queued since the task last ran.
	newWriteCount int
	// isScheduled reports that the task will run by entryInterval after lastEntryAt.
	isScheduled bool
	lastEntryAt time.Time
	// unappliedCount counts the entries that are being built, replicated or applied.
	unappliedCount int
}

func newCommitter(g *group) *committer {
	c := &committer{group: g, runtime: g.service.options.Runtime, maxResultCount: maxResultCount}
	c.task = c.runtime.NewTask("index commit", c.proposeQueued)
	return c
}

// advanceTime commits the current time, and lowers clock.NowMs to group time if the clocks went back meanwhile.
func (c *committer) advanceTime(clock *clocks.Reading, done func(error)) {
	c.enqueue(&pendingCommit{byteCount: requestOverhead, done: func(_ commitResult, err error) {
		clock.NowMs = min(clock.NowMs, c.group.machine.GetSummary().TimeMs)
		done(err)
	}})
}

func (c *committer) enqueue(pending *pendingCommit) {
	c.mutex.Lock()
	if c.isClosed || c.pendingBytes > maxPendingBytes {
		err := rpc.Errorf(rpc.CodeUnavailable, "group %d accepts no commit: stopped=%t, pending_bytes=%d", c.group.id, c.isClosed, c.pendingBytes)
		c.mutex.Unlock()
		pending.done(commitResult{}, err)
		return
	}
	isDue := c.addLocked(pending)
	c.mutex.Unlock()
	if isDue {
		c.group.readGate.Post(c.proposeOnLoop, c.scheduleTask)
	}
}

// addLocked reports whether the queue is due now. Otherwise it has scheduled the task.
func (c *committer) addLocked(pending *pendingCommit) (isDue bool) {
	c.queue = append(c.queue, pending)
	c.pendingBytes += pending.byteCount
	c.newWriteCount += len(pending.commands)
	c.pacing.CountRequests(commitRequestWeight)
	now := c.runtime.Now()
	isPaced, delay := c.pacing.Update(now), entryInterval-now.Sub(c.lastEntryAt)
	isForRead := len(pending.commands) == 0
	if isForRead || delay <= 0 || !isPaced && c.unappliedCount == 0 || c.newWriteCount >= fullWriteCount {
		return true
	}
	if !c.isScheduled {
		c.isScheduled = true
		c.task.Schedule(delay)
	}
	return false
}

// finishProposal follows the apply or the failure of an entry, and releases the requests that have waited only for that.
func (c *committer) finishProposal() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unappliedCount--
	if c.unappliedCount == 0 && c.isScheduled && !c.pacing.IsPaced() {
		c.task.Schedule(0)
	}
}

func (c *committer) scheduleTask() { c.task.Schedule(0) }

// proposeOnLoop leaves a long queue to the task, because the loop must not delay lookups.
func (c *committer) proposeOnLoop() {
	c.mutex.Lock()
	isShort := c.newWriteCount <= maxLoopWriteCount
	c.mutex.Unlock()
	if isShort {
		c.proposeQueued()
	} else {
		c.scheduleTask()
	}
}

// proposeQueued builds the last entry itself and hands the others to workers, because reading the
// previous heads on one core would limit the group's throughput. Concurrent requests have no order.
func (c *committer) proposeQueued() {
	service := c.group.service
	for ready := c.takeReady(service.options.Maps.Get().Epoch); len(ready) > 0; {
		batch := &entryBatch{committer: c}
		for ; len(ready) > 0 && batch.byteCount < entryTargetBytes; ready = ready[1:] {
			batch.requests, batch.byteCount = append(batch.requests, ready[0]), batch.byteCount+ready[0].byteCount
		}
		c.mutex.Lock()
		c.lastEntryAt = c.runtime.Now()
		c.unappliedCount++
		c.mutex.Unlock()
		if len(ready) == 0 {
			batch.proposeEntry()
		} else {
			service.commitWorkers.submit(job{batch.proposeEntry, func(err error) {
				c.finishProposal()
				batch.finish(commitResult{}, err)
			}})
		}
	}
}

// takeReady empties the queue, except for the requests that wait for a newer map than mapEpoch, or for a move.
func (c *committer) takeReady(mapEpoch uint64) []*pendingCommit {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, queued := c.runtime.Now(), c.queue
	ready := queued[:0]
	c.queue, c.newWriteCount, c.isScheduled = nil, 0, false
	for _, pending := range queued {
		if pending.maxEpoch > mapEpoch && pending.mapDeadline.IsZero() {
			pending.mapDeadline = now.Add(mapTimeout)
		}
		if pending.maxEpoch > mapEpoch && now.Before(pending.mapDeadline) || !c.moveThrottle.admitRequest(pending, now) {
			c.queue = append(c.queue, pending)
		} else {
			ready = append(ready, pending)
		}
	}
	if len(c.queue) > 0 {
		c.task.Schedule(mapPollInterval)
	}
	return ready
}

func (c *committer) stop() {
	c.closeQueue(c.enqueue)
	c.task.Stop()
}
