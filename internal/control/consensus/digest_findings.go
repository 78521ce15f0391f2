package consensus

import (
	"fmt"
	"slices"

	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

const findingsKey = "\x00findings"

// digestFindings is the part of a digestTable that outlasts a restart. It is a record of the store that it
// describes, so a snapshot carries it to the receiver.
type digestFindings struct{ conflicts, unconfirmedCopies []uint64 }

func (f digestFindings) equals(other digestFindings) bool {
	return slices.Equal(f.conflicts, other.conflicts) && slices.Equal(f.unconfirmedCopies, other.unconfirmedCopies)
}

func (s *Store) readFindings() error {
	return s.readValue(findingsKey, func(decoder *protocol.Decoder) {
		s.savedFindings = digestFindings{decoder.ReadIDs(), decoder.ReadIDs()}
	})
}

func (s *Store) writeFindings(findings digestFindings) error {
	return s.saveValue(findingsKey, protocol.AppendIDs(protocol.AppendIDs(nil, findings.conflicts), findings.unconfirmedCopies))
}

// needsSecondDigest reports a conflict, or a store that may be damaged without a trace.
func (f digestFindings) needsSecondDigest() bool {
	return len(f.conflicts) > 0 || slices.ContainsFunc(f.unconfirmedCopies, isStoreInDoubt)
}

// HasDiverged reports that the replica's state differs from a voter's or has tables of an earlier release that await
// their first scrub, and that no independent voter confirms it. It takes no lock.
func (r *Replica) HasDiverged() bool { return r.scrub.hasDiverged.Load() }

// CheckIndependence fails while the replica's state is a copy of another's that no scrub has confirmed. Such a replica
// must not count toward the two that a deletion needs. It takes no lock, and follows the read that it checks.
func (r *Replica) CheckIndependence() error {
	if r.scrub.isUnconfirmed.Load() {
		return fmt.Errorf("%w: no scrub has confirmed the snapshot that replica %#x of group %d installed", ErrUnavailable, r.ID(), r.GroupID())
	}
	return nil
}

// HasUnrecordedCopies reports a store of release 0.1.0 that no scrub has confirmed. It may share damage with a peer.
func (r *Replica) HasUnrecordedCopies() bool {
	r.host.mutex.Lock()
	defer r.host.mutex.Unlock()
	return slices.Contains(r.scrub.digests.unconfirmedCopies[r.ID()], unrecordedCopies)
}

// restoreFindings starts the digest table of r.machineStore. The caller holds Host.mutex.
func (r *Replica) restoreFindings() {
	s, saved := &r.scrub, r.machineStore.savedFindings
	s.digests, s.comparisons = newDigestTable(r.ID()), map[uint64]protocol.Digest{}
	s.digests.unconfirmedCopies[r.ID()] = slices.Clone(saved.unconfirmedCopies)
	for _, id := range s.initialDoubts {
		s.digests.addUnconfirmedCopy(id, 0)
	}
	for _, id := range saved.conflicts {
		s.digests.isConflicting[id] = id != r.ID()
	}
	s.hasDiverged.Store(digestFindings{saved.conflicts, s.digests.unconfirmedCopies[r.ID()]}.needsSecondDigest())
	s.isUnconfirmed.Store(s.isReplacing || slices.Contains(saved.unconfirmedCopies, r.ID()))
	if !saved.equals(digestFindings{}) || len(s.initialDoubts) > 0 {
		s.dueTick = 0
	}
	s.initialDoubts = nil
}

// getFindings runs under Host.mutex.
func (r *Replica) getFindings() digestFindings {
	digests := &r.scrub.digests
	return digestFindings{digests.listConflicts(r.Status().Membership.ListVoters()), slices.Clone(digests.unconfirmedCopies[r.ID()])}
}

// publishFindings follows a change of the digest table or of the voters. The caller holds Host.mutex.
func (r *Replica) publishFindings() {
	findings, voters := r.getFindings(), r.Status().Membership.ListVoters()
	r.scrub.hasDiverged.Store(findings.needsSecondDigest() && !r.scrub.digests.isConfirmedAfter(0, voters))
	r.scrub.isUnconfirmed.Store(r.scrub.isReplacing || r.store != r.machineStore || slices.Contains(findings.unconfirmedCopies, r.ID()))
	if !findings.equals(r.machineStore.savedFindings) {
		r.snapshotTask.Schedule(0)
	}
}

// saveFindings runs on the snapshot task, which orders it before the first read of an unconfirmed snapshot.
func (r *Replica) saveFindings() {
	r.host.mutex.Lock()
	store, findings := r.machineStore, r.getFindings()
	isSaved := findings.equals(store.savedFindings)
	store.savedFindings = findings
	store.Retain()
	r.host.mutex.Unlock()
	defer store.Release()
	if isSaved {
		return
	}
	if err := store.writeFindings(findings); err != nil { // Pebble continues a flush that has timed out.
		r.logger.Error("saving the findings of the scrub failed", "error", err)
	}
}
