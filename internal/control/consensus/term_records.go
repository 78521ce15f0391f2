package consensus

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

// A store records the term of each entry without data under its index. Every term starts with such an entry, so
// the records give the term of any applied entry, long after the log has dropped it.
const termKeyPrefix = "\x00term"

func makeTermKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(termKeyPrefix), index)
}

func writeTermRecord(batch *pebble.Batch, position protocol.Position) error {
	return batch.Set(makeTermKey(position.Index), protocol.AppendUints(nil, position.Term), nil)
}

// readTerm returns the term of the applied entry at index, or 0 if it precedes the first record.
func (s *Store) readTerm(index uint64) (term uint64, err error) {
	iterator, err := s.DB.NewIter(&pebble.IterOptions{LowerBound: makeTermKey(0), UpperBound: makeTermKey(index + 1)})
	if err != nil {
		return 0, err
	}
	if iterator.Last() {
		term = protocol.NewDecoder(iterator.Value()).ReadUint()
	}
	return term, iterator.Close()
}

// haltUnlessExtendedBy halts the replica if the snapshot that leaderID took at position is of another history.
func (r *Replica) haltUnlessExtendedBy(snapshot *Store, position protocol.Position, leaderID uint64) error {
	committed := r.lock().GetCommitPosition()
	r.host.unlock()
	term, err := snapshot.readTerm(committed.Index)
	if err == nil && committed.Index <= position.Index && term != 0 && term != committed.Term {
		r.Halt(Conflict{Witness: r.ID(), Leader: leaderID, Index: committed.Index})
	}
	return err
}
