package listcache

import (
	"bytes"
	"slices"

	"github.com/RaduBerinde/btreemap"
)

// Fill is a scan whose result will be cached. It records the writes to its span, which its snapshot may lack.
type Fill struct {
	start, end []byte
	changes    []change // oldest first
}

type change struct{ key, entry []byte }

func (f *Fill) recordChange(key, entry []byte) {
	if bytes.Compare(f.start, key) <= 0 && bytes.Compare(key, f.end) < 0 {
		f.changes = append(f.changes, change{bytes.Clone(key), bytes.Clone(entry)})
	}
}

// StartFill precedes the opening of the snapshot from which [start, end) is scanned. FinishFill must follow.
func (c *Cache) StartFill(start, end []byte) *Fill {
	fill := &Fill{start: bytes.Clone(start), end: bytes.Clone(end)}
	c.fills = append(c.fills, fill)
	return fill
}

// FinishFill takes the ascending entries of all live keys in [start, end), which is a part of the fill's span. That is
// empty if the scan failed.
func (c *Cache) FinishFill(fill *Fill, start, end, entries []byte) {
	index := slices.Index(c.fills, fill)
	if index < 0 {
		return
	}
	c.fills = slices.Delete(c.fills, index, index+1)
	last := c.findLastRun(btreemap.LT(end))
	if bytes.Compare(start, end) >= 0 || last != nil && bytes.Compare(last.end, start) > 0 {
		return // The span is empty, or another fill has cached a part of it.
	}
	c.insertRuns(bytes.Clone(start), bytes.Clone(end), entries)
	// Any other run that a change reaches has had it, and the later ones, before.
	for _, next := range fill.changes {
		c.replaceEntry(next.key, next.entry)
	}
	c.evictExcess()
}
