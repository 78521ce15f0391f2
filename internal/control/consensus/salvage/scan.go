package salvage

import (
	"bytes"
	"cmp"
	"container/heap"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/corvane/certkv/internal/cluster/keyspan"
)

type recordKind int

// At one key, a scan processes the kinds before kindValue first.
const (
	kindTableStart recordKind = iota // delays the opening of a table
	kindGap                          // unreadable records with at most the sequence number
	kindRangeDeletion
	kindValue
	kindDeletion
)

type record struct {
	kind            recordKind
	key, end, value []byte
	sequence        pebble.SeqNum
	cursor          *tableCursor // supplies the following record; nil for a span
}

type recordHeap []*record

func (h recordHeap) Len() int      { return len(h) }
func (h recordHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h recordHeap) Less(i, j int) bool {
	a, b := h[i], h[j]
	kindOrder := cmp.Compare(min(a.kind, kindValue), min(b.kind, kindValue))
	return cmp.Or(bytes.Compare(a.key, b.key), kindOrder, cmp.Compare(b.sequence, a.sequence)) < 0
}
func (h *recordHeap) Push(added any) { *h = append(*h, added.(*record)) }
func (h *recordHeap) Pop() (last any) {
	last, *h = (*h)[len(*h)-1], (*h)[:len(*h)-1]
	return last
}

// mergeTables returns the records of all tables in the order of recordHeap. An error ends the sequence.
func mergeTables(tables []table) iter.Seq2[*record, error] {
	return func(yield func(*record, error) bool) {
		pending := &recordHeap{}
		addRecord := func(added *record) { heap.Push(pending, added) }
		for _, opened := range tables {
			cursor := &tableCursor{table: opened, addSpan: addRecord}
			defer cursor.closeTable()
			addRecord(&record{kind: kindTableStart, key: opened.bounds.Start, cursor: cursor})
		}
		for pending.Len() > 0 {
			current := heap.Pop(pending).(*record)
			var next *record
			var err error
			if current.cursor != nil {
				if next, err = current.cursor.readNext(); next != nil {
					addRecord(next)
				} else {
					current.cursor.closeTable()
				}
			}
			if !yield(current, err) || err != nil {
				return
			}
		}
	}
}

// scanTables returns, in key order, the gaps of a store and the newest value or deletion of each key. It omits a key
// of which a gap may hide a newer version. A key that it omits outside the gaps does not exist.
func scanTables(tables []table) iter.Seq2[*record, error] { return scanReadable(tables, false) }

// scanReadable is scanTables, which with includesHidden returns the newest readable version of every key.
func scanReadable(tables []table, includesHidden bool) iter.Seq2[*record, error] {
	return func(yield func(*record, error) bool) {
		var spans []*record
		var previousKey []byte
		for current, err := range mergeTables(tables) {
			spans = slices.DeleteFunc(spans, func(span *record) bool { return !keyspan.IsBeforeEnd(current.key, span.end) })
			isVisible := err != nil || current.kind == kindGap
			switch {
			case err != nil:
			case current.kind == kindGap || current.kind == kindRangeDeletion:
				spans = append(spans, current)
			case current.kind >= kindValue && !bytes.Equal(current.key, previousKey):
				previousKey, isVisible = current.key, current.applySpans(spans) || includesHidden
			}
			if isVisible && !yield(current, err) {
				return
			}
		}
	}
}

// applySpans takes the spans that contain the key.
func (r *record) applySpans(spans []*record) (isNewest bool) {
	for _, span := range spans {
		if span.kind == kindRangeDeletion && span.sequence > r.sequence {
			r.kind, r.value, r.sequence = kindDeletion, nil, span.sequence
		}
	}
	return !slices.ContainsFunc(spans, func(span *record) bool { return span.kind == kindGap && span.sequence >= r.sequence })
}
