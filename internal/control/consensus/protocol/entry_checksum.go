package protocol

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	pb "go.etcd.io/raft/v3/raftpb"
)

// The data of a checksummed entry is checksumMarker, a CRC-32C and the payload. The CRC covers the term, the index, the
// type and the payload. The leader that appends the entry computes it once, and every log and transfer copies it.
//
// Both the type and the marker state that an entry has a checksum. An entry counts as one of an earlier feature level
// only if neither does, so damage to one of them is a mismatch too.
const (
	// checksumMarker starts no payload: only scrub entries start with a zero byte, and text follows it.
	checksumMarker      = "\x00\xc5"
	checksumHeaderBytes = len(checksumMarker) + crc32.Size

	entryChecksummedNormal = pb.EntryType(4)
	// entryChecksummedChange has the payload of pb.EntryConfChangeV2. It takes the library's other type of change,
	// because the library must not campaign while it has an unapplied one.
	entryChecksummedChange = pb.EntryConfChange
)

// ErrEntryDamaged reports a log entry that differs from what its leader appended.
var ErrEntryDamaged = errors.New("log entry does not match its checksum")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// AddChecksum converts an entry without a checksum, whose term and index are final.
func AddChecksum(entry *pb.Entry) {
	entryType, payload := entryChecksummedNormal, entry.GetData()
	if isMembershipChange(entry) {
		entryType = entryChecksummedChange
	}
	entry.Type = &entryType
	header := binary.LittleEndian.AppendUint32([]byte(checksumMarker), computeChecksum(entry, payload))
	entry.Data = bytes.Join([][]byte{header, payload}, nil)
}

// RemoveChecksum returns a verified entry in the form that AddChecksum takes.
func RemoveChecksum(entry *pb.Entry) *pb.Entry {
	entryType := pb.EntryNormal
	if isMembershipChange(entry) {
		entryType = pb.EntryConfChangeV2
	}
	return &pb.Entry{Term: entry.Term, Index: entry.Index, Type: &entryType, Data: getPayload(entry)}
}

// VerifyEntries returns an error that matches ErrEntryDamaged for the first damaged entry.
func VerifyEntries(entries ...*pb.Entry) error {
	for _, entry := range entries {
		if !hasMatchingChecksum(entry) && (hasChecksumMarker(entry) || !hasPlainType(entry)) {
			return fmt.Errorf("term=%d index=%d type=%d: %w", entry.GetTerm(), entry.GetIndex(), entry.GetType(), ErrEntryDamaged)
		}
	}
	return nil
}

// HasChecksum reports that the entry was appended at feature level 3 or later.
func (c Committed) HasChecksum() bool { return hasChecksumMarker(c.entry) }

func hasChecksumMarker(entry *pb.Entry) bool {
	return len(entry.Data) >= checksumHeaderBytes && string(entry.Data[:len(checksumMarker)]) == checksumMarker
}

func hasMatchingChecksum(entry *pb.Entry) bool {
	return hasChecksumMarker(entry) &&
		binary.LittleEndian.Uint32(entry.Data[len(checksumMarker):]) == computeChecksum(entry, getPayload(entry))
}

// computeChecksum adds the fields byte by byte, because a buffer for crc32.Update would escape to the heap.
func computeChecksum(entry *pb.Entry, payload []byte) uint32 {
	checksum := ^uint32(0)
	for _, field := range [...]uint64{entry.GetTerm(), entry.GetIndex(), uint64(uint32(entry.GetType()))} {
		for range 8 {
			checksum, field = castagnoliTable[byte(checksum)^byte(field)]^checksum>>8, field>>8
		}
	}
	return crc32.Update(^checksum, castagnoliTable, payload)
}

func hasPlainType(entry *pb.Entry) bool {
	return entry.GetType() == pb.EntryNormal || entry.GetType() == pb.EntryConfChangeV2
}

// hasUnknownType reports an entry of a later release, as opposed to one whose type is damaged.
func hasUnknownType(entry *pb.Entry) bool {
	isKnown := hasPlainType(entry) || entry.GetType() == entryChecksummedNormal || entry.GetType() == entryChecksummedChange
	return !isKnown && (!hasChecksumMarker(entry) || hasMatchingChecksum(entry))
}

func isMembershipChange(entry *pb.Entry) bool {
	return entry.GetType() == pb.EntryConfChangeV2 || entry.GetType() == entryChecksummedChange
}

// getPayload returns the data that was proposed.
func getPayload(entry *pb.Entry) []byte {
	if hasChecksumMarker(entry) {
		return entry.Data[checksumHeaderBytes:]
	}
	return entry.GetData()
}

// addOwnChecksums converts the entries that this leader has just appended, including the library's empty ones. The
// library's log and its pending messages point to the same entries, and none has left the Node yet.
func (n *Node) addOwnChecksums(entries []*pb.Entry) {
	for _, entry := range entries {
		if n.IsLeader() && entry.GetTerm() == n.getTerm() && n.config.UsesChecksums() {
			AddChecksum(entry)
		}
	}
}

// verifyOwnEntries precedes each use of entries from the replica's log. After a mismatch the Node has no more effects.
func (n *Node) verifyOwnEntries(entries []*pb.Entry) (isIntact bool) {
	if n.logDamage == nil {
		n.logDamage = VerifyEntries(entries...)
		n.isStopped = n.isStopped || n.logDamage != nil
	}
	return n.logDamage == nil
}

// verifyLastEntry precedes a vote or a report, which depends on the position of the last entry.
func (n *Node) verifyLastEntry() (isIntact bool) {
	return n.verifyOwnEntries(n.log.Entries[max(len(n.log.Entries)-1, 0):])
}

// GetLogDamage returns the mismatch that the Node has found in its log, or nil. The caller must then call Stop, and
// restart the replica empty.
func (n *Node) GetLogDamage() error { return n.logDamage }

// Verify checks the entry again, because it may wait in a queue before it is applied.
func (c *Committed) Verify() error { return VerifyEntries(c.entry) }
