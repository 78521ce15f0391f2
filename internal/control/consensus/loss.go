package consensus

import "github.com/corvane/certkv/internal/control/consensus/protocol"

// LossRecorder is a StateMachine that must learn that its group may have lost committed entries.
type LossRecorder interface {
	// BuildLossEntry returns the entry that a leader applies before it serves without the voters on nodeIDs. The
	// entry may be applied more than once. The method may be called at any time, and must not block.
	BuildLossEntry(nodeIDs []uint32) []byte
}

func (o *replicaOutput) BuildLossEntry(nodeIDs []uint32) []byte {
	if recorder, ok := o.options.Machine.(LossRecorder); ok {
		return recorder.BuildLossEntry(nodeIDs)
	}
	return nil
}

// Conflict proves that a group has two histories: the log of the replica Leader lacks an entry at or before Index
// that the replica Witness has committed. The group halts until DeclareLost excludes one of the histories.
type Conflict = protocol.Conflict

// GetConflict returns the conflict for which the replica has halted, or nil.
func (r *Replica) GetConflict() *Conflict {
	defer r.host.unlock()
	return r.lock().GetConflict()
}

// Halt restores a conflict that GetConflict returned before a restart.
func (r *Replica) Halt(conflict Conflict) {
	defer r.host.unlock()
	r.lock().Halt(conflict)
}

// CancelConvergence stops a leader from pursuing the target of ConvergeVoters.
func (r *Replica) CancelConvergence() {
	defer r.host.unlock()
	r.lock().CancelConvergence()
}

// RecheckRemoval asks the peers again if one of them has reported this replica's removal, which its own log lacks.
func (r *Replica) RecheckRemoval() {
	defer r.host.unlock()
	r.lock().RecheckRemoval()
}

// IsRemovalConfirmed reports whether this replica's own log, or at least half of the group's voters, has its removal.
func (r *Replica) IsRemovalConfirmed() bool {
	defer r.host.unlock()
	return r.lock().IsRemovalConfirmed()
}
