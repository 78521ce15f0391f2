package consensus

import (
	"slices"

	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

// These stand among the unconfirmed copies for a doubt about the store itself. No replica has such an id.
const (
	// unrecordedCopies are those of release 0.1.0, which kept no list of them.
	unrecordedCopies = 0
	// unverifiedTables had no page checksums at a start, so they may have blocks of older tables.
	unverifiedTables = 1 << 32
)

func isStoreInDoubt(id uint64) bool { return id == unrecordedCopies || id == unverifiedTables }

// digestTable compares a replica's digest with those of its group's voters. Its methods take sorted voters.
type digestTable struct {
	ownID  uint64
	latest map[uint64]protocol.Digest // by replica id
	// isConflicting has the result of the last comparison with each voter, so it outlasts the start of a scrub.
	isConflicting map[uint64]bool
	// unconfirmedCopies has, by sender, the receivers of snapshots that no later scrub has confirmed.
	// A receiver inherits the list, which names it, and adds nothing to a majority until a scrub confirms it.
	unconfirmedCopies map[uint64][]uint64
	// lastCopyIndex is the newest scrub at the start of the last snapshot. Only a later one confirms a copy.
	lastCopyIndex uint64
}

func newDigestTable(ownID uint64) digestTable {
	return digestTable{ownID, map[uint64]protocol.Digest{}, map[uint64]bool{}, map[uint64][]uint64{}, 0}
}

// getOwnDigest returns the zero value before the first scan of the store.
func (t *digestTable) getOwnDigest() protocol.Digest { return t.latest[t.ownID] }

func hasHash(digest protocol.Digest) bool { return digest.Index != 0 && !digest.IsUnreadable }

func (t *digestTable) addDigest(from uint64, digest protocol.Digest, voters []uint64) {
	if digest.Index >= t.latest[from].Index {
		t.latest[from] = digest
	}
	own := t.getOwnDigest()
	for id, other := range t.latest {
		if id != t.ownID && !slices.Contains(voters, id) {
			t.removeReplica(id)
		} else if other.Index == own.Index && hasHash(own) && hasHash(other) {
			t.isConflicting[id] = other != own
		}
	}
	if t.hasMajority(own, voters) {
		clear(t.isConflicting)
		isConfirmed := func(id uint64) bool {
			return isStoreInDoubt(id) || t.latest[id] == own && (id == t.ownID || own.Index > t.lastCopyIndex)
		}
		t.unconfirmedCopies[t.ownID] = slices.DeleteFunc(t.unconfirmedCopies[t.ownID], isConfirmed)
	}
}

func (t *digestTable) addUnconfirmedCopy(receiverID, scannedIndex uint64) {
	t.lastCopyIndex = max(scannedIndex, t.getOwnDigest().Index)
	if copies := t.unconfirmedCopies[t.ownID]; !slices.Contains(copies, receiverID) {
		t.unconfirmedCopies[t.ownID] = append(copies, receiverID)
	}
}

// listIndependent returns those of replicaIDs that none of them reports as an unconfirmed copy.
func (t *digestTable) listIndependent(replicaIDs []uint64) []uint64 {
	return filterVoters(replicaIDs, func(id uint64) bool {
		return !slices.ContainsFunc(replicaIDs, func(sender uint64) bool { return slices.Contains(t.unconfirmedCopies[sender], id) })
	})
}

// canConfirmCopy reports whether a scrub of the available voters can confirm a copy among them.
func (t *digestTable) canConfirmCopy(available, voters []uint64) bool {
	independentCount := len(t.listIndependent(available))
	return independentCount < len(available) && (independentCount > len(voters)/2 || len(available) == len(voters))
}

func (t *digestTable) removeReplica(replicaID uint64) {
	delete(t.latest, replicaID)
	delete(t.isConflicting, replicaID)
	delete(t.unconfirmedCopies, replicaID)
}

func filterVoters(voters []uint64, predicate func(replicaID uint64) bool) []uint64 {
	return slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool { return !predicate(id) })
}

func (t *digestTable) listVotersWith(digest protocol.Digest, voters []uint64) []uint64 {
	return filterVoters(voters, func(id uint64) bool { return t.latest[id] == digest })
}

func (t *digestTable) listConflicts(voters []uint64) []uint64 {
	return filterVoters(voters, func(id uint64) bool { return t.isConflicting[id] })
}

func (t *digestTable) hasMajority(digest protocol.Digest, voters []uint64) bool {
	return t.hasAgreement(digest, voters, len(voters)/2+1)
}

// hasAgreement reports whether all voters have digest, or minVoterCount that are not unconfirmed copies.
func (t *digestTable) hasAgreement(digest protocol.Digest, voters []uint64, minVoterCount int) bool {
	agreeing := t.listVotersWith(digest, voters)
	return hasHash(digest) && (len(t.listIndependent(agreeing)) >= minVoterCount || len(agreeing) == len(voters))
}

// isConfirmedAfter reports whether a second voter, if the group has one, had this replica's state after index.
func (t *digestTable) isConfirmedAfter(index uint64, voters []uint64) bool {
	own := t.getOwnDigest()
	return own.Index > index && t.hasAgreement(own, voters, 2)
}

// hasBetterSender reports whether the last scrub found this store unreadable, and that of one of replicaIDs readable.
func (t *digestTable) hasBetterSender(replicaIDs []uint64) bool {
	own := t.getOwnDigest()
	return own.IsUnreadable && slices.ContainsFunc(replicaIDs, func(id uint64) bool { return t.latest[id].Index == own.Index && hasHash(t.latest[id]) })
}

// hasUnreadableStore reports whether the last scrub found the store of a replica on nodeID unreadable.
func (t *digestTable) hasUnreadableStore(nodeID uint32) bool {
	for id, digest := range t.latest {
		if GetReplicaNodeID(id) == nodeID && digest.IsUnreadable {
			return true
		}
	}
	return false
}

// shouldReplaceStore reports whether a majority has another state than this replica. An unreadable store is also
// replaced if all readable ones agree, but only one per scrub, because two empty replicas may be unable to rejoin.
func (t *digestTable) shouldReplaceStore(voters []uint64) bool {
	own := t.getOwnDigest()
	unreadable := t.listVotersWith(protocol.Digest{Index: own.Index, IsUnreadable: true}, voters)
	isFirstUnreadable := len(unreadable) > 0 && unreadable[0] == t.ownID
	return slices.ContainsFunc(voters, func(id uint64) bool {
		other := t.latest[id]
		if other.Index != own.Index || other == own || !hasHash(other) {
			return false
		}
		isUnanimous := len(t.listVotersWith(other, voters))+len(unreadable) == len(voters)
		return t.hasMajority(other, voters) || isFirstUnreadable && isUnanimous
	})
}
