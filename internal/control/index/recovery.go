package index

import (
	"github.com/corvane/certkv/internal/cluster/wire"
)

// RepairGroup serves wire.RepairGroup.
func (s *Service) RepairGroup(request *wire.RepairGroupRequest, reply func(*wire.RepairGroupResponse, error)) {
	g, _, err := s.getLedGroupUnchecked(request.GroupId)
	if err == nil {
		err = g.checkFloor(g.getRequiredFloor()) // request.EpochFloor would erase the evidence of a rollback.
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
