package state

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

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
	gap       keyBounds // the uncached span at the position
	reversed  []byte    // the cached entries in progress
	err       error
}

// keyBounds has the index keys [start, end).
type keyBounds struct{ start, end []byte }

// NewListPage returns an empty page. The caller may pass its Response.Entries to buffer.Put.
func NewListPage(request *wire.ListKeysRequest, clock clocks.Reading) *ListPage {
	p := &ListPage{request: request, Clock: clock}
	if p.Response.NextStart = request.Start; request.IsReverse {
		p.Response.NextStart = request.End
	}
	return p
}

// findRest returns the keys of the request that follow the position, as far as they are owned, and the position after them.
func (p *ListPage) findRest(state *Summary) (rest keyBounds, finalPosition []byte) {
	position := p.Response.NextStart
	rest = keyBounds{position, position}
	if p.request.IsReverse {
		if owned := state.GetOwnedSpans().FindBefore(position); owned != nil {
			if rest.start = p.request.Start; bytes.Compare(owned.Start, p.request.Start) > 0 {
				rest.start = owned.Start
			}
		}
		return rest, rest.start
	}
	if owned := state.GetOwnedSpans().Find(position); owned != nil {
		if rest.end = keyspan.MinEnd(p.request.End, owned.End); len(rest.end) == 0 {
			return keyBounds{position, store.KeyAfterAll}, nil
		}
	}
	return rest, rest.end
}

// stopBefore makes key the next one that the page would cover.
func (p *ListPage) stopBefore(key []byte) {
	if p.request.IsReverse {
		p.Response.NextStart = slices.Concat(key, []byte{0})
	} else {
		p.Response.NextStart = bytes.Clone(key)
	}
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
	p.stopBefore(entry.GetIndexKey())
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
	bounds, finalPosition := p.findRest(&m.published)
	hasStopped := false
	visit := func(entries []byte) bool {
		if p.request.IsReverse {
			p.reversed = wire.AppendReversedEntries(p.reversed[:0], entries)
			entries = p.reversed
		}
		for entry, rest := wire.CutListEntry(entries); entry != nil && !hasStopped; entry, rest = wire.CutListEntry(rest) {
			hasStopped = !p.addEntry(entry, m.published.TimeMs)
		}
		return !hasStopped
	}
	var hasGap bool
	var gapPosition []byte
	if p.request.IsReverse {
		p.gap.start, p.gap.end, hasGap = m.lists.ReadReverse(bounds.start, bounds.end, visit)
		gapPosition = p.gap.end
	} else {
		p.gap.start, p.gap.end, hasGap = m.lists.Read(bounds.start, bounds.end, visit)
		gapPosition = p.gap.start
	}
	switch {
	case hasStopped:
	case !hasGap:
		p.Response.NextStart, p.IsComplete = finalPosition, true
	default:
		p.Response.NextStart, p.IsComplete = gapPosition, p.KeyCount >= int(p.request.Limit)
	}
	return p.err
}

// ScanEntries is ReadCachedEntries, followed by a bounded scan of the database whose result is cached. It may wait for I/O.
func (m *Machine) ScanEntries(p *ListPage) error {
	if err := m.ReadCachedEntries(p); err != nil || p.IsComplete {
		return err
	}
	m.mutex.Lock()
	fill := m.lists.StartFill(p.gap.start, p.gap.end)
	m.mutex.Unlock()
	var scanned keyBounds
	entries := buffer.Get(maxSliceScanCount * typicalEntryBytes)[:0]
	err := m.ReadSnapshot(func(s *Snapshot) (err error) {
		scanned, entries, err = s.scanGap(p, entries)
		return err
	})
	if err != nil {
		scanned = keyBounds{}
	} else if descending := entries; p.request.IsReverse {
		entries = wire.AppendReversedEntries(buffer.Get(len(descending))[:0], descending)
		buffer.Put(descending)
	}
	m.mutex.Lock()
	m.lists.FinishFill(fill, scanned.start, scanned.end, entries)
	m.mutex.Unlock()
	buffer.Put(entries)
	return cmp.Or(err, p.err)
}

// scanGap extends the page, and appends the entries of the keys that it has scanned, in the page's order. It omits those
// that have expired, because group time goes back only in an entry that clears the cache.
func (s *Snapshot) scanGap(p *ListPage, entries []byte) (scanned keyBounds, _ []byte, _ error) {
	rest, finalPosition := p.findRest(&s.Summary)
	scanned = keyBounds{
		slices.MaxFunc([][]byte{rest.start, p.gap.start}, bytes.Compare), slices.MinFunc([][]byte{rest.end, p.gap.end}, bytes.Compare),
	}
	var headErr error
	hasStopped, sliceEnd := false, p.scanCount+maxSliceScanCount
	heads := store.Bounds{Lower: store.AppendHeadKey(nil, scanned.start), Upper: store.AppendHeadKey(nil, scanned.end)}
	err := store.ScanInOrder(s.Iterator, heads, p.request.IsReverse, func(databaseKey, record []byte) bool {
		key := databaseKey[1:]
		if hasStopped = p.scanCount == sliceEnd; hasStopped {
			p.stopBefore(key)
			return false
		}
		var extended []byte
		if extended, headErr = store.AppendListEntry(entries, key, s.codec.Decode(key, record)); headErr != nil {
			return false
		}
		entry := wire.ListEntry(extended[len(entries):])
		if hasStopped = !p.addEntry(entry, s.TimeMs); !hasStopped && !store.IsExpired(entry.GetExpiresAtMs(), s.TimeMs) {
			entries = extended
		}
		return !hasStopped
	})
	farBound, restBound := &scanned.end, rest.end
	if p.request.IsReverse {
		farBound, restBound = &scanned.start, rest.start
	}
	switch {
	case hasStopped:
		*farBound = p.Response.NextStart
	case bytes.Equal(*farBound, restBound):
		p.Response.NextStart, p.IsComplete = finalPosition, true
	default:
		p.Response.NextStart = *farBound
	}
	return scanned, entries, errors.Join(err, headErr)
}
