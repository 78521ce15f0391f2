package indexclient

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

const (
	leaderCheckInterval = 50 * time.Millisecond
	leaderProbeTimeout  = 500 * time.Millisecond
	// A batch has the earliest deadline of its items. Without a minimum, one item's last attempt would fail
	// the whole batch, whose items would age and fail later batches in turn, long after the leader recovered.
	minLeaderCallTimeout = 500 * time.Millisecond
)

// leaderTracker sends calls to index leaders. A short timeout would fail a leader that is only slow, and
// a long one would delay failover. So while a call is overdue, the tracker asks the other replicas who
// leads, and abandons the call once another node does. If the same node does, the link to it may have failed.
type leaderTracker struct {
	router *routing.Router
	timer  *eventloop.Timer

	mutex        sync.Mutex
	calls        map[*leaderCall]struct{}
	startedCount uint64
	isTimerSet   bool
}

type leaderCall struct {
	sequence   uint64
	groupID    uint32
	target     rpc.Target
	isEncoded  atomic.Bool // until then, abandoning the call would let its caller change the request
	wasChecked bool
	abandon    func(error)
}

func startLeaderTracker(base *node.Base) *leaderTracker {
	t := &leaderTracker{router: base.Router, calls: map[*leaderCall]struct{}{}}
	t.timer = base.Loop.NewTimer(t.checkOverdueCalls)
	return t
}

// startLeaderCall calls done once, by deadline or after minLeaderCallTimeout if that is later. done must not block.
func startLeaderCall[Q, R any, PQ rpc.Message[Q], PR rpc.Message[R]](t *leaderTracker, groupID uint32, target rpc.Target,
	method rpc.Method[Q, R, PQ, PR], request PQ, deadline time.Time, done func(PR, error),
) {
	call := &leaderCall{groupID: groupID, target: target, abandon: func(err error) { done(nil, err) }}
	t.mutex.Lock()
	t.startedCount++
	call.sequence, t.calls[call] = t.startedCount, struct{}{}
	t.scheduleCheckLocked()
	t.mutex.Unlock()
	method.Start(t.router.Client, target, request, nil, max(time.Until(deadline), minLeaderCallTimeout), func(response PR, err error) {
		t.mutex.Lock()
		_, isActive := t.calls[call]
		delete(t.calls, call)
		t.mutex.Unlock()
		if !isActive {
			return
		}
		if err != nil && rpc.Classify(err).Code != rpc.CodeBusy { // One tenant's backlog must not redirect the others.
			t.router.ReportFailure(groupID, target, err)
		}
		done(response, err)
	})
	call.isEncoded.Store(true)
}

// callLeader makes one attempt and waits for it.
func callLeader[Q, R any, PQ rpc.Message[Q], PR rpc.Message[R]](t *leaderTracker, task *eventloop.Task, groupID uint32,
	method rpc.Method[Q, R, PQ, PR], request PQ, deadline time.Time,
) (response PR, err error) {
	var finished eventloop.Event
	startLeaderCall(t, groupID, t.router.GetLeader(groupID), method, request, deadline, func(received PR, callErr error) {
		response, err = received, callErr
		finished.Set()
	})
	finished.Wait(task)
	return response, err
}

func (t *leaderTracker) scheduleCheckLocked() {
	if !t.isTimerSet && len(t.calls) > 0 {
		t.isTimerSet = true
		t.timer.Set(time.Now().Add(leaderCheckInterval))
	}
}

// checkOverdueCalls acts in a fixed order, so that a simulation replays.
func (t *leaderTracker) checkOverdueCalls() {
	var abandoned []*leaderCall
	silentLeaders := map[uint32]rpc.Target{}
	t.mutex.Lock()
	for call := range t.calls {
		switch {
		case !call.wasChecked:
			call.wasChecked = call.isEncoded.Load()
		case t.router.GetLeader(call.groupID) == call.target:
			silentLeaders[call.groupID] = call.target
		default:
			delete(t.calls, call)
			abandoned = append(abandoned, call)
		}
	}
	t.isTimerSet = false
	t.scheduleCheckLocked()
	t.mutex.Unlock()
	slices.SortFunc(abandoned, func(a, b *leaderCall) int { return cmp.Compare(a.sequence, b.sequence) })
	for _, call := range abandoned {
		call.abandon(rpc.Errorf(rpc.CodeUnknown, "group %d changed its leader before %s answered", call.groupID, call.target.Address))
	}
	for _, groupID := range slices.Sorted(maps.Keys(silentLeaders)) {
		t.probeReplica(groupID, silentLeaders[groupID])
	}
}

// probeReplica asks one other replica of the group who leads it.
func (t *leaderTracker) probeReplica(groupID uint32, silent rpc.Target) {
	clusterMap := t.router.Maps.Get()
	others := slices.DeleteFunc(slices.Clone(clusterMap.Groups[groupID].GetReplicaIds()), func(id uint64) bool {
		return clustermap.GetReplicaNodeID(id) == silent.NodeID
	})
	if len(others) == 0 {
		return
	}
	probed := clusterMap.GetTarget(clustermap.GetReplicaNodeID(others[t.router.DrawIndex(len(others))]))
	t.startProbe(groupID, probed, func(_ *wire.CommitResponse, err error) {
		leaderID := probed.NodeID
		if err != nil {
			leaderID = rpc.Classify(err).LeaderNodeID
		}
		if leaderID == silent.NodeID {
			t.router.Client.SuspectLink(silent)
		} else if leaderID != 0 {
			t.router.ReportFailure(groupID, silent, &rpc.Error{LeaderNodeID: leaderID})
		}
	})
}
