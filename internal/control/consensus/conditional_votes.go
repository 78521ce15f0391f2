package consensus

import (
	"maps"
	"slices"

	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

// deferConditionalVote reports whether e is a vote that counts only if this replica has a certain entry. The check may
// read the store, so a task makes it. The caller holds Host.mutex.
func (r *Replica) deferConditionalVote(e *protocol.Envelope) bool {
	_, isConditional := protocol.GetVoteCondition(e)
	if isConditional {
		r.conditionalVotes[e.From] = *e
		r.voteTask.Schedule(0)
	}
	return isConditional
}

func (r *Replica) runVoteTask() {
	r.lock()
	votes := r.conditionalVotes
	r.conditionalVotes = map[uint64]protocol.Envelope{}
	r.host.unlock()
	for _, voterID := range slices.Sorted(maps.Keys(votes)) {
		vote := votes[voterID]
		position, _ := protocol.GetVoteCondition(&vote)
		if hasEntry, err := r.HasEntry(position.Term, position.Index); err == nil && hasEntry {
			r.lock().Receive(&vote)
			r.host.unlock()
		}
	}
}

// HasEntry reports whether the replica's entry at index has term. A salvaged state has no terms of earlier entries,
// and counts as having all of them.
func (r *Replica) HasEntry(term, index uint64) (bool, error) {
	appliedIndex := r.Status().AppliedIndex
	storedTerm, err := r.ReadEntryTerm(index)
	return storedTerm == term || storedTerm == 0 && index <= appliedIndex, err
}
