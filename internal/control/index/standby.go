package index

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/index/store"
)

const (
	// A leader forwards at most this many keys per maintenanceInterval, which bounds the standby's work.
	maxStandbyKeyCount   = 1024
	standbyJobKeyCount   = maxStandbyKeyCount / maxQueuedJobsPerThrottledWorker
	standbySliceKeyCount = 32
	// A part of the throttle's share spreads the keys over the interval.
	standbyShareDivisor = 4
	// A replica that neither leads nor receives keys keeps its head cache for this long. So an election
	// that the same node wins, as after each rejoin, does not empty the cache.
	cacheRetention = time.Minute
	// Each standby's cache is this many times smaller than that of a node's only leader.
	standbyCacheDivisor = 4
)

// keySample holds the first keys that a leader looks up in each maintenanceInterval. The leader forwards
// them to its standby, the replica that would lead next. That replica reads them, and so keeps the hot
// heads, blocks and pages in its caches. No answer depends on this.
type keySample struct {
	isFull atomic.Bool
	mutex  sync.Mutex
	keys   [][]byte
	copies store.Arena
}

func (s *keySample) addKeys(keys [][]byte) {
	if s.isFull.Load() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, key := range keys[:min(len(keys), maxStandbyKeyCount-len(s.keys))] {
		s.keys = append(s.keys, s.copies.Clone(key))
	}
	s.isFull.Store(len(s.keys) == maxStandbyKeyCount)
}

func (s *keySample) takeKeys() (keys [][]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	keys, s.keys, s.copies = s.keys, nil, store.Arena{}
	s.isFull.Store(false)
	return keys
}

// forwardSample prefers the node that the leadership is about to be transferred to.
func (g *group) forwardSample() {
	options, keys := &g.service.options, g.sample.takeKeys()
	if len(keys) == 0 || options.SendWarmHeads == nil {
		return
	}
	successors := g.replica.ListSuccessors()
	if len(successors) == 0 {
		return
	}
	preferred := options.Maps.Get().Groups[g.id].GetPreferredLeader()
	position := slices.IndexFunc(successors, func(replicaID uint64) bool { return consensus.GetReplicaNodeID(replicaID) == preferred })
	options.SendWarmHeads(consensus.GetReplicaNodeID(successors[max(position, 0)]), &wire.LookupRequest{GroupId: g.id, Keys: keys})
}

// WarmHeads serves wire.WarmHeads. It discards the keys that its worker has no time for.
func (s *Service) WarmHeads(request *wire.LookupRequest, reply func(*wire.Empty, error)) {
	g, err := s.getGroup(request.GroupId), checkKeys(request.Keys...)
	if g == nil {
		err = rpc.NewNotLeaderError(request.GroupId, 0)
	}
	if err == nil {
		g.maintainer.recordStandbyActivity()
		for keys := range slices.Chunk(request.Keys, standbyJobKeyCount) {
			s.standbyWorkers.submit(job{fail: func(error) {}, run: func() { g.warmHeads(keys) }})
		}
	}
	reply(&wire.Empty{}, err)
}

func (g *group) warmHeads(keys [][]byte) {
	slices.SortFunc(keys, bytes.Compare) // Neighboring keys share their tables.
	work := g.service.standbyThrottle.StartWork()
	for slice := range slices.Chunk(keys, standbySliceKeyCount) {
		if _, _, err := g.machine.ReadHeads(slice, true); err != nil {
			return
		}
		work.Pause()
	}
}

func (m *maintainer) recordStandbyActivity() {
	if m.lastStandbyActivity.Swap(new(m.runtime.Now())) == nil {
		m.task.Schedule(0)
	}
}

func (m *maintainer) isStandby() bool { return m.lastStandbyActivity.Load() != nil }

// maintainStandbyCache runs on a follower.
func (m *maintainer) maintainStandbyCache() {
	activeAt, machine := m.lastStandbyActivity.Load(), m.group.machine
	if activeAt == nil {
		return
	}
	if m.runtime.Now().Sub(*activeAt) >= cacheRetention && m.lastStandbyActivity.CompareAndSwap(activeAt, nil) {
		machine.ClearCache()
		return
	}
	m.task.Schedule(maintenanceInterval)
	_, standbyCount := m.group.service.countCachingGroups()
	machine.DivideCache(standbyCacheDivisor * max(1, standbyCount))
	_ = machine.UpdateFlushedIndex() // After a failure, reads only search more.
}
