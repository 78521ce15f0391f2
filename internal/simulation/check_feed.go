package simulation

import (
	"bytes"
	"maps"
	"slices"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// checkFeed checks the order and the causes of a feed's changes. After a page without has_more its mirror is current, so
// the page counts as a read of every key, which the check of linearizability then judges.
func (w *world) checkFeed(f *feed) {
	versions, lastChanges := maps.Clone(f.initialVersions), map[string]*wire.Change{}
	for _, page := range f.pages {
		for _, change := range page.changes {
			key := string(change.Key)
			if last := lastChanges[key]; last != nil && (change.Version < last.Version || change.Version == last.Version && (last.IsDeleted || !change.IsDeleted)) {
				w.reportViolation(CompleteChanges, "a feed has the change {%v} after {%v}", change, last)
			}
			w.checkCause(f, page, change)
			if lastChanges[key], versions[key] = change, change.Version; change.IsDeleted {
				versions[key] = 0
			}
		}
		for _, key := range w.history.keys {
			if version, isKnown := versions[string(key)]; isKnown && !page.hasMore {
				w.recordMirrorRead(page, key, version)
			}
		}
	}
}

// findVersion returns the write that created version, or nil if nobody has seen its result.
func (w *world) findVersion(key []byte, version uint64) *operation {
	index := slices.IndexFunc(w.history.operations, func(o *operation) bool { return o.version == version && bytes.Equal(o.key, key) })
	if index < 0 {
		return nil
	}
	return w.history.operations[index]
}

func (w *world) checkCause(f *feed, page *feedPage, change *wire.Change) {
	mayBeCause := func(o *operation) bool {
		return o.mayHaveEffect() && o.kind != kindDelete && bytes.Equal(o.key, change.Key) && (o.version == 0 || o.version == change.Version) &&
			o.callTime <= page.returnTime && (change.IsDeleted || o.returnTime >= f.startTime)
	}
	if !bytes.HasPrefix(change.Key, f.prefix) || !slices.ContainsFunc(w.history.operations, mayBeCause) {
		w.reportViolation(CompleteChanges, "no write with the prefix %q between %s and %s explains the change {%v}", f.prefix, f.startTime, page.returnTime, change)
	}
}

func (w *world) recordMirrorRead(page *feedPage, key []byte, version uint64) {
	var put *operation
	if version != 0 {
		// An expiry becomes a change only when it is swept.
		if put = w.findVersion(key, version); put == nil || put.expiryTime <= page.returnTime {
			return
		}
	}
	read := w.startOperation(kindMirror, key)
	read.callTime, read.returnTime, read.outcome, read.observedPut, read.mayLagLog = page.callTime, page.returnTime, outcomeSucceeded, put, true
	w.result.EventCounts["mirror read"]++
}
