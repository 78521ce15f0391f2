package reconcile

import (
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	// The node serves requests for maxServedIDs ids at a time, or one larger request. Each id takes about 100 bytes.
	maxServedIDs = 1 << 18
	// After accepting a probe, the node refuses others until a request arrives, or for this long.
	probeReservationTimeout = time.Second
	// After refusing another request, the node refuses audits for this long, which exceeds that caller's longest delay.
	auditDeferral = 3 * minBusyDelay << maxBusyDoublings
)

// matchAdmission bounds the MatchFingerprints calls in progress, and lets the refused callers return one at a time.
type matchAdmission struct {
	mutex         sync.Mutex
	servedIDCount int
	reservedUntil time.Time
	// contendedUntil is auditDeferral after the last refusal of a request that is no audit.
	contendedUntil time.Time
}

// admitRequest fails with rpc.CodeBusy. Otherwise finishMatch must follow, unless request is a probe.
func (a *matchAdmission) admitRequest(request *wire.MatchFingerprintsRequest, idCount int, now time.Time) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	isProbe := request.ProbedCount > 0
	switch {
	case request.IsAudit && now.Before(a.contendedUntil):
		return rpc.Errorf(rpc.CodeBusy, "audits wait until no repair does")
	case a.servedIDCount+idCount > maxServedIDs || isProbe && now.Before(a.reservedUntil):
		if !request.IsAudit {
			a.contendedUntil = now.Add(auditDeferral)
		}
		return rpc.Errorf(rpc.CodeBusy, "matching %d more ids would exceed the limit of %d, or precede an accepted probe", idCount, maxServedIDs)
	case isProbe:
		a.reservedUntil = now.Add(probeReservationTimeout)
	default:
		a.servedIDCount, a.reservedUntil = a.servedIDCount+idCount, time.Time{}
	}
	return nil
}

func (a *matchAdmission) finishMatch(idCount int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.servedIDCount -= idCount
}
