package simulation

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/clustermap"
	"github.com/corvane/certkv/internal/consensus"
	"github.com/corvane/certkv/internal/control/index"
	"github.com/corvane/certkv/internal/control/rangemove"
	"github.com/corvane/certkv/internal/control/root"
	"github.com/corvane/certkv/internal/control/scheduler"
	"github.com/corvane/certkv/internal/rpc"
	"github.com/corvane/certkv/internal/wire"
)

const (
	leaderPollInterval = 100 * time.Millisecond
	fenceTimeout       = 3 * time.Second
	moveCallTimeout    = 500 * time.Millisecond
)

var (
	registerMethod  = newBlockingMethod(serveRegister)
	heartbeatMethod = newBlockingMethod(serveHeartbeat)
)

// rootLeader runs the scheduler and the range mover for one term. It implements rangemove.Store and
// rangemove.Groups.
type rootLeader struct {
	*controlProcess
	replica   *consensus.Replica
	machine   *root.Machine
	term      uint64
	scheduler *scheduler.Scheduler
	cancel    context.CancelFunc
	branchID  uint64
}

// getRootLeader returns nil unless the node leads the root group.
func (c *controlProcess) getRootLeader() *rootLeader {
	if status, l := c.getRootStatus(), c.leader; l != nil && status.IsServingLeader && status.Term == l.term {
		return l
	}
	return nil
}

func (c *controlProcess) followLeadership() {
	if c.getRootLeader() != nil {
		return
	}
	if c.leader != nil {
		c.leader.cancel()
	}
	status := c.getRootStatus()
	if !status.IsServingLeader {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	l := &rootLeader{c, c.host.Replica(clustermap.RootGroupID), c.rootMachine, status.Term, scheduler.New(c.rootMachine.GetState(), c.Now()), cancel, c.random.Uint64()}
	c.leader = l
	for _, task := range []func(context.Context){l.executePlans, l.executeFences, l.moveRanges} {
		c.startCoroutine(func() { task(ctx) })
	}
}

// proposeCommands applies commands in one entry, and returns their refusals.
func (l *rootLeader) proposeCommands(commands ...*root.Command) (err error) {
	entry := &root.Entry{ClockMs: l.scheduler.GetClockMs(l.Now()), Commands: commands, BranchId: l.branchID}
	data, err := entry.MarshalVT()
	requireNoError(err)
	l.observeRootEntry(entry, data)
	if slices.ContainsFunc(commands, isReconfiguration) {
		l.triggerFault()
	}
	l.waitForCallback(noTimeout, func(wake func()) {
		l.replica.Propose(data, func(result any, failure error) {
			refusals, _ := result.([]error)
			err = errors.Join(failure, errors.Join(refusals...))
			wake()
		})
	})
	return err
}

func isReconfiguration(command *root.Command) bool {
	switch command.Kind.(type) {
	case *root.Command_SetMembers, *root.Command_SetVoters, *root.Command_AddGroup, *root.Command_SettleGroup, *root.Command_SaveMoveState:
		return true
	}
	return false
}

func (l *rootLeader) executePlans(ctx context.Context) {
	for l.Sleep(ctx, scheduler.TickInterval) {
		if commands := l.scheduler.Plan(l.machine.GetState(), l.Now()); len(commands) > 0 {
			_ = l.proposeCommands(commands...) // The scheduler plans a failed command again.
		}
	}
}

func (l *rootLeader) executeFences(ctx context.Context) {
	for l.Sleep(ctx, leaderPollInterval) {
		floor := l.scheduler.GetDueFence(l.machine.GetState(), l.Now())
		if floor == 0 {
			continue
		}
		groupIDs := l.machine.GetState().Map.ListIndexGroups()
		failures := make([]error, len(groupIDs))
		l.RunAll(len(groupIDs), len(groupIDs), func(index int) {
			request := &wire.RaiseEpochFloorRequest{GroupId: groupIDs[index], EpochFloor: floor}
			request.RequiredFloor = l.machine.GetState().Map.GetRequiredFloor(request.GroupId)
			_, failures[index] = raiseEpochFloorMethod.callLeaderWithin(l.process, request.GroupId, request, fenceTimeout)
		})
		if errors.Join(failures...) == nil && ctx.Err() == nil {
			// The fence stays due if this fails.
			_ = l.proposeCommands(&root.Command{Kind: &root.Command_PublishFloor{PublishFloor: &root.PublishFloor{EpochFloor: floor, GroupIds: groupIDs}}})
		}
	}
}

// moveRanges moves random spans to random groups, in place of the mover's policy.
func (l *rootLeader) moveRanges(ctx context.Context) {
	listGroups := func() []uint32 { return l.maps.Get().ListIndexGroups() }
	mover := rangemove.New(rangemove.Options{Store: l, Groups: l, Maps: l.maps, ListGroups: listGroups, Clock: l.process, Logger: l.logger})
	for needsResume := true; l.Sleep(ctx, leaderPollInterval); {
		if needsResume {
			needsResume = mover.ResumeMove(ctx) != nil
		} else if l.history.isLoadEnabled && l.drawChance(l.faults.moveRate) {
			keys := l.history.keys
			first := l.random.IntN(len(keys))
			span := &wire.Span{Start: keys[first], End: append(slices.Clone(pickElement(l.world, keys[first:])), 0)}
			needsResume = mover.MoveSpan(ctx, span, pickElement(l.world, listGroups())) != nil
		}
	}
}

func (l *rootLeader) LoadMoveState(context.Context) (revision uint64, state []byte, err error) {
	if err := l.waitForRootBarrier(); err != nil {
		return 0, nil, err
	}
	moves := l.machine.GetState().Moves
	return moves.Revision, moves.State, nil
}

func (l *rootLeader) SaveMoveState(_ context.Context, expectedRevision uint64, state []byte, routes []*wire.Route) error {
	save := &root.SaveMoveState{ExpectedRevision: expectedRevision, State: state, Routes: routes}
	return l.proposeCommands(&root.Command{Kind: &root.Command_SaveMoveState{SaveMoveState: save}})
}

func (l *rootLeader) StepMove(ctx context.Context, request *wire.StepMoveRequest) (*wire.StepMoveResponse, error) {
	l.triggerFault()
	return stepMoveMethod.callLeader(ctx, l.process, request.GroupId, request, moveCallTimeout)
}

func (l *rootLeader) ExportMove(ctx context.Context, request *wire.ExportMoveRequest) (*wire.MoveChunk, error) {
	return exportMoveMethod.callLeader(ctx, l.process, request.GroupId, request, moveCallTimeout)
}

func (l *rootLeader) VerifyExport(ctx context.Context, request *wire.VerifyExportRequest) error {
	for {
		for _, nodeID := range l.maps.Get().OrderReplicaNodes(request.GroupId, l.random.Uint32(), request.Chunk.ExporterNodeId) {
			_, err := verifyExportMethod.call(l.process, nodeID, request, limitTimeout(ctx, l.Now(), moveCallTimeout))
			if err == nil || rpc.Classify(err).Code == rpc.CodeInvalid {
				return err
			}
		}
		if !l.Sleep(ctx, leaderPollInterval) {
			return context.DeadlineExceeded
		}
	}
}

func (l *rootLeader) SuggestSpan(ctx context.Context, request *wire.SuggestSpanRequest) (*wire.SuggestSpanResponse, error) {
	return suggestSpanMethod.callLeader(ctx, l.process, request.GroupId, request, moveCallTimeout)
}

func (l *rootLeader) RepairGroup(ctx context.Context, request *wire.RepairGroupRequest) (*wire.RepairGroupResponse, error) {
	return newIndexMethod((*index.Service).RepairGroup).callLeader(ctx, l.process, request.GroupId, request, moveCallTimeout)
}

func (l *rootLeader) GetGroupStats(ctx context.Context, request *wire.GetGroupStatsRequest) (*wire.GetGroupStatsResponse, error) {
	return getGroupStatsMethod.callLeader(ctx, l.process, request.GroupId, request, moveCallTimeout)
}

func (c *controlProcess) newNotLeaderError() error {
	return rpc.NewNotLeaderError(clustermap.RootGroupID, c.getRootStatus().LeaderNode)
}

func serveRegister(server *process, caller *node, request *wire.RegisterRequest) (*wire.RegisterResponse, error) {
	l := server.control.getRootLeader()
	if l == nil {
		return nil, server.control.newNotLeaderError()
	}
	record := &wire.Node{
		Id: caller.id, Name: caller.name, Role: caller.role, Domain: caller.domain,
		Address: request.Address, Incarnation: request.Incarnation, CapacityBytes: request.CapacityBytes,
	}
	if err := l.proposeCommands(&root.Command{Kind: &root.Command_RegisterNode{RegisterNode: record}}); err != nil {
		return nil, err
	}
	registered := l.machine.GetState().Map.Nodes[caller.id]
	if registered.GetIncarnation() != request.Incarnation {
		return nil, rpc.Errorf(rpc.CodeUnknown, "node %s has since registered incarnation %x", caller.name, registered.GetIncarnation())
	}
	return &wire.RegisterResponse{RegisteredEpoch: registered.RegisteredEpoch}, nil
}

func serveHeartbeat(server *process, caller *node, request *wire.HeartbeatRequest) (*wire.HeartbeatResponse, error) {
	l := server.control.getRootLeader()
	if l == nil {
		return nil, server.control.newNotLeaderError()
	}
	return l.scheduler.HandleHeartbeat(l.machine.GetState(), caller.id, request, l.Now()), nil
}
