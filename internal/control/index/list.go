package index

import (
	"errors"
	"slices"

	"github.com/corvane/certkv/internal/control/index/state"
	"github.com/corvane/certkv/internal/control/index/store"
	"github.com/corvane/certkv/internal/rpc"
	"github.com/corvane/certkv/internal/wire"
)

// ListKeys serves wire.ListKeys.
func (s *Service) ListKeys(request *wire.ListKeysRequest, reply func(*wire.ListKeysResponse, error)) {
	if request.Limit == 0 {
		reply(nil, rpc.Errorf(rpc.CodeInvalid, "limit is 0, expected at least 1"))
		return
	}
	g, _, err := s.getVerifiedGroup(request.GroupId)
	var clock state.ClockReading
	if err == nil {
		clock, err = g.readClock()
	}
	if err != nil {
		reply(nil, err)
		return
	}
	read := func(s *state.Snapshot) (*wire.ListKeysResponse, error) {
		if _, err := g.checkLeadership(); err != nil { // The snapshot is already open.
			return nil, err
		}
		return s.ListKeys(request, clock)
	}
	tenantID := store.GetTenantID(slices.Concat(request.Start, make([]byte, wire.TenantIDSize))) // Start may be shorter.
	finish := func(response *wire.ListKeysResponse, err error) {
		if !errors.Is(err, state.ErrKeyIsDue) {
			g.load.recordReads(response.GetKeys())
			reply(response, err)
			return
		}
		g.committer.advanceTime(&clock, func(err error) {
			if err != nil {
				reply(nil, err)
				return
			}
			g.scheduleList(tenantID, read, reply)
		})
	}
	g.replica.ReadBarrier(func(err error) {
		if err != nil {
			reply(nil, classifyError(err))
			return
		}
		g.scheduleList(tenantID, read, finish)
	})
}
