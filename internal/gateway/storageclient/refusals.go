package storageclient

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	// Within this time, the root group replaces a full member if another node has space, or has it collect its garbage.
	fullReplacementDelay = 7 * time.Second
	// A refusal after a longer gap starts the delay again.
	maxFullRefusalGap = time.Minute

	// Small bodies avoid a node for this long after its last refusal.
	fullAvoidanceDuration = 10 * time.Second

	diskFullHint = "add storage nodes, or delete keys and run `certkv reconcile`"
)

// ErrFull means that another round would fail too.
var ErrFull = errors.New("the storage nodes of this value are full; " + diskFullHint)

func describeRefusal(status wire.StoreStatus) error {
	switch status {
	case wire.StoreStatus_STORE_STATUS_FULL:
		return errors.New("its disk is full; " + diskFullHint)
	case wire.StoreStatus_STORE_STATUS_FAILED:
		return errors.New("its disk has failed, or the bytes were damaged in transit; read the node's log")
	case wire.StoreStatus_STORE_STATUS_STALE_EPOCH:
		return errors.New("its cluster map differs from the gateway's; check that both reach the control nodes")
	case wire.StoreStatus_STORE_STATUS_ABSENT:
		return errors.New("it no longer has the copy that it stored for this put; repeat the put")
	default:
		return fmt.Errorf("it answered with the unknown status %d", status)
	}
}

// fullNodes remembers for how long each node has been refusing bodies for lack of space.
type fullNodes struct {
	mutex   sync.Mutex
	periods map[uint32]refusalPeriod
}

type refusalPeriod struct {
	start, end time.Time
	minSize    int // of the bodies that it has refused since start
}

// recordRefusal reports whether the node has been full for fullReplacementDelay.
func (f *fullNodes) recordRefusal(nodeID uint32, size int, now time.Time) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.periods == nil {
		f.periods = map[uint32]refusalPeriod{}
	}
	period := f.periods[nodeID]
	if now.Sub(period.end) > maxFullRefusalGap {
		period.start, period.minSize = now, size
	}
	period.end, period.minSize = now, min(period.minSize, size)
	f.periods[nodeID] = period
	return now.Sub(period.start) >= fullReplacementDelay
}

func (f *fullNodes) hasRefusedRecently(nodeID uint32, now time.Time) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	period, isFull := f.periods[nodeID]
	return isFull && now.Sub(period.end) < fullAvoidanceDuration
}

// recordRefusedPut also reports true once the put itself has waited that long, since others may take all freed space.
func (f *fullNodes) recordRefusedPut(certification *Certification, nodeID uint32, now time.Time) bool {
	if certification.firstFullAt.IsZero() {
		certification.firstFullAt = now
	}
	return f.recordRefusal(nodeID, certification.Upload.Size, now) || now.Sub(certification.firstFullAt) >= fullReplacementDelay
}

// recordWrite takes a write that started at startedAt. It shows freed space if the node had refused one as small by then.
func (f *fullNodes) recordWrite(nodeID uint32, size int, startedAt time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if period, isFull := f.periods[nodeID]; isFull && size >= period.minSize && startedAt.After(period.start) {
		delete(f.periods, nodeID)
	}
}
