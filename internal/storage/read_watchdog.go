package storage

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/storage/segment"
)

const (
	problemReadsFail = "reads_fail"
	// A probe that takes longer does not pass.
	readProbeTimeout = 5 * time.Second
)

var errReadsHang = errors.New("no read finishes in time")

// readProber is implemented by *segment.Store.
type readProber interface {
	GetReadHealth() segment.ReadHealth
	ProbeRead() error
}

// readWatchdog finds a disk that still writes but no longer reads. Its copies, and those with which repair
// replaces them, would otherwise count although they cannot be served.
type readWatchdog struct {
	// suspicion is set from a read that fails or hangs until a probe passes.
	suspicion atomic.Pointer[error]
	// These belong to the heartbeat goroutine.
	checkedAt     time.Time
	faultDuration time.Duration
}

// probeReads does not touch a disk whose reads succeed.
func (w *readWatchdog) probeReads(ctx context.Context, store readProber) {
	var previous segment.ReadHealth
	for range iterateTicks(ctx, probeInterval) {
		health := store.GetReadHealth()
		isStalled := previous.HasPendingRead && health.FinishedCount == previous.FinishedCount
		if isStalled || health.FailedCount > previous.FailedCount || w.suspicion.Load() != nil {
			w.suspicion.CompareAndSwap(nil, &errReadsHang)
			start := time.Now()
			if err := store.ProbeRead(); err != nil {
				w.suspicion.Store(&err)
			} else if time.Since(start) < readProbeTimeout {
				w.suspicion.Store(nil)
			}
		}
		previous = health
	}
}

// adjustStats returns the fault to report, or nil. A lasting one also becomes stats.Failure, so that the node is replaced.
func (w *readWatchdog) adjustStats(stats *segment.Stats, now time.Time) error {
	w.faultDuration += min(now.Sub(w.checkedAt), 2*routing.HeartbeatInterval) // A pause of the process is no fault of the disk.
	w.checkedAt = now
	suspicion := w.suspicion.Load()
	if suspicion == nil {
		w.faultDuration = 0
		return nil
	}
	if errors.Is(*suspicion, errReadsHang) && w.faultDuration < readProbeTimeout {
		return nil
	}
	if w.faultDuration >= writeFaultTimeout && stats.Failure == nil {
		stats.Failure = *suspicion
	}
	return *suspicion
}

func (p *process) checkReads(stats *segment.Stats) {
	if fault := p.readWatchdog.adjustStats(stats, time.Now()); fault != nil {
		p.Router.Problems.Report(problemReadsFail, fmt.Sprintf("it cannot read its bodies (check its disk): %v", fault))
	} else {
		p.Router.Problems.Clear(problemReadsFail)
	}
}
