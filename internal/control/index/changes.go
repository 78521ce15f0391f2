package index

import (
	"cmp"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// ListChanges serves wire.ListChanges. It never waits for a change, so the group keeps no state for watchers.
func (s *Service) ListChanges(request *wire.ListChangesRequest, reply func(*wire.ListChangesResponse, error)) {
	if request.Span == nil {
		reply(nil, rpc.Errorf(rpc.CodeInvalid, "span is missing"))
		return
	}
	s.RecordWitnessedCommit(request.GroupId, request.Witnessed)
	g, status, err := s.getVerifiedGroup(request.GroupId)
	if err != nil {
		reply(nil, err)
		return
	}
	var response *wire.ListChangesResponse
	read := func() (err error) {
		response, err = g.readChanges(request)
		return err
	}
	deadline := s.getCallerDeadline(request.TimeoutMs)
	scheduleRead := func(err error) {
		if err != nil {
			reply(nil, classifyError(err))
			return
		}
		s.scheduleScan(request.Span.Start, deadline, read, func(err error) { reply(response, err) })
	}
	if request.AllowsStale || request.ConfirmedTerm == status.Term {
		scheduleRead(nil)
		return
	}
	g.replica.ReadBarrier(scheduleRead)
}

// readChanges may wait for I/O, to read the term of a compacted entry.
func (g *group) readChanges(request *wire.ListChangesRequest) (*wire.ListChangesResponse, error) {
	clock, err := g.readClock()
	if err != nil {
		return nil, err
	}
	current, err := g.machine.GetReadableSummary()
	if err != nil {
		return nil, err
	}
	response := current.Changes.Read(request)
	if request.After != nil && !response.IsExpired {
		// After a rollback, the index names another entry.
		term, err := g.replica.ReadEntryTerm(request.After.Index)
		if err != nil {
			return nil, err
		}
		if term != request.After.Term {
			response = &wire.ListChangesResponse{Position: &wire.ChangePosition{Index: current.AppliedIndex}, IsExpired: true}
		}
	}
	response.OwnedSpans, response.ElapsedMs = current.GetOwnedSpans().Clip(request.Span), g.getReportedElapsedMs(clock)
	response.Position.Term, err = g.replica.ReadEntryTerm(response.Position.Index)
	_, leadershipErr := g.checkLeadership()
	return response, cmp.Or(leadershipErr, err)
}
