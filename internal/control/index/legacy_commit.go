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
			if result.Status == wire.WriteStatus_WRITE_STATUS_TIME_UNCERTAIN || result.Status == wire.WriteStatus_WRITE_STATUS_CHECKSUM_MISMATCH {
				result.Status = wire.WriteStatus_WRITE_STATUS_NOT_OWNED
			}
		}
		reply(response, err)
	})
}
