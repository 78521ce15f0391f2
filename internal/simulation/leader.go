package simulation

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/index"
	"github.com/corvane/certkv/internal/control/rangemove"
	"github.com/corvane/certkv/internal/control/root"
)

const (
	leaderPollInterval = 100 * time.Millisecond
	moveCallTimeout    = 500 * time.Millisecond
)

var (
	registerMethod  = newBlockingMethod(serveRegister)
	heartbeatMethod = newBlockingMethod(serveHeartbeat)
)

// rootLeader connects a control.LeaderTerm to the simulation. It implements rangemove.Groups.
type rootLeader struct {
	*controlProcess
	*control.LeaderTerm
	replica  *consensus.Replica
	term     uint64
	cancel   context.CancelFunc
	branchID uint64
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
	l := &rootLeader{controlProcess: c, replica: c.host.Replica(clustermap.RootGroupID), term: status.Term, cancel: cancel, branchID: c.random.Uint64()}
	l.LeaderTerm = control.NewLeaderTerm(control.TermConfig{
		Machine: c.rootMachine, Maps: c.maps, Groups: l, Runtime: c.process, Logger: c.logger,
		Propose:           func(_ context.Context, commands ...*root.Command) error { return l.proposeCommands(commands...) },
		CanConfirmHistory: c.core.Verifier.CanConfirmHistory,
		WaitForBarrier:    func(context.Context) error { return c.waitForRootBarrier() },
		RaiseEpochFloor: func(ctx context.Context, request *wire.RaiseEpochFloorRequest, attemptTimeout time.Duration) error {
			_, err := raiseEpochFloorMethod.callLeader(ctx, c.process, request.GroupId, request, attemptTimeout)
			return err
		},
		ListMemberships: func(_ context.Context, nodeID uint32) (*wire.ListMembershipsResponse, error) {
			return membershipsMethod.call(c.process, nodeID, &wire.Empty{}, rootCallTimeout)
		},
		DeclareLost: func(_ context.Context, nodeID uint32, request *wire.DeclareLostRequest) error {
			_, err := newBlockingMethod(serveDeclareLost).call(c.process, nodeID, request, rootCallTimeout)
			return err
		},
	})
	c.leader = l
	for _, task := range []func(context.Context){l.ExecutePlans, l.ExecuteFences, l.moveRanges} {
		c.startCoroutine(func() { task(ctx) })
	}
}

// proposeCommands applies commands in one entry, and returns their refusals.
func (l *rootLeader) proposeCommands(commands ...*root.Command) (err error) {
	if l.getRootLeader() != l {
		return l.newNotLeaderError()
	}
	entry := &root.Entry{ClockMs: l.GetClockMs(), Commands: commands, BranchId: l.branchID, FeatureLevel: l.GetState().Map.GetEntryFeatureLevel()}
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

func decodeMoveRecord(state *root.State) *wire.MoveRecord {
	record := &wire.MoveRecord{}
	requireNoError(record.UnmarshalVT(state.Moves.State))
	return record
}

// moveRanges moves random spans to random groups, in place of the mover's policy.
func (l *rootLeader) moveRanges(ctx context.Context) {
	for needsResume := true; l.Sleep(ctx, leaderPollInterval); {
		switch {
		case needsResume || decodeMoveRecord(l.GetState()).IsRepairPending():
			needsResume = l.Mover.ResumeMove(ctx) != nil
		case l.history.isClosed && l.drawChance(0.1):
			needsResume = l.Mover.RepairSuspendedGroups(ctx) != nil
		case l.history.isLoadEnabled && l.drawChance(l.faults.moveRate):
			needsResume = l.Mover.MoveSpans(ctx, l.drawGoals()...) != nil
		}
	}
}

// drawGoals cuts a random span in two if there are enough groups for concurrent moves.
func (l *rootLeader) drawGoals() (goals []rangemove.Goal) {
	groupIDs, first := l.maps.Get().ListIndexGroups(), l.random.IntN(len(l.history.keys))
	for keys := l.history.keys[first:]; len(keys) > 0 && len(goals) < max(len(groupIDs)/2, 1); {
		last := l.random.IntN(len(keys))
		span := &wire.Span{Start: keys[0], End: append(slices.Clone(keys[last]), 0)}
		goals, keys = append(goals, rangemove.Goal{Span: span, GroupID: pickElement(l.world, groupIDs)}), keys[last+1:]
	}
	return goals
}

func (l *rootLeader) StepMove(ctx context.Context, request *wire.StepMoveRequest) (*wire.StepMoveResponse, error) {
	l.triggerFault()
	if request.Phase == wire.MovePhase_MOVE_PHASE_FROZEN && len(decodeMoveRecord(l.GetState()).ConcurrentMoves) > 0 {
		l.recordEvent("concurrent move frozen")
	}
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

func (l *rootLeader) FindStrayHeads(ctx context.Context, request *wire.FindStrayHeadsRequest) (*wire.StrayHeads, error) {
	return newIndexMethod((*index.Service).FindStrayHeads).callLeader(ctx, l.process, request.GroupId, request, moveCallTimeout)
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
		MaxFeatureLevel: server.getMaxFeatureLevel(caller),
	}
	check := &root.CheckHistory{NodeId: caller.id, NodeName: caller.name, Point: request.HistoryPoint, HasBodies: request.HasBodies}
	if err := l.proposeCommands(l.PlanRegistration(check, record)...); err != nil {
		return nil, err
	}
	registered := l.GetState().Map.Nodes[caller.id]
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
	return l.HandleHeartbeat(caller.id, request), nil
}

func serveDeclareLost(server *process, _ *node, request *wire.DeclareLostRequest) (*wire.Empty, error) {
	replica := server.control.host.Replica(request.GroupId)
	if replica == nil {
		return nil, rpc.NewNotLeaderError(request.GroupId, 0)
	}
	return &wire.Empty{}, replica.DeclareLost(request.NodeIds)
}
