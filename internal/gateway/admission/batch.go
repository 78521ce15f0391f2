package admission

import "github.com/corvane/certkv/internal/platform/fairshare"

// Refused operations keep their responses until those are sent, so this many frames count as one request in progress.
const framesPerRequest = 8

// AdmitBatch is AdmitRequest for a batch itself. Each of its operations is admitted too.
func (s *Scheduler) AdmitBatch(tenantID uint64, frameCount int) (fairshare.Lease, error) {
	lease, ok := s.requests.TryAcquire(tenantID, int64(1+frameCount/framesPerRequest))
	if !ok {
		return lease, errTooManyRequests
	}
	return lease, nil
}
