package index

import (
	"cmp"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
)

// checkControlHistory refuses requests while the node may run on restored or newly initialized disks.
func (s *Service) checkControlHistory(groupID uint32) error {
	current := s.options.Maps.Get()
	if err := current.CheckHistory(); err != nil {
		return rpc.Errorf(rpc.CodeUnavailable, "%v", err)
	}
	if len(current.PlacementGroups) == 0 {
		return nil // A cluster can be administered before it has storage nodes.
	}
	return s.checkVerification(groupID)
}

// getTenantGroup is getLedGroup for requests of tenants. A map without a placement may come from a repeated initialization.
func (s *Service) getTenantGroup(groupID uint32) (*group, *consensus.Status, error) {
	g, status, err := s.getLedGroup(groupID)
	return g, status, cmp.Or(err, s.checkVerification(groupID))
}

// getVerifiedGroup is getTenantGroup for a request that relies on the leader's state alone.
func (s *Service) getVerifiedGroup(groupID uint32) (*group, *consensus.Status, error) {
	g, status, err := s.getTenantGroup(groupID)
	if err == nil && g.replica.HasDiverged() {
		err = newDivergenceError(groupID)
	}
	return g, status, err
}

func newDivergenceError(groupID uint32) error {
	return rpc.Errorf(rpc.CodeUnavailable, "the replicas of group %d differ or await their first scrub, and no second voter confirms the leader's", groupID)
}

func (s *Service) checkVerification(groupID uint32) error {
	if s.options.IsHistoryVerified != nil && !s.options.IsHistoryVerified(groupID) {
		return rpc.Errorf(rpc.CodeUnavailable, "the storage nodes have not yet confirmed the history of the control layer")
	}
	return nil
}

// checkOwnership fails between an accepted rollback and its route repair. The group may have lost the release of a span,
// and the repair would discard the writes that it acknowledged there.
func (g *group) checkOwnership() error {
	summary := g.machine.GetSummary()
	floor, moveNumber := summary.EpochFloor, summary.Ownership.GetMove().GetNumber()
	// The first fence of a generation can arrive before its map.
	current := g.service.options.Maps.Get()
	if wire.GetRecoveryGeneration(floor) > wire.GetRecoveryGeneration(current.Epoch) ||
		moveNumber>>wire.RecoveryGenerationNumberShift < current.Groups[g.id].GetRequiredGeneration() {
		return rpc.Errorf(rpc.CodeUnavailable, "group %d waits for a route repair", g.id)
	}
	return nil
}

// GetAppliedUnixMs returns the voters' wall clock at the last entry that the local replica of an index group has applied, or 0.
// It omits an outage while the group awaits its witnesses.
func (s *Service) GetAppliedUnixMs(groupID uint32) int64 {
	g := s.getGroup(groupID)
	if g == nil {
		return 0
	}
	summary := g.machine.GetSummary()
	// Group time follows a long downtime only after a delay.
	return summary.TimeMs + max(summary.AcceptedClock.GetPendingStep().GetSizeMs(), 0)
}
