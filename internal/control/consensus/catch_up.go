package consensus

import "time"

// catchUpPeriod is bounded, because a follower that stays behind prolongs a failover.
const catchUpPeriod = 5 * time.Second

// catchUp is a replica's apply task. After a start or a snapshot, a follower applies its backlog at low priority:
// no request waits for it, and it would take a whole core.
type catchUp struct {
	replica *Replica
	store   *Store // at the last run
	endsAt  time.Time
}

func (c *catchUp) runApplyTask() {
	r, options := c.replica, &c.replica.host.options
	now := options.Runtime.Now()
	if c.store != r.machineStore {
		c.store, c.endsAt = r.machineStore, now.Add(catchUpPeriod)
	}
	if options.RunAtLowPriority != nil && now.Before(c.endsAt) && r.isFollowerWithBacklog() {
		options.RunAtLowPriority(r.runApplyTask)
	} else {
		r.runApplyTask()
	}
}

func (r *Replica) isFollowerWithBacklog() bool {
	r.host.mutex.Lock()
	defer r.host.mutex.Unlock()
	return !r.node.IsLeader() && r.applyQueue.byteCount > lazyApplyBytes
}
