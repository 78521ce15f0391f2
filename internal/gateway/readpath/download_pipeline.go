package readpath

import (
	"time"

	"github.com/corvane/certkv/internal/platform/fairshare"
)

const (
	// A deep window has deepWindowFactor times the pieces of a wide one. It needs one round trip for 8 MiB.
	deepWindowFactor   = 4
	maxDeepWindowCount = 16
	// Below minDistantLatency, a wide window moves 400 MB/s.
	minDistantLatency = 5 * time.Millisecond
)

// pipeline deepens the window of a download from a distant node. A node is distant, and not slow or overloaded, if
// consecutive pieces take long to arrive, but arrive together. More pieces in flight then add to no queue.
type pipeline struct {
	lastFinishedAt time.Time
	lease          fairshare.Lease // empty unless the window is deep
}

// recordFetch reports whether the source is distant.
func (p *pipeline) recordFetch(startedAt, finishedAt time.Time) (isDistant bool) {
	latency, gap := finishedAt.Sub(startedAt), finishedAt.Sub(p.lastFinishedAt).Abs()
	p.lastFinishedAt = finishedAt
	return latency >= minDistantLatency && gap <= latency/(deepWindowFactor*maxWindowPieces)
}

func (p *pipeline) isDeep() bool { return p.lease.GetSize() > 0 }

func (p *pipeline) getMaxPieceCount() int {
	if p.isDeep() {
		return deepWindowFactor * maxWindowPieces
	}
	return maxWindowPieces
}

// deepenWindow does nothing without spare memory.
func (d *Download) deepenWindow() {
	s := d.reader.service
	if !d.isWide || d.pipeline.isDeep() || d.Len() <= maxWindowBytes || !s.deepWindows.TryAcquire(1) {
		return
	}
	extraBytes := min(d.Len(), (deepWindowFactor-1)*maxWindowBytes)
	d.pipeline.lease, _ = s.scheduler.TryReserveMemory(d.reader.request.Tenant.ID, extraBytes)
	if !d.pipeline.isDeep() {
		s.deepWindows.Release(1)
	}
}

func (d *Download) releaseDeepWindow() {
	if d.pipeline.isDeep() {
		d.pipeline.lease.Release()
		d.reader.service.deepWindows.Release(1)
	}
	d.pipeline = pipeline{}
}
