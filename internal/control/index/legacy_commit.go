package index

import (
	"github.com/corvane/certkv/internal/cluster/wire"
)

// Commit serves wire.Commit, which gateways call below feature level 3.
func (s *Service) Commit(request *wire.CommitRequest, reply func(*wire.CommitResponse, error)) {
	if request.GatewayClock != nil {
		s.ReportClock(request.GatewayClock, func(*wire.Empty, error) {})
	}
	s.Execute(request.ConvertToExecuteRequest(), func(response *wire.CommitResponse, err error) {
		for _, result := range response.GetResults() {
			result.Status = convertToLegacyStatus(result.Status)
		}
		if err == nil {
			response.PauseCheckRule, response.UncertainUntilMs = nil, 0 // They need feature level 3.
		}
		reply(response, err)
	})
}

// convertToLegacyStatus replaces a refusal that release 33871786 does not know with one that it retries.
func convertToLegacyStatus(status wire.WriteStatus) wire.WriteStatus {
	if status == wire.WriteStatus_WRITE_STATUS_TIME_UNCERTAIN || status == wire.WriteStatus_WRITE_STATUS_CHECKSUM_MISMATCH {
		return wire.WriteStatus_WRITE_STATUS_NOT_OWNED
	}
	return status
}
