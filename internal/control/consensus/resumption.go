package consensus

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

// resumedTermKey has the term in which the group's last halt ended, until a later leader's loss entry is applied. The
// batch of that entry deletes it, so after a restart it exists exactly while the store lacks the entry.
const resumedTermKey = "\x00resumed"

// Resume ends the halt for conflict. The caller has found that all voters have one history, whose logs end in
// lastTerm at most. The other history may have issued versions, so the replica first saves that a loss entry is due.
func (r *Replica) Resume(conflict Conflict, lastTerm uint64) error {
	store := r.retainStore()
	if store == nil {
		return ErrStopped
	}
	defer store.Release()
	node := r.lock()
	term, current := max(node.Status().Term, lastTerm), node.GetConflict()
	r.host.unlock()
	if current == nil || *current != conflict {
		return nil
	}
	if r.host.hasFeatureLevel3() { // An earlier release would receive the record in a snapshot, and never delete it.
		store.resumedTerm.Store(term)
		if err := store.saveValue(resumedTermKey, protocol.AppendUints(nil, term)); err != nil {
			return err
		}
	}
	r.lock().Resume(conflict, term)
	r.host.unlock()
	return nil
}

func (s *Store) readResumedTerm() error {
	return s.readValue(resumedTermKey, func(decoder *protocol.Decoder) { s.resumedTerm.Store(decoder.ReadUint()) })
}

// deleteResumedTerm takes each applied entry. A loss entry is the first entry with data of its term.
func (s *Store) deleteResumedTerm(batch *pebble.Batch, entry protocol.Committed) error {
	if term := s.resumedTerm.Load(); term == 0 || entry.Term <= term || len(entry.Data) == 0 {
		return nil
	}
	s.resumedTerm.Store(0)
	return batch.Delete([]byte(resumedTermKey), nil)
}
