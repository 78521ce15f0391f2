package index

import (
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
)

// RepairGroup serves wire.RepairGroup.
func (s *Service) RepairGroup(request *wire.RepairGroupRequest, reply func(*wire.RepairGroupResponse, error)) {
	g, _, err := s.getLedGroupUnchecked(request.GroupId)
	if err == nil {
		err = g.checkEvidence(g.getEvidence()) // request.EpochFloor would erase the evidence of a rollback.
	}
	if err != nil {
		reply(nil, err)
		return
	}
	g.propose(&wire.IndexEntry{Repair: request, EpochFloor: request.EpochFloor}, func(result any, err error) {
		response, _ := result.(*wire.RepairGroupResponse)
		g.maintainer.task.Schedule(purgeInterval)
		reply(response, err)
	})
}

// FindStrayHeads serves wire.FindStrayHeads, also while the group waits for a route repair.
func (s *Service) FindStrayHeads(request *wire.FindStrayHeadsRequest, reply func(*wire.StrayHeads, error)) {
	g, _, err := s.getLedGroupUnchecked(request.GroupId)
	if err != nil {
		reply(nil, err)
		return
	}
	serveAfterBarrier(g, s.listWorkers, func(read *state.Snapshot) (*wire.StrayHeads, error) {
		spans, err := read.FindStrayHeads(request.Spans)
		return &wire.StrayHeads{GroupId: g.id, Spans: spans}, err
	}, reply)
}
