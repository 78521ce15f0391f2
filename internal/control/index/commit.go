package index

import (
	"github.com/corvane/certkv/internal/cluster/clocks"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// GetGroupTime serves wire.GetGroupTime.
func (s *Service) GetGroupTime(request *wire.GetGroupTimeRequest, reply func(*wire.CommitResponse, error)) {
	s.Execute(&wire.ExecuteRequest{GroupId: request.GroupId, Witnessed: request.Witnessed}, reply)
}

// ReportClock serves wire.ReportClock.
func (s *Service) ReportClock(sample *wire.GatewayClock, reply func(*wire.Empty, error)) {
	s.clocks.RecordGatewaySample(sample, s.options.ReadLocalClocks())
	reply(&wire.Empty{}, nil)
}

// Execute serves wire.Execute. The response has one result for each submission.
func (s *Service) Execute(request *wire.ExecuteRequest, reply func(*wire.CommitResponse, error)) {
	s.RecordWitnessedCommit(request.GroupId, request.Witnessed)
	s.clocks.DetectPause(request.GatewayClock, s.options.ReadLocalClocks())
	g, status, err := s.getVerifiedGroup(request.GroupId)
	if err != nil {
		reply(nil, err)
		return
	}
	if !g.acceptsPauseCheck(request.PauseCheck, status.Term) {
		reply(g.refuseUncheckedWrites(len(request.Submissions)), nil)
		return
	}
	s.values.addOffers(request.OfferedValues)
	request.OfferedValues = nil // They are no part of the log entry.
	pending, err := newPendingCommit(request, s.options.Maps.Get())
	if err != nil {
		reply(nil, err)
		return
	}
	pending.done = func(result commitResult, err error) {
		if err != nil {
			reply(nil, err)
			return
		}
		reply(g.buildCommitResponse(result), nil)
	}
	g.committer.refuseExcessWrites(pending)
	if len(pending.commands) == 0 {
		pending.done(commitResult{}, nil)
		return
	}
	g.turns.followCommands(pending)
	g.committer.enqueue(pending)
}

func (g *group) buildCommitResponse(committed commitResult) *wire.CommitResponse {
	outcomes := committed.outcomes
	response := &wire.CommitResponse{Results: make([]*wire.WriteResult, len(outcomes)), MapEpoch: g.service.options.Maps.Get().Epoch}
	clock, err := g.readClock()
	if err != nil {
		clock.NowMs = g.machine.GetSummary().TimeMs
	}
	response.TimeMs, response.ElapsedMs = clock.NowMs, g.getReportedElapsedMs(clock)
	if clock.IsUncertain() && g.hasPendingDowntime() {
		response.LatestTimeMs = clock.LatestMs
	}
	if len(outcomes) == 0 {
		response.PauseCheckRule = g.buildPauseCheckRule()
		if err != nil {
			response.UncertainUntilMs = clocks.UnboundedTimeMs
		} else if clock.IsUncertain() {
			response.UncertainUntilMs = clock.LatestMs
		}
	}
	response.Position = committed.position
	results := make([]wire.WriteResult, len(outcomes))
	for index, executed := range outcomes {
		executed.FillResult(&results[index])
		response.Results[index] = &results[index]
		g.service.metrics.writes[executed.Status].Inc()
		if executed.Status == wire.WriteStatus_WRITE_STATUS_CHECKSUM_MISMATCH {
			g.service.options.Logger.Error("a command changed between its receipt and its proposal; check this node's memory", "group_id", g.id)
		}
	}
	return response
}
