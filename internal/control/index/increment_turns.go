package index

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/index/state"
)

const (
	maxTurnDuration   = 4 * time.Second
	turnCheckInterval = 25 * time.Millisecond
)

// incrementTurns lets the gateways prepare increments of a key one at a time, in the order of their requests. Without
// it, the fastest gateway would win every conflict. A turn ends when its command arrives, and the next one starts from
// that command's value, so one gateway stores its body while the other's command commits.
//
// It is only in the leader's memory. A wrong or lost turn costs a conflict, which apply finds.
type incrementTurns struct {
	runtime consensus.Runtime
	task    consensus.Task

	mutex      sync.Mutex
	queues     map[string]*turnQueue // of the keys with a turn, a waiter or an unapplied command
	lastTurnID uint64
	isStopped  bool
}

type turnQueue struct {
	turnID  uint64 // 0 between turns
	endsAt  time.Time
	waiters []turnWaiter
	// unappliedCount counts the commands of earlier turns that have no outcome yet.
	unappliedCount int
	expectedValue  *int64
	// hasFailure is set from a command's failure until the next turn. That waits for the later commands, which
	// have started from a wrong value.
	hasFailure bool
}

type turnWaiter struct {
	duration  time.Duration
	expiresAt time.Time
	reply     func(*wire.TakeTurnResponse, error) // does not block
}

func newIncrementTurns(runtime consensus.Runtime) *incrementTurns {
	t := &incrementTurns{runtime: runtime, queues: map[string]*turnQueue{}}
	t.task = runtime.NewTask("index turns", t.endOverdueTurns)
	return t
}

// TakeTurn serves wire.TakeTurn.
func (s *Service) TakeTurn(request *wire.TakeTurnRequest, reply func(*wire.TakeTurnResponse, error)) {
	g, _, err := s.getVerifiedGroup(request.GroupId)
	if err == nil {
		err = checkKeys(request.Key)
	}
	switch {
	case err != nil:
		reply(nil, err)
	case request.ReleasedTurnId != 0:
		g.turns.updateQueue(request.Key, func(queue *turnQueue) {
			if queue.turnID == request.ReleasedTurnId {
				queue.turnID, queue.hasFailure = 0, true // The holder may have found another value.
			}
		})
		reply(&wire.TakeTurnResponse{}, nil)
	default:
		duration := min(time.Duration(request.DurationMs)*time.Millisecond, maxTurnDuration)
		waiter := turnWaiter{duration, s.options.Runtime.Now().Add(time.Duration(request.TimeoutMs) * time.Millisecond), reply}
		g.turns.updateQueue(request.Key, func(queue *turnQueue) { queue.waiters = append(queue.waiters, waiter) })
	}
}

// updateQueue calls update, and then starts the key's next turn if that is possible.
func (t *incrementTurns) updateQueue(key []byte, update func(*turnQueue)) {
	t.mutex.Lock()
	queue := t.queues[string(key)]
	if queue == nil {
		queue = &turnQueue{}
		if t.queues[string(key)] = queue; len(t.queues) == 1 && !t.isStopped {
			t.task.Schedule(turnCheckInterval)
		}
	}
	update(queue)
	now := t.runtime.Now()
	var refused []turnWaiter
	queue.waiters = slices.DeleteFunc(queue.waiters, func(waiter turnWaiter) bool {
		isRefused := t.isStopped || now.After(waiter.expiresAt)
		if isRefused {
			refused = append(refused, waiter)
		}
		return isRefused
	})
	granted, response := t.startTurn(queue, now)
	if queue.turnID == 0 && queue.unappliedCount == 0 {
		delete(t.queues, string(key))
	}
	t.mutex.Unlock()
	for _, waiter := range refused {
		waiter.reply(nil, rpc.Errorf(rpc.CodeBusy, "other gateways were incrementing the key until timeout_ms had passed or the replica stopped"))
	}
	if response != nil {
		granted.reply(response, nil)
	}
}

// startTurn returns a nil response if no turn can start.
func (t *incrementTurns) startTurn(queue *turnQueue, now time.Time) (turnWaiter, *wire.TakeTurnResponse) {
	if queue.turnID != 0 || len(queue.waiters) == 0 || queue.hasFailure && queue.unappliedCount > 0 {
		return turnWaiter{}, nil
	}
	if queue.hasFailure {
		queue.expectedValue, queue.hasFailure = nil, false
	}
	waiter := queue.waiters[0]
	t.lastTurnID++
	queue.turnID, queue.endsAt, queue.waiters = t.lastTurnID, now.Add(waiter.duration), queue.waiters[1:]
	return waiter, &wire.TakeTurnResponse{TurnId: queue.turnID, ExpectedValue: queue.expectedValue, WaiterCount: uint32(len(queue.waiters))}
}

// followCommands ends the turns of pending's increments, and makes pending report their outcomes. The caller queues
// pending at once, so that it precedes the commands of the next turns.
func (t *incrementTurns) followCommands(pending *pendingCommit) {
	for index, command := range pending.commands {
		if command.Increment == nil {
			continue
		}
		key, requests, done := bytes.Clone(command.GetFirstKey()), command.Increment.Requests, pending.done
		t.updateQueue(key, func(queue *turnQueue) {
			if queue.unappliedCount++; queue.turnID == command.submission.TurnId {
				queue.turnID = 0
			}
			queue.expectedValue = new(requests[len(requests)-1].Value)
		})
		pending.done = func(result commitResult, err error) {
			isFailed := err != nil || result.outcomes[index].Status != state.Incremented
			t.updateQueue(key, func(queue *turnQueue) {
				queue.unappliedCount, queue.hasFailure = queue.unappliedCount-1, queue.hasFailure || isFailed
			})
			done(result, err)
		}
	}
}

// endOverdueTurns visits the keys in order, so that a simulation replays.
func (t *incrementTurns) endOverdueTurns() {
	t.mutex.Lock()
	keys, now := slices.Sorted(maps.Keys(t.queues)), t.runtime.Now()
	if len(keys) > 0 && !t.isStopped {
		t.task.Schedule(turnCheckInterval)
	}
	t.mutex.Unlock()
	for _, key := range keys {
		t.updateQueue([]byte(key), func(queue *turnQueue) {
			if now.After(queue.endsAt) {
				queue.turnID = 0
			}
		})
	}
}

func (t *incrementTurns) stop() {
	t.mutex.Lock()
	t.isStopped = true
	t.mutex.Unlock()
	t.task.Stop()
	t.endOverdueTurns()
}
