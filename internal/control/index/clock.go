package index

import (
	"sync"

	"github.com/corvane/certkv/internal/cluster/clocks"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/cluster/witness"
	"github.com/corvane/certkv/internal/control/index/state"
)

// maxUncommittedMs exceeds what an idle leader leaves uncommitted.
const maxUncommittedMs = 2 * clocks.MaxIdleMs

// groupClock connects a clocks.Leader to its group. The mutex also orders the inputs of the updates.
type groupClock struct {
	group  *group
	mutex  sync.Mutex
	leader *clocks.Leader
}

func newGroupClock(g *group) *groupClock {
	c := &groupClock{group: g}
	c.leader = clocks.NewLeader(g.service.clocks, c)
	return c
}

// ReadVoterClocks implements clocks.Members.
func (c *groupClock) ReadVoterClocks() map[uint32]int64 { return c.group.replica.ReadVoterClocks() }

// ListGateways implements clocks.Members.
func (c *groupClock) ListGateways() (nodeIDs []uint32) {
	for nodeID, node := range c.group.service.options.Maps.Get().Nodes {
		if node.Role == wire.Role_ROLE_GATEWAY && node.State == wire.NodeState_NODE_STATE_UP {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	return nodeIDs
}

// ListWitnesses implements clocks.Members.
func (c *groupClock) ListWitnesses() []uint32 {
	return witness.ListWritable(c.group.service.options.Maps.Get(), c.group.id)
}

// HasAskedWitnesses implements clocks.Members.
func (c *groupClock) HasAskedWitnesses() bool {
	isVerified := c.group.service.options.IsHistoryVerified
	return isVerified == nil || isVerified(c.group.id)
}

// RecordWitnessUptime takes a storage node's answer to wire.ListCommits.
func (s *Service) RecordWitnessUptime(nodeID uint32, answer *wire.WitnessedCommits) {
	s.clocks.RecordWitnessUptime(nodeID, answer.Incarnation, answer.UptimeMs, s.options.ReadLocalClocks().Now)
}

// updateLocked sets ElapsedMs even if it fails.
func (c *groupClock) updateLocked() (clocks.Reading, error) {
	g, options := c.group, &c.group.service.options
	input := clocks.Input{SampledAt: options.ReadLocalClocks().Now, CountsOutages: options.Maps.Get().HasFeatureLevel(release.FeatureLevel3)}
	input.LowerMs, input.UpperMs, input.HasSamples = g.replica.MedianTime()
	status, err := g.checkLeadership()
	committed := g.machine.GetSummary()
	input.CommittedTimeMs, input.CommittedElapsedMs = committed.TimeMs, max(1, committed.GetElapsedMs())
	if err != nil {
		return clocks.Reading{ElapsedMs: input.CommittedElapsedMs}, err
	}
	input.Local, input.Term, input.CommittedClock = options.ReadLocalClocks(), status.Term, committed.AcceptedClock
	if !input.AreReadingsConsistent() { // A stall lasts, and a flipped bit does not.
		input.Local = options.ReadLocalClocks()
	}
	if c.leader.IsDamaged() {
		options.Logger.Error("the state of the group's clock has changed in memory; check this node's memory", "group_id", g.id)
	}
	reading, ok := c.leader.Update(input)
	if !ok {
		return reading, rpc.Errorf(rpc.CodeUnavailable, "leader of group %d has no recent clock samples from a quorum", g.id)
	}
	return reading, nil
}

// readClock sets ElapsedMs even if it fails.
func (g *group) readClock() (clocks.Reading, error) {
	g.clock.mutex.Lock()
	defer g.clock.mutex.Unlock()
	return g.clock.updateLocked()
}

// getReportedElapsedMs returns 0 for a reading that is far beyond the log, as after a pause. The next leader may resume
// at the committed time, and a deadline from that reading would then outlast the results of other attempts.
func (g *group) getReportedElapsedMs(reading clocks.Reading) int64 {
	if current := g.machine.GetSummary(); reading.ElapsedMs-current.GetElapsedMs() > maxUncommittedMs {
		return 0
	}
	return reading.ElapsedMs
}

func (g *group) hasPendingDowntime() bool {
	g.clock.mutex.Lock()
	defer g.clock.mutex.Unlock()
	return g.clock.leader.MayHaveMissedDowntime()
}

// stampEntry sets the times of entry. It sets elapsed_ms even if it fails.
func (g *group) stampEntry(entry *wire.IndexEntry, hasTTL bool) error {
	g.clock.mutex.Lock()
	defer g.clock.mutex.Unlock()
	var lagMs int64
	if hasTTL {
		lagMs = g.replica.GetMedianLagMs()
	}
	reading, err := g.clock.updateLocked()
	if entry.ElapsedMs = reading.ElapsedMs; err == nil {
		g.clock.leader.StampEntry(entry, hasTTL, lagMs)
	}
	if g.service.options.Maps.Get().HasFeatureLevel(release.FeatureLevel3) {
		entry.TimeChecksum = entry.ComputeTimeChecksum()
		if err == nil && !g.clock.leader.VerifyTimes(entry) {
			entry.TimeChecksum = ^entry.TimeChecksum // Apply refuses the entry, as it does after later damage.
		}
	}
	return err
}

// maintainClock accepts a step that has lasted, and commits the time of an idle group.
func (g *group) maintainClock() {
	g.clock.mutex.Lock()
	reading, err := g.clock.updateLocked()
	current := g.machine.GetSummary()
	isDue := reading.ElapsedMs-current.GetElapsedMs() >= clocks.MaxIdleMs
	if err == nil {
		isUnused := len(current.Ownership.Spans) == 0 && current.KeyCount == 0 && state.IsSettled(current.Ownership.Move)
		g.logAcceptedStep(g.clock.leader.ReviewStep(isUnused))
		isDue = isDue || g.clock.leader.HasUnloggedChange()
	}
	g.clock.mutex.Unlock()
	if isDue {
		g.propose(&wire.IndexEntry{}, func(any, error) {})
	}
}

func (g *group) logAcceptedStep(stepMs int64) {
	if stepMs != 0 {
		g.service.options.Logger.Info("accepted a step of the median clock", "group_id", g.id, "step_ms", stepMs)
	}
}

// ConfirmTime serves wire.ConfirmTime.
func (s *Service) ConfirmTime(request *wire.ConfirmTimeRequest, reply func(*wire.Empty, error)) {
	g, _, err := s.getLedGroup(request.GroupId)
	if err == nil {
		err = g.confirmTime(request.TimeMs)
	}
	if err != nil {
		reply(nil, err)
		return
	}
	s.commitCommand(request.GroupId, &wire.IndexEntry{}, reply)
}

func (g *group) confirmTime(timeMs int64) error {
	g.clock.mutex.Lock()
	defer g.clock.mutex.Unlock()
	if _, err := g.clock.updateLocked(); err != nil {
		return err
	}
	stepMs, err := g.clock.leader.ConfirmTime(timeMs)
	if err != nil {
		return rpc.Errorf(rpc.CodeInvalid, "group %d: %v", g.id, err)
	}
	g.logAcceptedStep(stepMs)
	return nil
}

// reportClocks returns nil without clock samples.
func (g *group) reportClocks() *wire.ClockReport {
	g.clock.mutex.Lock()
	defer g.clock.mutex.Unlock()
	if _, err := g.clock.updateLocked(); err != nil {
		return nil
	}
	return g.clock.leader.BuildReport(g.maintainer.hasUndecidedKey.Load())
}

// convertResult returns what the proposer of an entry gets for the result of its proposal.
func (g *group) convertResult(result any, err error) (any, error) {
	if _, isDamaged := result.(state.DamagedTimes); isDamaged {
		g.service.options.Logger.Error("an entry's times changed before its proposal; check this node's memory", "group_id", g.id)
		return nil, rpc.Errorf(rpc.CodeUnavailable, "the entry's times were damaged in the leader of group %d; check that node's memory", g.id)
	}
	return result, classifyError(err)
}
