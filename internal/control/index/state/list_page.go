package state

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/corvane/certkv/internal/cluster/clocks"
	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
	"github.com/corvane/certkv/internal/platform/buffer"
)

const (
	maxListBytes = 1 << 20
	// MaxListScanCount bounds the work for a page that consists mostly of expired heads.
	MaxListScanCount = 20_000
	// A scan ends after this many heads, so that the tenants' turns are short and equal.
	maxSliceScanCount = 1024
	typicalEntryBytes = 160
)

// ErrKeyIsDue asks the caller to commit the time and to continue.
var ErrKeyIsDue = errors.New("the median clock has passed a key's expiry or as_of_ms, and group time has not")

// ListPage is a response in progress. Each key's ownership, expiry and head come from one state. Different keys may
// come from different states, all of which are current at some time during the request.
type ListPage struct {
	// Response.NextStart is the position of the page.
	Response   wire.ListKeysResponse
	Clock      clocks.Reading
	KeyCount   int
	IsComplete bool

	request   *wire.ListKeysRequest
	packer    wire.ListPacker
	scanCount int
	gapEnd    []byte // of the uncached span that starts at the position
	err       error
}

// NewListPage returns an empty page. The caller may pass its Response.Entries to buffer.Put.
func NewListPage(request *wire.ListKeysRequest, clock clocks.Reading) *ListPage {
	p := &ListPage{request: request, Clock: clock}
	p.Response.NextStart = request.Start
	return p
}

// findEnd returns the end of the owned part of the rest of the request, as a response states it and as a bound.
func (p *ListPage) findEnd(state *Summary) (statedEnd, end []byte) {
	statedEnd = p.Response.NextStart
	if owned := state.GetOwnedSpans().Find(statedEnd); owned != nil {
		if statedEnd = keyspan.MinEnd(p.request.End, owned.End); len(statedEnd) == 0 {
			return nil, store.KeyAfterAll
		}
	}
	return statedEnd, statedEnd
}

// addEntry reports false if the page ends before entry, or has failed there.
func (p *ListPage) addEntry(entry wire.ListEntry, timeMs int64) bool {
	p.scanCount++
	end, entry := store.ParseListEntry(entry)
	if p.request.AsOfMs != 0 {
		end = store.Expiry{} // The scan has judged it at that time.
	}
	switch {
	case p.scanCount <= MaxListScanCount && store.IsExpired(end.ExpiresAtMs, timeMs):
		return true
	case p.scanCount > MaxListScanCount || p.KeyCount >= int(p.request.Limit) || len(p.Response.Entries) >= maxListBytes:
		p.IsComplete = true
	case p.Clock.IsUndecided(end):
		p.err = rpc.Errorf(rpc.CodeUnavailable, "the group cannot tell yet whether expires_at_ms=%d has passed", end.ExpiresAtMs)
	case store.IsExpired(end.ExpiresAtMs, p.Clock.NowMs):
		p.err = ErrKeyIsDue
	default:
		if p.KeyCount++; p.KeyCount == 1 {
			p.Response.Entries = buffer.Get(min(int(p.request.Limit)*typicalEntryBytes, maxListBytes))[:0]
		}
		p.Response.Entries = p.packer.AppendEntry(p.Response.Entries, entry)
		return true
	}
	p.Response.NextStart = bytes.Clone(entry.GetIndexKey())
	return false
}

// ReadCachedEntries extends the page until it is complete or the next key is not cached. It does not wait for I/O.
// It fails with ErrKeyIsDue only while group time is before p.Clock.NowMs.
func (m *Machine) ReadCachedEntries(p *ListPage) error {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	if p.err = m.checkReadable(); p.err != nil {
		return p.err
	}
	statedEnd, end := p.findEnd(&m.published)
	hasStopped := false
	gapStart, gapEnd, hasGap := m.lists.Read(p.Response.NextStart, end, func(entries []byte) bool {
		for entry, rest := wire.CutListEntry(entries); entry != nil && !hasStopped; entry, rest = wire.CutListEntry(rest) {
			hasStopped = !p.addEntry(entry, m.published.TimeMs)
		}
		return !hasStopped
	})
	switch {
	case hasStopped:
	case !hasGap:
		p.Response.NextStart, p.IsComplete = statedEnd, true
	default:
		p.Response.NextStart, p.gapEnd, p.IsComplete = gapStart, gapEnd, p.KeyCount >= int(p.request.Limit)
	}
	return p.err
}

// ScanEntries is ReadCachedEntries, followed by a bounded scan of the database whose result is cached. It may wait for I/O.
func (m *Machine) ScanEntries(p *ListPage) error {
	if err := m.ReadCachedEntries(p); err != nil || p.IsComplete {
		return err
	}
	m.mutex.Lock()
	fill := m.lists.StartFill(p.Response.NextStart, p.gapEnd)
	m.mutex.Unlock()
	var scannedEnd []byte
	entries := buffer.Get(maxSliceScanCount * typicalEntryBytes)[:0]
	err := m.ReadSnapshot(func(s *Snapshot) (err error) {
		scannedEnd, entries, err = s.scanGap(p, entries)
		return err
	})
	if err != nil {
		scannedEnd = nil
	}
	m.mutex.Lock()
	m.lists.FinishFill(fill, scannedEnd, entries)
	m.mutex.Unlock()
	buffer.Put(entries)
	return cmp.Or(err, p.err)
}

// scanGap extends the page, and appends the entries from its old position to scannedEnd. It omits those that have
// expired, because group time goes back only in an entry that clears the cache.
func (s *Snapshot) scanGap(p *ListPage, entries []byte) (scannedEnd, _ []byte, _ error) {
	statedEnd, end := p.findEnd(&s.Summary)
	if scannedEnd = end; bytes.Compare(p.gapEnd, end) < 0 {
		scannedEnd = p.gapEnd
	}
	var headErr error
	hasStopped, sliceEnd := false, p.scanCount+maxSliceScanCount
	heads := store.Bounds{Lower: store.AppendHeadKey(nil, p.Response.NextStart), Upper: store.AppendHeadKey(nil, scannedEnd)}
	err := s.scanHeads(heads, func(databaseKey, head []byte) bool {
		if p.scanCount == sliceEnd {
			scannedEnd = bytes.Clone(databaseKey[1:])
			return false
		}
		var extended []byte
		if extended, headErr = store.AppendListEntry(entries, databaseKey[1:], head); headErr != nil {
			return false
		}
		entry := wire.ListEntry(extended[len(entries):])
		if hasStopped = !p.addEntry(entry, s.TimeMs); hasStopped {
			scannedEnd = p.Response.NextStart
		} else if !store.IsExpired(entry.GetExpiresAtMs(), s.TimeMs) {
			entries = extended
		}
		return !hasStopped
	})
	switch {
	case hasStopped:
	case bytes.Equal(scannedEnd, end):
		p.Response.NextStart, p.IsComplete = statedEnd, true
	default:
		p.Response.NextStart = scannedEnd
	}
	return scannedEnd, entries, errors.Join(err, headErr)
}
