// Package incarnation keeps each identity to one live process.
//
// The root group orders the processes of a storage node or gateway. Control nodes must start without it, so they
// order theirs by number, and tell each other the newest ones before any Raft message. So every leader that is elected
// after a rejoin refuses the previous process.
package incarnation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// ErrOutdated ends a control node's incarnation when a peer knows a newer one. That may belong to a process that has
// ended, if this one started on an old or empty directory. The caller opens a Registry again, which finds out.
var ErrOutdated = errors.New("a peer knows a newer incarnation of this node")

// confirmationTimeout is 1.5 heartbeat intervals.
const confirmationTimeout = 1500 * time.Millisecond

const releaseLogInterval = 10 * time.Second

// leaderlessExitDelay outlasts an election or a restart in a cluster that still has a quorum.
const leaderlessExitDelay = time.Minute

// Options configures a Registry.
type Options struct {
	Identity credentials.Identity
	// Address is the one that the process advertises.
	Address string
	// IsMoveAllowed lets a control node take a new address although a node of another domain has one too.
	IsMoveAllowed bool
	// DataDirectory is where a control node saves the incarnations. Empty means nowhere.
	DataDirectory string
	Maps          *clustermap.Holder
	// Probe is rpc.Client.Probe.
	Probe  func(rpc.Target) ([]byte, error)
	Logger *slog.Logger

	// A simulation sets the remaining fields. The defaults are a random id, the system clock and a file in DataDirectory.
	ID   uint64
	Now  func() time.Time
	File File
}

// Registry knows which process holds each identity. It implements rpc.Admission.
type Registry struct {
	options     Options
	self        *wire.Incarnation
	probes      singleflight.Group
	retired     retiredSet
	releaseLog  rate.Sometimes
	openedAt    time.Time
	heartbeatAt atomic.Pointer[time.Time]
	// lifetime ends when the process has lost its identity.
	lifetime context.Context
	end      context.CancelCauseFunc

	vector     atomic.Pointer[vector]
	version    atomic.Uint64
	mutex      sync.RWMutex // held exclusively to replace vector
	onReplaced func(nodeID uint32)

	saved      atomic.Pointer[vector]
	saveMutex  sync.Mutex
	beforeMove atomic.Pointer[vector] // see move.go
}

// vector has the newest known incarnation of each control node. It is immutable.
type vector map[uint32]*wire.Incarnation

// newVector keeps the last of each node's incarnations.
func newVector(incarnations []*wire.Incarnation) vector {
	v := make(vector, len(incarnations))
	for _, incarnation := range incarnations {
		v[incarnation.NodeId] = incarnation
	}
	return v
}

func (v vector) listIncarnations() []*wire.Incarnation { return slices.Collect(maps.Values(v)) }

func (r *Registry) getVector() vector { return *r.vector.Load() }

// isNewer orders two incarnations of one control node. Nil is the oldest.
func isNewer(a, b *wire.Incarnation) bool {
	return cmp.Or(cmp.Compare(a.GetNumber(), b.GetNumber()), cmp.Compare(a.GetId(), b.GetId())) > 0
}

// Open starts an incarnation, before the process listens. It fails with rpc.CodeConflict if another process of the
// node answers at options.Address, or at the address saved in options.DataDirectory.
func Open(options Options) (*Registry, error) {
	if options.Now == nil {
		options.Now = time.Now
	}
	if options.DataDirectory != "" {
		options.File = diskFile(filepath.Join(options.DataDirectory, FileName))
	}
	nodeID := options.Identity.NodeID
	r := &Registry{options: options, self: &wire.Incarnation{NodeId: nodeID, Id: cmp.Or(options.ID, rand.Uint64()), Address: options.Address}}
	r.openedAt, r.releaseLog.Interval = options.Now(), releaseLogInterval
	savedGreeting, err := r.loadGreeting()
	if err != nil {
		return nil, err
	}
	saved := newVector(savedGreeting.ControlNodes)
	r.beforeMove.Store(r.selectVectorBeforeMove(savedGreeting))
	for _, address := range slices.Compact([]string{options.Address, saved[nodeID].GetAddress()}) {
		if address != "" && options.Identity.Role != credentials.RoleGateway && r.probeNode(nodeID, address) != nil {
			return nil, NewInUseError(options.Identity.Name, address)
		}
	}
	known := saved.listIncarnations()
	if r.isControlNode() {
		r.self.Domain = options.Identity.Domain
		r.self.Number = saved[nodeID].GetNumber() + 1
		r.self.AddressNumber = r.self.Number
		if previous := saved[nodeID]; previous.GetAddress() == options.Address {
			r.self.AddressNumber = previous.GetAddressNumber()
		}
		r.self.Id = cmp.Or(options.ID, drawControlID(r.self))
		known = append(known, r.self)
	}
	r.saved.Store(&saved)
	r.vector.Store(new(newVector(known)))
	r.lifetime, r.end = context.WithCancelCause(context.Background())
	return r, nil
}

// drawControlID makes the first process at an address lose the tie with a restart at the previous one. A restored
// directory then takes a higher number, and leaves no fork that would count against a later restore.
func drawControlID(self *wire.Incarnation) uint64 {
	const restartBit = 1 << 63
	if self.AddressNumber == self.Number {
		return rand.Uint64() &^ restartBit
	}
	return rand.Uint64() | restartBit
}

// NewInUseError returns the refusal of a process whose identity a live process at address holds.
func NewInUseError(nodeName, address string) error {
	return rpc.Errorf(rpc.CodeConflict, "another process is running as node %s at %s; "+
		"stop it first, or issue other credentials for this one", nodeName, address)
}

func newSupersededError(nodeName string, incarnation uint64, successorAddress string) error {
	return rpc.Errorf(rpc.CodeConflict, "incarnation %x of node %s is superseded: another process started with its credentials at %s",
		incarnation, nodeName, successorAddress)
}

// GetID returns the id of this process's incarnation.
func (r *Registry) GetID() uint64 { return r.self.Id }

// BindContext returns a context that also ends when the process has lost its identity, and must stop.
func (r *Registry) BindContext(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	context.AfterFunc(r.lifetime, cancel)
	return ctx, cancel
}

// Err returns why the process has lost its identity, which is ErrOutdated or has rpc.CodeConflict, or else nil.
func (r *Registry) Err() error { return context.Cause(r.lifetime) }

// NotifyReplaced has onReplaced called after the last one-way message of a control node's process, and before any
// message of a peer that knows its successor.
func (r *Registry) NotifyReplaced(onReplaced func(nodeID uint32)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.onReplaced = onReplaced
}

// GetVersion implements rpc.Admission.
func (r *Registry) GetVersion() uint64 { return r.version.Load() }

// GetVersionLock implements rpc.Admission.
func (r *Registry) GetVersionLock() sync.Locker { return r.mutex.RLocker() }

// GetControlAddress returns the address of a control node's newest known process, or "".
func (r *Registry) GetControlAddress(nodeID uint32) string { return r.getVector()[nodeID].GetAddress() }

// Authorize implements rpc.Admission.
func (r *Registry) Authorize(peer *credentials.Identity, incarnation uint64) error {
	current := r.options.Maps.Get()
	if err := current.Authorize(*peer); err != nil {
		return err
	}
	if err := r.checkRelease(current, peer.NodeID, incarnation); err != nil {
		return err
	}
	if !r.isControlPair(peer) {
		return r.retired.checkIncarnation(current.Nodes[peer.NodeID], incarnation)
	}
	known := r.getVector()
	if newest := known[peer.NodeID]; newest.GetId() != incarnation {
		return fmt.Errorf("incarnation %x of node %s is superseded by %x at %s", incarnation, peer.Name, newest.GetId(), newest.GetAddress())
	}
	if known[r.self.NodeId] != r.self {
		return fmt.Errorf("incarnation %x of node %s is superseded, and is stopping", r.self.Id, r.options.Identity.Name)
	}
	return nil
}

// checkRelease uses the map, which has the release of each registered process. A greeting names none.
func (r *Registry) checkRelease(current *clustermap.Map, nodeID uint32, incarnation uint64) error {
	node := current.Nodes[nodeID]
	if incarnation == 0 || node.GetIncarnation() != incarnation {
		return nil
	}
	err := current.CheckPeerRelease(node)
	if err != nil {
		r.releaseLog.Do(func() { r.options.Logger.Error("refused a connection", "error", err) })
	}
	return err
}

func (r *Registry) isControlNode() bool { return r.options.Identity.Role == credentials.RoleControl }

func (r *Registry) isControlPair(peer *credentials.Identity) bool {
	return r.isControlNode() && peer.Role == credentials.RoleControl
}

// RecordHeartbeat notes that the root leader has accepted a heartbeat of this control process.
func (r *Registry) RecordHeartbeat() {
	r.heartbeatAt.Store(new(r.options.Now()))
	r.completeMove()
}

// GetHeartbeatTime returns the time of the last RecordHeartbeat, or nil.
func (r *Registry) GetHeartbeatTime() *time.Time { return r.heartbeatAt.Load() }

func (r *Registry) wasConfirmed() bool { return r.heartbeatAt.Load() != nil }

func (r *Registry) isConfirmed() bool {
	return r.wasConfirmed() && r.options.Now().Sub(*r.heartbeatAt.Load()) < confirmationTimeout
}

func (r *Registry) getLeaderlessDuration() time.Duration {
	return r.options.Now().Sub(*cmp.Or(r.heartbeatAt.Load(), &r.openedAt))
}

// explainSuccessor distinguishes a replacement of this process from a start that it has forgotten, or that only a
// minority admitted. Both outcomes are safe, because a new incarnation rejoins.
func (r *Registry) explainSuccessor(successor *wire.Incarnation) error {
	// A directory that this process has replaced can reach any number by restarts, but keeps its AddressNumber.
	isRestartedPredecessor := successor.AddressNumber <= r.self.AddressNumber && successor.Number > successor.AddressNumber
	if hasMoved(r.self, successor) && !isRestartedPredecessor && r.wasConfirmed() && !r.isConfirmed() {
		return newSupersededError(r.options.Identity.Name, r.self.Id, successor.Address)
	}
	return fmt.Errorf("%w: incarnation number %d at %s", ErrOutdated, successor.Number, successor.Address)
}

// mergeIncarnations adopts those of incarnations that are newer than the known ones.
func (r *Registry) mergeIncarnations(incarnations ...*wire.Incarnation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	known := r.getVector()
	newer := slices.DeleteFunc(slices.Clone(incarnations), func(candidate *wire.Incarnation) bool {
		return !isNewer(candidate, known[candidate.NodeId])
	})
	if len(newer) == 0 {
		return
	}
	r.vector.Store(new(newVector(append(known.listIncarnations(), newer...))))
	r.version.Add(1)
	for _, incarnation := range newer {
		if incarnation.NodeId == r.self.NodeId {
			r.end(r.explainSuccessor(incarnation))
		} else if r.onReplaced != nil {
			r.onReplaced(incarnation.NodeId)
		}
	}
}
