package readpath

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/gateway/bodycache"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/gateway/storageclient"
	"github.com/corvane/certkv/internal/platform/fairshare"
)

const (
	// A larger value is never in memory whole while the gateway waits for a client.
	maxUnstreamedBytes = 128 << 10
	maxWindowBytes     = maxWindowPieces * bodycache.MaxWholeSize
	maxWindowPieces    = 2
	// A client is slow if a write takes slowWriteTimeout. It then gets slowByteCount bytes one chunk at a time, which
	// is more than a socket buffer accepts at once.
	slowWriteTimeout = 100 * time.Millisecond
	slowByteCount    = 4 << 20
	// A range that fits the window is fetched again only for a slow client, so most such downloads end before their hold starts.
	singleWindowHoldDelay = slowWriteTimeout / 2
	// maxKeptWindowCount keeps the slow clients that a pause has hit from filling their tenant's memory.
	maxKeptWindowCount = 32
)

// Download streams a range of a large body through a window of verified pieces. It holds the memory for one
// chunk to the end, so it can always finish, and that for a wide window only while its client is fast.
type Download struct {
	reader    *Reader
	head      *wire.Head
	remaining body.Range
	tree      body.Tree           // nil until the first fetch has finished
	window    []piece             // consecutive, from remaining.Start on
	hold      *storageclient.Hold // nil if isPrepaid, because that request can start again

	isWide      bool
	windowLease fairshare.Lease
	pipeline    pipeline
	wideOffset  int // from which the window may be wide
	// keepsWindow is set if the window may be the last copy of the rest. A slow client then has it to the end.
	keepsWindow bool
	// isPrepaid is set by readAll, and isCommitted once the response has begun.
	isPrepaid, isCommitted bool
}

// piece is a range of a body, with its data if it was cached.
type piece struct {
	body.Range
	data   []byte
	loaded *loadedBody
}

// startStream returns once the first piece is verified, so that a body that no node supplies gets an error response.
func (d *Download) startStream() error {
	d.startHold()
	return d.readFirstPiece()
}

func (d *Download) readFirstPiece() error {
	r := d.reader
	r.download = d
	defer r.request.EndStage(inflight.StageFetch)
	if _, err := d.peekBytes(); err != nil {
		return err
	}
	r.service.metrics.countCacheLookup(d.window[0].loaded == nil)
	return nil
}

func (d *Download) startHold() {
	var delay time.Duration
	if d.Len() <= maxWindowBytes {
		delay = singleWindowHoldDelay
	}
	d.hold = d.reader.service.storage.StartHold(d.head.GetBodyRef().StorageID, delay)
}

func (d *Download) close() {
	d.releaseWindow()
	if d.hold != nil {
		d.hold.Release()
	}
}

// Len returns the number of bytes that have not been written.
func (d *Download) Len() int { return d.remaining.Len() }

// SendTo writes the range, and has no time limit. After an error the caller must close output.
func (d *Download) SendTo(output inflight.Output) error {
	d.isCommitted = true
	for d.Len() > 0 {
		data, err := d.peekWithRetries(time.Now())
		if err == nil {
			err = d.writeBytes(output, data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *Download) writeBytes(output inflight.Output, data []byte) (err error) {
	d.reader.request.PrepareLargeWrite()
	var count int
	deadline := time.Now().Add(slowWriteTimeout)
	if d.isWide && !d.keepsWindow {
		count, err = output.WriteUntil(data, deadline)
	} else {
		count, err = output.Write(data)
	}
	d.advance(count)
	isTimeout := errors.Is(err, os.ErrDeadlineExceeded)
	if isTimeout || time.Now().After(deadline) {
		d.wideOffset = d.remaining.Start + slowByteCount
	}
	if isTimeout {
		if !d.keepsWindow {
			d.keepsWindow = d.isRestInWindow() && d.hold != nil && d.hold.IsLate() && d.reader.service.keptWindows.TryAcquire(1)
		}
		if !d.keepsWindow {
			d.releaseWindow()
		}
		return output.Flush()
	}
	return err
}

func (d *Download) isRestInWindow() bool {
	return len(d.window) > 0 && d.window[len(d.window)-1].End >= d.remaining.End
}

// peekWithRetries does not read the head again: the response has named its version, hash and size.
// It extends the timeout that began at startedAt, because a pause of this process may have used it up.
func (d *Download) peekWithRetries(startedAt time.Time) (data []byte, err error) {
	s, request := d.reader.service, d.reader.request
	request.SetArrivalTime(startedAt)
	var extensions deadlineExtensions
	for rounds := request.StartAttempts(fetchRounds); rounds.Next(); {
		data, err = d.peekBytes()
		if err == nil || errors.Is(err, admission.ErrAbandoned) {
			return data, err
		}
		d.releaseWindow()
		if extensions.tryExtend(time.Until(request.Deadline)) {
			request.SetArrivalTime(time.Now())
			rounds = request.StartAttempts(fetchRounds)
		}
	}
	s.metrics.truncatedDownloads.Inc()
	if s.logLimit.Allow() {
		request.Task.Detach() // The log may block.
		s.Logger.Warn("ended a download early", "tenant", request.Tenant.Name, "missing_bytes", d.Len(), "error", err)
	}
	return nil, err
}

// readAll returns the range in one allocation. The caller has the memory and the share for all of it.
func (d *Download) readAll() ([]byte, error) {
	d.isPrepaid, d.isWide = true, true
	if err := d.readFirstPiece(); err != nil {
		return nil, err
	}
	d.reader.request.Task.Detach() // No later step returns to the loop, because the share is prepaid.
	content := make([]byte, 0, d.Len())
	for d.Len() > 0 {
		data, err := d.peekBytes()
		if err != nil {
			return nil, err
		}
		content = append(content, data...)
		d.advance(len(data))
	}
	return content, nil
}

// peekBytes returns the next bytes, which are valid until advance.
func (d *Download) peekBytes() ([]byte, error) {
	if err := d.fillWindow(); err != nil {
		return nil, err
	}
	first := d.window[0]
	if first.loaded != nil {
		result := first.loaded.waitForResult(d.reader.request.Task, d.reader.request.Deadline)
		if result.Err != nil {
			return nil, result.Err
		}
		first.data, d.tree = result.Data, result.Tree
	}
	return first.data[d.remaining.Start-first.Start : min(first.End, d.remaining.End)-first.Start], nil
}

func (d *Download) fillWindow() (err error) {
	r, size := d.reader, int(d.head.Size)
	if !d.isWide && d.remaining.Start >= d.wideOffset {
		d.windowLease, err = r.service.scheduler.TryReserveMemory(r.request.Tenant.ID, min(size, maxWindowBytes)-body.ChunkSize)
		d.isWide = err == nil
	}
	for len(d.window) == 0 || d.isWide && len(d.window) < d.pipeline.getMaxPieceCount() {
		next := d.remaining
		if len(d.window) > 0 {
			next.Start = d.window[len(d.window)-1].End
		}
		switch {
		case next.Len() <= 0:
			return nil
		case d.isWide:
			next.End = min(next.End, bodycache.FindPiece(size, next.Start).End)
		default:
			next.End = next.Start + 1
		}
		if err := d.addPiece(next.AlignToChunks(size)); err != nil {
			return err
		}
	}
	return nil
}

func (d *Download) addPiece(selected body.Range) error {
	r := d.reader
	if !d.isPrepaid {
		cost := admission.GetDownloadCost(selected.End) - admission.GetDownloadCost(selected.Start)
		// A response that has begun is only delayed.
		if err := r.request.WaitForShare(admission.SizedWork, cost); err != nil && (!d.isCommitted || errors.Is(err, admission.ErrAbandoned)) {
			return err
		}
	}
	key := bodycache.Key{Hash: r.getCacheHash(d.head), Size: int(d.head.Size), Range: selected}
	added := piece{Range: selected}
	switch data, isCached := r.service.cache.Get(key); {
	case !isCached:
		added.loaded = r.joinFetch(key, d.head, d.tree)
	case d.isWide:
		added.data = data
	default:
		added.data = bytes.Clone(data) // A slow client must not keep the piece alive after its eviction.
	}
	d.window = append(d.window, added)
	return nil
}

func (d *Download) advance(count int) {
	d.remaining.Start += count
	if d.remaining.Start < min(d.window[0].End, d.remaining.End) {
		return
	}
	if loaded := d.window[0].loaded; loaded != nil && d.pipeline.recordFetch(loaded.startedAt, loaded.finishedAt) {
		d.deepenWindow()
	}
	d.releaseFirstPiece()
}

func (d *Download) releaseFirstPiece() {
	if loaded := d.window[0].loaded; loaded != nil {
		d.reader.service.loads.leave(loaded)
	}
	d.window = slices.Delete(d.window, 0, 1)
}

func (d *Download) releaseWindow() {
	for len(d.window) > 0 {
		d.releaseFirstPiece()
	}
	d.windowLease.Release()
	d.releaseDeepWindow()
	if d.keepsWindow {
		d.reader.service.keptWindows.Release(1)
	}
	d.isWide, d.keepsWindow = false, false
}
