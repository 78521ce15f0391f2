package consensustest

import (
	"bytes"
	"container/heap"
	"time"

	"github.com/corvane/certkv/internal/control/consensus"
)

// Simulator runs hosts on one goroutine in virtual time. A run is a function of the hooks and of
// crypto/rand, which testing/cryptotest.SetGlobalRandom seeds.
//
// Blocking methods of a host cannot be used. To crash a host, call Close with a context that has
// already ended, and replace its vfs.MemFS by a CrashClone.
type Simulator struct {
	// TaskDelay is added to each requested run of a task. The names are "tick", "log", "apply",
	// "read", "hedge", "snapshot", "probe" and "checkpoint". A delay of "log" is a slow sync, and of "apply" is apply lag.
	TaskDelay func(nodeID uint32, name string) time.Duration
	// FrameDelays returns the delay of each copy of a frame that arrives: none for a lost frame.
	FrameDelays func(from, to uint32) []time.Duration

	now         time.Time
	events      eventQueue
	eventCount  uint64
	hosts       map[uint32]*consensus.Host
	pausedUntil map[uint32]time.Time
}

// NewSimulator returns a simulator with instant tasks and a reliable network with a delay of 1 ms.
func NewSimulator() *Simulator {
	return &Simulator{
		TaskDelay:   func(uint32, string) time.Duration { return 0 },
		FrameDelays: func(uint32, uint32) []time.Duration { return []time.Duration{time.Millisecond} },
		now:         time.Unix(1_800_000_000, 0), hosts: map[uint32]*consensus.Host{}, pausedUntil: map[uint32]time.Time{},
	}
}

// Now returns the virtual time.
func (s *Simulator) Now() time.Time { return s.now }

// Runtime returns the runtime for the host on nodeID.
func (s *Simulator) Runtime(nodeID uint32) consensus.Runtime { return simulatedNode{s, nodeID} }

// Transport returns the transport for the host on nodeID.
func (s *Simulator) Transport(nodeID uint32) consensus.Transport { return simulatedNode{s, nodeID} }

// Attach delivers the frames for nodeID, including those in flight, to host. nil drops them.
func (s *Simulator) Attach(nodeID uint32, host *consensus.Host) {
	s.hosts[nodeID] = host
	delete(s.pausedUntil, nodeID)
}

// Pause postpones all events of nodeID for duration, like SIGSTOP.
func (s *Simulator) Pause(nodeID uint32, duration time.Duration) {
	s.pausedUntil[nodeID] = s.now.Add(duration)
}

// IsPaused reports whether the events of nodeID are being postponed.
func (s *Simulator) IsPaused(nodeID uint32) bool { return s.pausedUntil[nodeID].After(s.now) }

// After runs run after delay, on nodeID, or outside any node if that is 0.
func (s *Simulator) After(nodeID uint32, delay time.Duration, run func()) {
	s.eventCount++
	heap.Push(&s.events, event{s.now.Add(delay), s.eventCount, nodeID, run})
}

// RunFor advances virtual time by duration.
func (s *Simulator) RunFor(duration time.Duration) {
	s.RunUntil(duration, func() bool { return false })
}

// RunUntil runs events until isDone, which it reports, or until timeout has elapsed.
func (s *Simulator) RunUntil(timeout time.Duration, isDone func() bool) bool {
	deadline := s.now.Add(timeout)
	for !isDone() {
		if len(s.events) == 0 || s.events[0].time.After(deadline) {
			s.now = deadline
			return false
		}
		next := heap.Pop(&s.events).(event)
		s.now = next.time
		if s.IsPaused(next.nodeID) {
			s.After(next.nodeID, s.pausedUntil[next.nodeID].Sub(s.now), next.run)
		} else {
			next.run()
		}
	}
	return true
}

type simulatedNode struct {
	simulator *Simulator
	nodeID    uint32
}

func (n simulatedNode) Now() time.Time { return n.simulator.now }

func (n simulatedNode) NewTask(name string, run func()) consensus.Task {
	return &simulatedTask{node: n, name: name, run: run}
}

func (n simulatedNode) SendBulk(to uint32, frame []byte) { n.Send(to, frame) }

func (n simulatedNode) Send(to uint32, frame []byte) {
	s, data := n.simulator, bytes.Clone(frame)
	for _, delay := range s.FrameDelays(n.nodeID, to) {
		s.After(to, delay, func() {
			if host := s.hosts[to]; host != nil {
				if err := host.Deliver(n.nodeID, data); err != nil {
					panic(err) // Every frame on this network was encoded by a host.
				}
			}
		})
	}
}

type simulatedTask struct {
	node       simulatedNode
	name       string
	run        func()
	deadline   time.Time // of the pending request, without TaskDelay; zero if there is none
	generation int       // invalidates the events of superseded requests
	isStopped  bool
}

func (t *simulatedTask) Schedule(delay time.Duration) {
	s := t.node.simulator
	deadline := s.now.Add(delay)
	if !t.deadline.IsZero() && !deadline.Before(t.deadline) {
		return
	}
	t.deadline = deadline
	t.generation++
	generation := t.generation
	s.After(t.node.nodeID, delay+s.TaskDelay(t.node.nodeID, t.name), func() {
		if generation == t.generation && !t.isStopped {
			t.deadline = time.Time{}
			t.run()
		}
	})
}

func (t *simulatedTask) Cancel() {
	if t.deadline.After(t.node.simulator.now) {
		t.deadline = time.Time{}
		t.generation++
	}
}

func (t *simulatedTask) Stop() { t.isStopped = true }

type event struct {
	time     time.Time
	sequence uint64
	nodeID   uint32
	run      func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(event)) }

func (q eventQueue) Less(i, j int) bool {
	if order := q[i].time.Compare(q[j].time); order != 0 {
		return order < 0
	}
	return q[i].sequence < q[j].sequence
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
