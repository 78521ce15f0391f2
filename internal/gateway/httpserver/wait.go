package httpserver

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/platform/eventloop"
	"github.com/corvane/certkv/internal/platform/fairshare"
)

const (
	// maxResumedWaitCount keeps one change from overloading the gateway with all of its watchers.
	maxResumedWaitCount = 512
	// maxTurnDuration keeps the watchers of a stalled group from delaying others.
	maxTurnDuration = 200 * time.Millisecond
)

// waitTable has the waits of a server.
type waitTable struct {
	resumed *fairshare.Pool
	mutex   sync.Mutex
	started map[*Wait]struct{}
}

func newWaitTable() *waitTable {
	return &waitTable{resumed: fairshare.NewPool(maxResumedWaitCount), started: map[*Wait]struct{}{}}
}

func (t *waitTable) addWait(w *Wait) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.started[w] = struct{}{}
}

func (t *waitTable) removeWait(w *Wait) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.started, w)
}

func (t *waitTable) endAll() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for w := range t.started {
		w.Wake()
	}
}

// The bits of Wait.state.
const (
	waitIsStarted = 1 << iota
	waitIsNotified
	waitIsOver
)

// Wait is one suspension of a request for up to minutes, in which it has no task and displaces no other request.
// Notify and Wake may be called at any time, also before Start and after Finish.
type Wait struct {
	server      *Server
	tenantID    uint64
	state       atomic.Uint32
	resume      eventloop.Work
	timer       *eventloop.Timer
	streamBytes int64
	turn        fairshare.Lease
}

// NewWait returns a wait that takes turns with those of other tenants when it resumes.
func (e *Exchange) NewWait(tenantID uint64) *Wait { return &Wait{server: e.server, tenantID: tenantID} }

// Start is for Continuation.StartWait. The wait is over at deadline, when the server stops, or when the client's input ends.
func (w *Wait) Start(e *Exchange, deadline time.Time, resume eventloop.Work) {
	w.resume, w.timer = resume, w.server.loop.NewTimer(w.Wake)
	if e.streamed != nil {
		w.streamBytes = e.streamed.ReleaseMemory()
	}
	w.server.waits.addWait(w)
	w.timer.Set(deadline)
	if w.server.isDraining.Load() || e.HasInputEnded(w) {
		w.Wake()
	}
	w.setState(waitIsStarted)
}

// Notify resumes the request.
func (w *Wait) Notify() { w.setState(waitIsNotified) }

// Wake resumes the request, and makes the wait its last.
func (w *Wait) Wake() { w.setState(waitIsOver) }

func (w *Wait) setState(bit uint32) {
	isDue := func(state uint32) bool { return state&waitIsStarted != 0 && state != waitIsStarted }
	if previous := w.state.Or(bit); !isDue(previous) && isDue(previous|bit) {
		w.server.waits.resumed.Enqueue(w.tenantID, 1, func(turn fairshare.Lease) {
			w.turn = turn
			w.server.loop.Start(w.resume)
		})
	}
}

// Finish is for Continuation.FinishRequest. The request's turn lasts until proceed returns, or for maxTurnDuration.
func (w *Wait) Finish(e *Exchange, proceed func(isOver bool)) {
	w.timer.Stop()
	endTurn := sync.OnceFunc(w.turn.Release)
	defer endTurn()
	turnTimer := w.server.loop.NewTimer(endTurn)
	turnTimer.Set(time.Now().Add(maxTurnDuration))
	defer turnTimer.Stop()
	w.server.waits.removeWait(w)
	if e.streamed != nil {
		e.streamed.RestoreMemory(e.Task, w.streamBytes)
	}
	proceed(w.state.Load()&waitIsOver != 0)
}
