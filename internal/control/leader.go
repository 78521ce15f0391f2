package control

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	adminapi "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/broadcast"
	"github.com/corvane/certkv/internal/control/rangemove"
	"github.com/corvane/certkv/internal/control/root"
	"github.com/corvane/certkv/internal/control/scheduler"
	"github.com/corvane/certkv/internal/pace"
	"github.com/corvane/certkv/internal/wire"
)

const (
	fencePollInterval = 100 * time.Millisecond
	broadcastTimeout  = 3 * time.Second
)

// leader executes the scheduler's plans for one term of the root group. It implements admin.Leader
// and rangemove.Store.
type leader struct {
	node     *controlNode
	replica  *rootReplica
	term     uint64
	ended    <-chan struct{}
	proposer *proposer
	mover    *rangemove.Mover

	mutex     sync.Mutex // guards scheduler
	scheduler *scheduler.Scheduler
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
	l := &leader{node: n, replica: replica, term: term, ended: ctx.Done(), scheduler: scheduler.New(replica.machine.GetState(), time.Now())}
	l.proposer = &proposer{replica.Replica, l.GetClockMs, make(chan *proposal, maxQueuedProposals), ctx.Done(), rand.Uint64()}
	l.mover = rangemove.New(rangemove.Options{
		Store: l, Groups: rangemove.NewRemoteGroups(n.Router), Maps: n.Maps, Logger: n.Logger, AdoptGroups: l.adoptGroups,
		StartGeneration: l.startGeneration,
		ListGroups:      func() []uint32 { return n.Maps.Get().ListIndexGroups() },
		HasTenant:       func(tenantID uint64) bool { return l.GetState().Tenants.FindByID(tenantID) != nil },
	})
	var tasks sync.WaitGroup
	for _, task := range []func(context.Context){l.proposer.run, l.executePlans, l.executeFences, l.enforceQuotas, l.purgeTenants, l.mover.Run} {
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

func (l *leader) executePlans(ctx context.Context) {
	for pace.Sleep(ctx, scheduler.TickInterval) {
		commands := callScheduler(l, (*scheduler.Scheduler).Plan)
		if len(commands) == 0 {
			continue
		}
		l.logPlan(commands)
		if err := l.proposer.propose(ctx, 0, commands...); err != nil {
			l.node.Logger.Debug("plan was not fully applied", "error", err)
		}
	}
}

func (l *leader) logPlan(commands []*root.Command) {
	logger, current := l.node.Logger, l.GetState().Map
	for _, command := range commands {
		switch kind := command.Kind.(type) {
		case *root.Command_SetNodeState:
			logger.Info("changing a node's state", "name", current.Nodes[kind.SetNodeState.NodeId].GetName(), "state", kind.SetNodeState.State)
		case *root.Command_PlaceFirst:
			logger.Info("making the first placement", "placement_group_count", len(kind.PlaceFirst.Assignments))
		case *root.Command_SetMembers:
			logger.Info("changing members", "placement_group_count", len(kind.SetMembers.Assignments))
		case *root.Command_SetVoters:
			logger.Info("changing voters", "group_id", kind.SetVoters.GroupId, "node_ids", kind.SetVoters.NodeIds)
		}
	}
}

func (l *leader) executeFences(ctx context.Context) {
	isFailing := false
	for pace.Sleep(ctx, fencePollInterval) {
		floor := callScheduler(l, (*scheduler.Scheduler).GetDueFence)
		if floor == 0 {
			continue
		}
		err := l.publishFloor(ctx, floor)
		if err != nil && !isFailing && ctx.Err() == nil {
			l.node.Logger.Warn("fence failed; collection waits for it", "epoch_floor", floor, "error", err)
		}
		isFailing = err != nil
	}
}

func (l *leader) publishFloor(ctx context.Context, floor uint64) error {
	current := l.GetState().Map
	groupIDs := current.ListIndexGroups()
	_, err := broadcast.Call(ctx, l.node.Router, groupIDs, wire.RaiseEpochFloor, broadcastTimeout, func(groupID uint32) *wire.RaiseEpochFloorRequest {
		return &wire.RaiseEpochFloorRequest{GroupId: groupID, EpochFloor: floor, RequiredFloor: current.GetRequiredFloor(groupID)}
	})
	if err != nil {
		return err
	}
	return l.Propose(ctx, &root.Command{Kind: &root.Command_PublishFloor{PublishFloor: &root.PublishFloor{EpochFloor: floor, GroupIds: groupIDs}}})
}

func (l *leader) GetState() *root.State { return l.replica.machine.GetState() }

func (l *leader) GetClockMs() int64 { return l.scheduler.GetClockMs(time.Now()) }

func (l *leader) GetMembership() (nodeID uint32, voters []uint64) {
	return l.node.Identity.NodeID, l.replica.Status().Membership.Voters
}

func (l *leader) Propose(ctx context.Context, command *root.Command) error {
	return l.proposer.propose(ctx, 0, command)
}

func (l *leader) BuildStatus() *adminapi.Status {
	return callScheduler(l, (*scheduler.Scheduler).BuildStatus)
}

func (l *leader) ListLosses(maxBytes int) scheduler.Losses {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.scheduler.ListLosses(maxBytes)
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

func (l *leader) MoveRange(ctx context.Context, span *wire.Span, groupID uint32, isLossAccepted bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-l.ended:
			cancel()
		case <-ctx.Done():
		}
	}()
	move := l.mover.Move
	if isLossAccepted {
		move = l.mover.AdoptSpan
	}
	err := move(ctx, span, groupID)
	if errors.Is(err, rangemove.ErrInvalidMove) {
		return root.Refuse(root.ReasonInvalid, "%v", err)
	}
	if err != nil {
		// An earlier step may have taken effect, whatever the last one returned.
		return errors.New(err.Error())
	}
	return nil
}

// startGeneration leaves a contradicted history to the operator, whose decision the command would replace.
func (l *leader) startGeneration(ctx context.Context) error {
	if err := l.GetState().Map.CheckHistory(); err != nil {
		return err
	}
	return l.Propose(ctx, root.NewLossCommand(nil))
}

func (l *leader) LoadMoveState(ctx context.Context) (revision uint64, state []byte, err error) {
	if _, err := l.node.waitForRootBarrier(ctx); err != nil {
		return 0, nil, err
	}
	current := l.GetState()
	l.node.Maps.Publish(current.Map)
	return current.Moves.Revision, current.Moves.State, nil
}

func (l *leader) SaveMoveState(ctx context.Context, expectedRevision uint64, state []byte, routes []*wire.Route) error {
	save := &root.SaveMoveState{ExpectedRevision: expectedRevision, State: state, Routes: routes}
	return l.Propose(ctx, &root.Command{Kind: &root.Command_SaveMoveState{SaveMoveState: save}})
}
