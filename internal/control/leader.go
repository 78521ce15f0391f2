package control

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	adminapi "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/ratelimit"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/admin"
	"github.com/corvane/certkv/internal/control/rangemove"
	"github.com/corvane/certkv/internal/control/root"
	"github.com/corvane/certkv/internal/control/scheduler"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	maxMoveAttemptCount = 4
	moveRetryDelay      = time.Second
	fencePollInterval   = 100 * time.Millisecond
	broadcastTimeout    = 3 * time.Second
)

// leader connects a LeaderTerm to the node. With witnessedLeader, it implements admin.Leader.
type leader struct {
	*LeaderTerm
	node     *controlNode
	replica  *rootReplica
	term     uint64
	ended    <-chan struct{}
	proposer *proposer

	startedAt  time.Time
	rateLimits ratelimit.Ledger
}

// leadWhenElected runs a leader for each term in which the local replica leads the root group.
func (n *controlNode) leadWhenElected(ctx context.Context) {
	for ctx.Err() == nil {
		n.publishTenants()
		if replica := n.root.Load(); replica != nil {
			if status := replica.Status(); status.IsServingLeader {
				n.leadTerm(ctx, replica, status.Term)
				continue
			}
		}
		select {
		case <-n.rootChanged:
		case <-ctx.Done():
		}
	}
}

func (n *controlNode) leadTerm(ctx context.Context, replica *rootReplica, term uint64) {
	ctx, cancel := context.WithCancel(ctx)
	l := &leader{node: n, replica: replica, term: term, ended: ctx.Done(), startedAt: time.Now()}
	l.LeaderTerm = NewLeaderTerm(l.buildTermConfig())
	l.proposer = &proposer{replica.Replica, l.GetClockMs, l.GetState, make(chan *proposal, maxQueuedProposals), ctx.Done(), rand.Uint64()}
	var tasks sync.WaitGroup
	tasks.Go(func() { l.proposer.run(ctx) })
	// The term's branch starts with its first entry. Until then, a restored state appears to be confirmed.
	for l.proposer.propose(ctx, 0) != nil && l.isCurrent() && ctx.Err() == nil {
		pace.Sleep(ctx, fencePollInterval)
	}
	for _, task := range []func(context.Context){l.ExecutePlans, l.ExecuteFences, l.enforceQuotas, l.meterStorage, l.maintainHistories, l.purgeTenants, l.repeatLostDeletions, l.Mover.Run} {
		tasks.Go(func() { task(ctx) })
	}
	n.Logger.Info("leading the root group", "term", term, "epoch", l.GetState().Map.Epoch)
	n.leader.Store(l)
	for l.isCurrent() && ctx.Err() == nil {
		select {
		case <-n.rootChanged:
		case <-ctx.Done():
		}
	}
	n.leader.Store(nil)
	cancel()
	tasks.Wait()
}

func (l *leader) buildTermConfig() TermConfig {
	n := l.node
	return TermConfig{
		Machine: l.replica.machine, Maps: n.Maps, Groups: rangemove.NewRemoteGroups(n.Router), Runtime: pace.SystemRuntime{}, Logger: n.Logger,
		Propose: func(ctx context.Context, commands ...*root.Command) error {
			return l.proposer.propose(ctx, 0, commands...)
		},
		WaitForBarrier: func(ctx context.Context) error {
			_, err := n.waitForRootBarrier(ctx)
			return err
		},
		RaiseEpochFloor: func(ctx context.Context, request *wire.RaiseEpochFloorRequest, attemptTimeout time.Duration) error {
			_, err := routing.CallLeader(ctx, n.Router, request.GroupId, wire.RaiseEpochFloor, request, attemptTimeout)
			return err
		},
		CanConfirmHistory: n.Verifier.CanConfirmHistory,
		ListMemberships: func(ctx context.Context, nodeID uint32) (*wire.ListMembershipsResponse, error) {
			return wire.ListMemberships.Call(ctx, n.Client, l.GetState().Map.GetTarget(nodeID), &wire.Empty{})
		},
		DeclareLost: func(ctx context.Context, nodeID uint32, request *wire.DeclareLostRequest) error {
			_, err := wire.DeclareLost.Call(ctx, n.Client, l.GetState().Map.GetTarget(nodeID), request)
			return err
		},
	}
}

func (l *leader) isCurrent() bool {
	status := l.replica.Status()
	return status.IsServingLeader && status.Term == l.term && l.node.root.Load() == l.replica
}

// callScheduler calls a method of the scheduler with the current state and time.
func callScheduler[T any](l *leader, method func(*scheduler.Scheduler, *root.State, time.Time) T) T {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return method(l.scheduler, l.GetState(), time.Now())
}

func (l *leader) GetMembership() (nodeID uint32, voters []uint64) {
	return l.node.Identity.NodeID, l.replica.Status().Membership.Voters
}

func (l *leader) GetTermAge() time.Duration { return time.Since(l.startedAt) }

func (l *leader) BuildStatus() *adminapi.Status {
	return callScheduler(l, (*scheduler.Scheduler).BuildStatus)
}

func (l *leader) ListLosses(maxBytes int) scheduler.Losses {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.scheduler.ListLosses(maxBytes)
}

func (l *leader) ListGatewayStats() []*wire.GatewayStats {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.scheduler.ListGatewayStats()
}

func (l *leader) GetCollectedFloor() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.scheduler.GetCollectedFloor()
}

func (l *leader) CheckRemoval(nodeID uint32) scheduler.RemovalCheck {
	return callScheduler(l, func(s *scheduler.Scheduler, state *root.State, now time.Time) scheduler.RemovalCheck {
		return s.CheckRemoval(state, nodeID, now)
	})
}

func (l *leader) Reconcile(ctx context.Context) (uint64, error) {
	// The pass starts even if the caller disconnects during the proposal.
	if err := l.Propose(context.WithoutCancel(ctx), &root.Command{Kind: &root.Command_AdvanceEpoch{AdvanceEpoch: &wire.Empty{}}}); err != nil {
		return 0, err
	}
	l.node.scrubAllGroups()
	floor := l.GetState().Header.FenceEpoch
	requestAndCheck := func(s *scheduler.Scheduler, _ *root.State, _ time.Time) bool {
		s.RequestPass(floor)
		return s.IsPassComplete(floor)
	}
	for !callScheduler(l, requestAndCheck) {
		select {
		case <-time.After(fencePollInterval):
		case <-l.ended:
			return 0, errLeadershipEnded
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
	return floor, nil
}

func (l *leader) MoveRange(ctx context.Context, span *wire.Span, groupID uint32, isLossAccepted bool, isSuperseded func() bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-l.ended:
			cancel()
		case <-ctx.Done():
		}
	}()
	move := l.Mover.Move
	if isLossAccepted {
		move = l.Mover.AdoptSpan
	}
	err := move(ctx, span, groupID)
	// A failover in either group cancels a move. One that keeps failing, as on a damaged replica, must end its request.
	for attemptCount := 1; err != nil && !isLossAccepted && !errors.Is(err, rangemove.ErrInvalidMove) && pace.Sleep(ctx, moveRetryDelay); attemptCount++ {
		if attemptCount == maxMoveAttemptCount {
			return fmt.Errorf("%w %d times: %s", admin.ErrMoveFailed, attemptCount, err.Error())
		}
		if isSuperseded() {
			return fmt.Errorf("%w, and a restart could undo a later move of its keys: %s", admin.ErrMoveFailed, err.Error())
		}
		err = move(ctx, span, groupID)
	}
	if errors.Is(err, rangemove.ErrInvalidMove) {
		return root.Refuse(root.ReasonInvalid, "%v", err)
	}
	if err != nil {
		// An earlier step may have taken effect, whatever the last one returned.
		return errors.New(err.Error())
	}
	return nil
}
