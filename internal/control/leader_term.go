package control

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/rangemove"
	"github.com/corvane/certkv/internal/control/root"
	"github.com/corvane/certkv/internal/control/scheduler"
	"github.com/corvane/certkv/internal/platform/pace"
)

// TermConfig holds the dependencies of a LeaderTerm. All are required.
type TermConfig struct {
	// CanConfirmHistory can delay a confirmation that the storage nodes allow.
	CanConfirmHistory func() bool

	Machine *root.Machine
	Maps    *clustermap.Holder
	Groups  rangemove.Groups
	Runtime pace.Runtime
	Logger  *slog.Logger
	// Propose applies commands in one entry, and returns their refusals.
	Propose func(ctx context.Context, commands ...*root.Command) error
	// WaitForBarrier is a read barrier of the root group.
	WaitForBarrier func(ctx context.Context) error
	// RaiseEpochFloor calls the group's leader until ctx ends.
	RaiseEpochFloor func(ctx context.Context, request *wire.RaiseEpochFloorRequest, attemptTimeout time.Duration) error
	ListMemberships func(ctx context.Context, nodeID uint32) (*wire.ListMembershipsResponse, error)
	DeclareLost     func(ctx context.Context, nodeID uint32, request *wire.DeclareLostRequest) error
}

// LeaderTerm is the root leader's work in one term. It starts no goroutine and reads no clock except through
// TermConfig.Runtime, so a seeded simulation can drive it.
type LeaderTerm struct {
	config TermConfig
	Mover  *rangemove.Mover

	mutex     sync.Mutex // guards scheduler
	scheduler *scheduler.Scheduler
}

// NewLeaderTerm returns a term whose caller runs ExecutePlans, ExecuteFences and Mover.
func NewLeaderTerm(config TermConfig) *LeaderTerm {
	l := &LeaderTerm{config: config, scheduler: scheduler.New(config.Machine.GetState(), config.Runtime.Now())}
	l.Mover = rangemove.New(rangemove.Options{
		Store: l, Groups: config.Groups, Maps: config.Maps, Clock: config.Runtime, Logger: config.Logger,
		AdoptGroups: l.adoptGroups, StartGeneration: l.startGeneration,
		ListGroups:      func() []uint32 { return config.Maps.Get().ListIndexGroups() },
		HasTenant:       func(tenantID uint64) bool { return l.GetState().Tenants.FindByID(tenantID) != nil },
		HasAtomicWrites: func(tenantID uint64) bool { return l.GetState().Tenants.FindByID(tenantID).GetHasAtomicWrites() },
	})
	return l
}

// HandleHeartbeat passes a heartbeat of nodeID to the scheduler.
func (l *LeaderTerm) HandleHeartbeat(nodeID uint32, request *wire.HeartbeatRequest) *wire.HeartbeatResponse {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	response := l.scheduler.HandleHeartbeat(l.GetState(), nodeID, request, l.config.Runtime.Now())
	response.MapEpoch = l.config.Maps.Get().Epoch
	return response
}

// PlanRegistration returns the commands that check a node's history and register it, for one entry.
func (l *LeaderTerm) PlanRegistration(check *root.CheckHistory, record *wire.Node) []*root.Command {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	commands := l.scheduler.PlanRegistration(l.GetState(), record, l.config.Runtime.Now())
	return slices.Insert(commands, 0, &root.Command{Kind: &root.Command_CheckHistory{CheckHistory: check}})
}

// GetState returns the state of the local root replica.
func (l *LeaderTerm) GetState() *root.State { return l.config.Machine.GetState() }

// GetClockMs returns the time for the next root entry.
func (l *LeaderTerm) GetClockMs() int64 { return l.scheduler.GetClockMs(l.config.Runtime.Now()) }

// Propose applies command, and returns its refusal.
func (l *LeaderTerm) Propose(ctx context.Context, command *root.Command) error {
	return l.config.Propose(ctx, command)
}

// ExecutePlans proposes the scheduler's plans until ctx ends.
func (l *LeaderTerm) ExecutePlans(ctx context.Context) {
	for l.config.Runtime.Sleep(ctx, scheduler.TickInterval) {
		l.mutex.Lock()
		commands := l.scheduler.Plan(l.GetState(), l.config.Runtime.Now())
		l.mutex.Unlock()
		commands = slices.DeleteFunc(commands, func(command *root.Command) bool {
			return command.GetConfirmHistory() != nil && !l.config.CanConfirmHistory()
		})
		if len(commands) == 0 {
			continue
		}
		l.logPlan(commands)
		if err := l.config.Propose(ctx, commands...); err != nil {
			l.config.Logger.Debug("plan was not fully applied", "error", err)
		}
	}
}

func (l *LeaderTerm) logPlan(commands []*root.Command) {
	logger, current := l.config.Logger, l.GetState().Map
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

// ExecuteFences publishes the epoch floors that are due until ctx ends.
func (l *LeaderTerm) ExecuteFences(ctx context.Context) {
	isFailing := false
	for l.config.Runtime.Sleep(ctx, fencePollInterval) {
		l.mutex.Lock()
		floor := l.scheduler.GetDueFence(l.GetState(), l.config.Runtime.Now())
		l.mutex.Unlock()
		if floor == 0 {
			continue
		}
		err := l.publishFloor(ctx, floor)
		if err != nil && !isFailing && ctx.Err() == nil {
			l.config.Logger.Warn("fence failed; collection waits for it", "epoch_floor", floor, "error", err)
		}
		isFailing = err != nil
	}
}

func (l *LeaderTerm) publishFloor(ctx context.Context, floor uint64) error {
	current := l.GetState().Map
	groupIDs := current.ListIndexGroups()
	err := pace.CallAll(ctx, l.config.Runtime, broadcastTimeout, groupIDs, func(ctx context.Context, groupID uint32) error {
		request := &wire.RaiseEpochFloorRequest{GroupId: groupID, EpochFloor: floor, RequiredFloor: current.GetRequiredFloor(groupID)}
		// A paused leader must leave time to find its successor.
		if err := l.config.RaiseEpochFloor(ctx, request, broadcastTimeout/3); err != nil {
			return fmt.Errorf("group %d: %w", groupID, err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return l.Propose(ctx, &root.Command{Kind: &root.Command_PublishFloor{PublishFloor: &root.PublishFloor{EpochFloor: floor, GroupIds: groupIDs}}})
}

// startGeneration waits for a confirmed history, because a restored root group must not overtake the newest disks.
func (l *LeaderTerm) startGeneration(ctx context.Context) error {
	if current := l.GetState().Map; current.AwaitsConfirmation() {
		return fmt.Errorf("the storage nodes have not confirmed the history of epoch %d", current.Epoch)
	}
	return l.Propose(ctx, root.NewLossCommand(nil))
}

// LoadMoveState implements rangemove.Store.
func (l *LeaderTerm) LoadMoveState(ctx context.Context) (revision uint64, state []byte, err error) {
	if err := l.config.WaitForBarrier(ctx); err != nil {
		return 0, nil, err
	}
	current := l.GetState()
	l.config.Maps.Publish(current.Map)
	return current.Moves.Revision, current.Moves.State, nil
}

// SaveMoveState implements rangemove.Store.
func (l *LeaderTerm) SaveMoveState(ctx context.Context, expectedRevision uint64, state []byte, routes []*wire.Route) error {
	save := &root.SaveMoveState{ExpectedRevision: expectedRevision, State: state, Routes: routes}
	return l.Propose(ctx, &root.Command{Kind: &root.Command_SaveMoveState{SaveMoveState: save}})
}
