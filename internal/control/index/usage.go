package index

import (
	"errors"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
)

// GetUsage serves wire.GetUsage.
func (s *Service) GetUsage(request *wire.GetUsageRequest, reply func(*wire.GetUsageResponse, error)) {
	g, _, err := s.getLedGroup(request.GroupId)
	if err == nil && len(request.TenantIds) == 0 {
		err = rpc.Errorf(rpc.CodeInvalid, "tenant_ids is empty")
	}
	if err != nil {
		reply(nil, err)
		return
	}
	if len(request.TenantIds) == 1 { // The root group's periodic request names all tenants with a quota.
		g.maintainer.priority.addTenant(request.TenantIds[0])
	}
	measure := func(canScan bool) func(*state.Snapshot) (*wire.GetUsageResponse, error) {
		return func(read *state.Snapshot) (*wire.GetUsageResponse, error) {
			response, err := g.machine.MeasureUsage(read, request.TenantIds, canScan)
			if err == nil {
				g.historyQuotas.markReadUsages(response.HistoryUsages)
				_, err = g.checkLeadership()
			}
			return response, err
		}
	}
	serveAfterBarrier(g, s.listWorkers, measure(false), func(response *wire.GetUsageResponse, err error) {
		if errors.Is(err, state.ErrScanRequired) {
			serveSnapshot(g, s.scanWorkers, measure(true), reply)
		} else {
			reply(response, err)
		}
	})
}
