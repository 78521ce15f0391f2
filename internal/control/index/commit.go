package index

import (
	"time"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
)

const (
	// An entry ends with the request that reaches entryTargetBytes, so it stays below consensus.MaxEntryBytes.
	entryTargetBytes     = 64 << 10
	maxRequestBytes      = 6 << 20
	maxRequestWriteCount = 8192

	// These bound the requests that are queued or proposed.
	maxPendingBytes = 32 << 20
	requestOverhead = 256
)

// Commit serves wire.Commit.
func (s *Service) Commit(request *wire.CommitRequest, reply func(*wire.CommitResponse, error)) {
	s.RecordWitnessedCommit(request.GroupId, request.Witnessed)
	if request.GatewayClock != nil {
		s.gatewayClocks.recordSample(request.GatewayClock, s.options.Runtime.Now())
	}
	g, _, err := s.getVerifiedGroup(request.GroupId)
	if err != nil {
		reply(nil, err)
		return
	}
	s.values.addOffers(request.OfferedValues)
	request.OfferedValues = nil // They are no part of the log entry.
	pending, err := newPendingCommit(request)
	if err != nil {
		reply(nil, err)
		return
	}
	pending.done = func(outcomes []state.Outcome, err error) {
		if err != nil {
			reply(nil, err)
			return
		}
		reply(g.buildCommitResponse(outcomes), nil)
	}
	if g.committer.refuseExcessWrites(pending); len(pending.writes) == 0 {
		pending.done(nil, nil)
		return
	}
	g.committer.enqueue(pending)
}

func (g *group) buildCommitResponse(outcomes []state.Outcome) *wire.CommitResponse {
	response := &wire.CommitResponse{Results: make([]*wire.WriteResult, len(outcomes)), MapEpoch: g.service.options.Maps.Get().Epoch}
	clock, err := g.readClock()
	if err != nil {
		clock.NowMs = g.machine.GetSummary().TimeMs
	}
	response.TimeMs, response.ElapsedMs = clock.NowMs, g.getReportedElapsedMs(clock)
	if clock.IsDisputed() && g.hasPendingDowntime() {
		response.LatestTimeMs = clock.LatestMs
	}
	if len(outcomes) > 0 {
		response.Position = g.getAppliedPosition()
	}
	results := make([]wire.WriteResult, len(outcomes))
	for index, executed := range outcomes {
		result := &results[index]
		result.Status, result.Version, result.ExpiresAtMs = executed.Status, executed.Version, executed.ExpiresAtMs
		response.Results[index] = result
		g.service.metrics.writes[executed.Status].Inc()
	}
	return response
}

// pendingCommit is a request for a log entry with writes, which may be none.
type pendingCommit struct {
	writes    []*wire.Write
	byteCount int
	maxEpoch  uint64
	// mapDeadline is set once the request has started to wait for maxEpoch.
	mapDeadline time.Time
	// throttleDeadline is set once the request has met an active moveThrottle.
	throttleDeadline time.Time
	done             func([]state.Outcome, error)
}

func newPendingCommit(request *wire.CommitRequest) (*pendingCommit, error) {
	pending := &pendingCommit{writes: request.Writes, byteCount: requestOverhead + request.SizeVT()}
	if pending.byteCount > maxRequestBytes || len(request.Writes) > maxRequestWriteCount {
		return nil, rpc.Errorf(rpc.CodeInvalid, "request has %d bytes and %d writes; the limits are %d and %d",
			pending.byteCount, len(request.Writes), maxRequestBytes, maxRequestWriteCount)
	}
	for _, write := range request.Writes {
		if err := checkWriteFields(write); err != nil {
			return nil, err
		}
		pending.maxEpoch = max(pending.maxEpoch, write.Epoch)
	}
	return pending, nil
}
