package index

import (
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/cluster/witness"
)

// RaiseEpochFloor serves wire.RaiseEpochFloor.
func (s *Service) RaiseEpochFloor(request *wire.RaiseEpochFloorRequest, reply func(*wire.Empty, error)) {
	if request.EpochFloor == 0 {
		reply(nil, rpc.Errorf(rpc.CodeInvalid, "epoch_floor is 0, expected at least 1"))
		return
	}
	g, _, err := s.getLedGroupUnchecked(request.GroupId)
	if err == nil {
		err = g.checkEvidence(witness.Evidence{Floor: request.RequiredFloor, Positions: g.ledger.ListUnverified()})
	}
	if err != nil {
		reply(nil, err)
		return
	}
	g.propose(&wire.IndexEntry{EpochFloor: request.EpochFloor}, func(_ any, err error) { reply(&wire.Empty{}, err) })
}

// PurgeTenant serves wire.PurgeTenant.
func (s *Service) PurgeTenant(request *wire.PurgeTenantRequest, reply func(*wire.Empty, error)) {
	s.commitCommand(request.GroupId, &wire.IndexEntry{DeletedTenantIds: []uint64{request.TenantId}}, reply)
}

func (s *Service) commitCommand(groupID uint32, entry *wire.IndexEntry, reply func(*wire.Empty, error)) {
	g, _, err := s.getLedGroup(groupID)
	if err != nil {
		reply(nil, err)
		return
	}
	g.propose(entry, func(_ any, err error) { reply(&wire.Empty{}, err) })
}

// GetGroupStats serves wire.GetGroupStats.
func (s *Service) GetGroupStats(request *wire.GetGroupStatsRequest, reply func(*wire.GetGroupStatsResponse, error)) {
	g, status, err := s.getLedGroupUnchecked(request.GroupId)
	if err != nil {
		reply(nil, err)
		return
	}
	total := g.machine.Tenants.GetTotalUsage()
	response := &wire.GetGroupStatsResponse{KeyCount: total.KeyCount, ValueBytes: total.ValueBytes, Voters: status.Membership.ListVoters()}
	summary := g.machine.GetSummary()
	response.IsSuspended, response.UnmigratedKeyCount = summary.Ownership.Recovery.GetIsSuspended(), g.migrator.estimateRemainingKeys(&summary)
	response.ReadsPerSecond, response.WritesPerSecond = g.load.getRates()
	response.Clock = g.reportClocks()
	g.detectRollback(func(isRolledBack bool, err error) {
		response.IsRolledBack = isRolledBack
		reply(response, err)
	})
}
