package index

import (
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
)

// FindPurgedTenants serves wire.FindPurgedTenants, on any replica.
func (s *Service) FindPurgedTenants(request *wire.FindPurgedTenantsRequest, reply func(*wire.FindPurgedTenantsResponse, error)) {
	g := s.getGroup(request.GroupId)
	if g == nil {
		reply(nil, rpc.NewNotLeaderError(request.GroupId, 0))
		return
	}
	serveScan(s, request.GroupId, reply, func(*state.Snapshot) (*wire.FindPurgedTenantsResponse, error) {
		return &wire.FindPurgedTenantsResponse{TenantIds: g.machine.Tenants.SelectDeleted(request.TenantIds)}, s.checkIndependence(request.GroupId)
	})
}
