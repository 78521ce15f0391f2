// Package listcache keeps the list entries of recently listed spans of an index group, in key order, and updates them
// with every write. A page is then a copy, and meets no tombstone or old version.
package listcache

import (
	"bytes"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/RaduBerinde/btreemap"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

const (
	// A write searches and shifts one run.
	maxRunBytes      = 4 << 10
	runOverheadBytes = 160
	treeDegree       = 16
)

// run has the entries of all live keys in [start, end). The two bounds are never modified in place.
type run struct {
	start, end []byte
	entries    []byte
	wasRead    atomic.Bool
}

func (r *run) countBytes() int { return runOverheadBytes + len(r.start) + len(r.end) + cap(r.entries) }

// findOffset returns the offset of the first entry whose key is at least key.
func (r *run) findOffset(key []byte) int {
	for rest := r.entries; ; {
		entry, next := wire.CutListEntry(rest)
		if entry == nil || bytes.Compare(entry.GetIndexKey(), key) >= 0 {
			return len(r.entries) - len(rest)
		}
		rest = next
	}
}

// readEntries returns those in [start, end), and marks the run as used.
func (r *run) readEntries(start, end []byte) []byte {
	r.wasRead.Store(true)
	entries := r.entries
	if bytes.Compare(r.end, end) > 0 {
		entries = entries[:r.findOffset(end)]
	}
	if bytes.Compare(r.start, start) < 0 {
		entries = entries[min(r.findOffset(start), len(entries)):]
	}
	return entries
}

// Cache is a set of disjoint runs. Calls of Read may be concurrent; the caller excludes them from all other calls.
type Cache struct {
	runs                 *btreemap.BTreeMap[[]byte, *run] // by start
	byteCount, maxBytes  int
	capacityBytes        int
	evictionCursor       []byte
	fills                []*Fill
	entryBuffer, keyCopy []byte
}

// New returns a cache that uses at most capacityBytes.
func New(capacityBytes int) *Cache {
	return &Cache{runs: btreemap.New[[]byte, *run](treeDegree, bytes.Compare), maxBytes: capacityBytes, capacityBytes: capacityBytes}
}

// DivideCapacity limits the cache to its initial capacity divided by divisor.
func (c *Cache) DivideCapacity(divisor int) {
	c.maxBytes = c.capacityBytes / divisor
	c.evictExcess()
}

// Clear removes all runs, and voids the fills in progress.
func (c *Cache) Clear() {
	c.runs.Clear(false)
	c.byteCount, c.fills = 0, nil
}

// Read passes the entries of [start, end) to visit, in parts, until visit returns false or the next key is not cached.
// It returns the uncached span at which it stopped, if any.
func (c *Cache) Read(start, end []byte, visit func(entries []byte) bool) (gapStart, gapEnd []byte, hasGap bool) {
	position, firstStart := start, start
	if first := c.findRun(start); first != nil {
		firstStart = first.start
	}
	for _, next := range c.runs.Ascend(btreemap.GE(firstStart), btreemap.LT(end)) {
		if bytes.Compare(next.start, position) > 0 {
			return position, next.start, true
		}
		if !visit(next.readEntries(start, end)) {
			return nil, nil, false
		}
		position = next.end
	}
	return position, end, bytes.Compare(position, end) < 0
}

// ReadReverse is Read from end to start. The entries within each part still ascend.
func (c *Cache) ReadReverse(start, end []byte, visit func(entries []byte) bool) (gapStart, gapEnd []byte, hasGap bool) {
	position := end
	for _, next := range c.runs.Descend(btreemap.LT(end), btreemap.Min[[]byte]()) {
		if bytes.Compare(position, start) <= 0 || bytes.Compare(next.end, start) <= 0 {
			break
		} else if bytes.Compare(next.end, position) < 0 {
			return next.end, position, true
		}
		if !visit(next.readEntries(start, end)) {
			return nil, nil, false
		}
		position = next.start
	}
	return start, position, bytes.Compare(start, position) < 0
}

// findRun returns the run that covers key, or nil.
func (c *Cache) findRun(key []byte) *run {
	if last := c.findLastRun(btreemap.LE(key)); last != nil && bytes.Compare(key, last.end) < 0 {
		return last
	}
	return nil
}

func (c *Cache) findLastRun(bound btreemap.UpperBound[[]byte]) *run {
	for _, last := range c.runs.Descend(bound, btreemap.Min[[]byte]()) {
		return last
	}
	return nil
}

// ReplaceAll takes the stored heads that a commit has changed. Those of deleted keys are empty.
func (c *Cache) ReplaceAll(heads map[string][]byte) {
	if c.runs.Len() == 0 && len(c.fills) == 0 {
		return
	}
	// The order decides where runs split, and a simulation must replay.
	for _, name := range slices.Sorted(maps.Keys(heads)) {
		c.keyCopy, c.entryBuffer = append(c.keyCopy[:0], name...), c.entryBuffer[:0]
		if head := heads[name]; len(head) > 0 {
			var err error
			if c.entryBuffer, err = store.AppendListEntry(c.entryBuffer, c.keyCopy, head); err != nil {
				c.Clear() // The next scan reports the head.
				return
			}
		}
		c.replaceEntry(c.keyCopy, c.entryBuffer)
		for _, fill := range c.fills {
			fill.recordChange(c.keyCopy, c.entryBuffer)
		}
	}
	c.evictExcess()
}

// replaceEntry deletes key if entry is empty.
func (c *Cache) replaceEntry(key, entry []byte) {
	changed := c.findRun(key)
	if changed == nil {
		return
	}
	from := changed.findOffset(key)
	previous, _ := wire.CutListEntry(changed.entries[from:])
	if previous != nil && !bytes.Equal(previous.GetIndexKey(), key) {
		previous = nil
	}
	c.byteCount -= changed.countBytes()
	changed.entries = slices.Replace(changed.entries, from, from+len(previous), entry...)
	c.byteCount += changed.countBytes()
	if size := len(changed.entries); size > 2*maxRunBytes || size < maxRunBytes/8 && len(entry) == 0 {
		c.removeRun(changed)
		c.insertRuns(changed.start, changed.end, changed.entries)
	}
}

// insertRuns caches a span that no run overlaps. It copies entries. A short span joins the run before it, so deleted
// keys leave no runs behind.
func (c *Cache) insertRuns(start, end, entries []byte) {
	if previous := c.findLastRun(btreemap.LT(start)); previous != nil && bytes.Equal(previous.end, start) &&
		(len(entries) == 0 || len(previous.entries)+len(entries) <= maxRunBytes) {
		c.removeRun(previous)
		start, entries = previous.start, slices.Concat(previous.entries, entries)
	}
	for rest := entries; ; {
		switch entry, next := wire.CutListEntry(rest); {
		case entry == nil:
			c.addRun(start, end, entries)
			return
		case len(entries)-len(next) > maxRunBytes && len(rest) < len(entries):
			boundary := bytes.Clone(entry.GetIndexKey())
			c.addRun(start, boundary, entries[:len(entries)-len(rest)])
			start, entries = boundary, rest
		default:
			rest = next
		}
	}
}

func (c *Cache) addRun(start, end, entries []byte) {
	added := &run{start: start, end: end, entries: bytes.Clone(entries)}
	c.runs.ReplaceOrInsert(start, added)
	c.byteCount += added.countBytes()
}

func (c *Cache) removeRun(removed *run) {
	c.runs.Delete(removed.start)
	c.byteCount -= removed.countBytes()
}

// evictExcess is the CLOCK algorithm, in descending key order: the runs ahead of a scan are then not evicted in turn.
func (c *Cache) evictExcess() {
	for c.byteCount > c.maxBytes {
		candidate := c.findLastRun(btreemap.LT(c.evictionCursor))
		if candidate == nil {
			_, candidate, _ = c.runs.Max()
		}
		if c.evictionCursor = candidate.start; !candidate.wasRead.Swap(false) {
			c.removeRun(candidate)
		}
	}
}
