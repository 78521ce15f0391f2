package reconcile

import (
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/rpc"
)

const (
	// The node serves requests for maxServedIDs ids at a time, or one larger request. Each id takes about 100 bytes.
	maxServedIDs = 1 << 18
	// After accepting a probe, the node refuses others until a request arrives, or for this long.
	probeReservationTimeout = time.Second
)

// matchAdmission bounds the MatchFingerprints calls in progress, and lets the refused callers return one at a time.
type matchAdmission struct {
	mutex         sync.Mutex
	servedIDCount int
	reservedUntil time.Time
}

func (a *matchAdmission) checkCapacityLocked(idCount int) error {
	if a.servedIDCount+idCount > maxServedIDs {
		return rpc.Errorf(rpc.CodeBusy, "matching %d more ids would exceed the limit of %d", idCount, maxServedIDs)
	}
	return nil
}

func (a *matchAdmission) answerProbe(idCount int, now time.Time) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if now.Before(a.reservedUntil) {
		return rpc.Errorf(rpc.CodeBusy, "the node awaits the request of an earlier probe")
	}
	err := a.checkCapacityLocked(idCount)
	if err == nil {
		a.reservedUntil = now.Add(probeReservationTimeout)
	}
	return err
}

// startMatch must be followed by finishMatch, unless it fails.
func (a *matchAdmission) startMatch(idCount int) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	err := a.checkCapacityLocked(idCount)
	if err == nil {
		a.servedIDCount, a.reservedUntil = a.servedIDCount+idCount, time.Time{}
	}
	return err
}

func (a *matchAdmission) finishMatch(idCount int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.servedIDCount -= idCount
}
