package simulation

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// placementRecord is what the oracle knows about the placement of a put, which may differ between its attempts.
type placementRecord struct {
	// candidates has one entry for each attempt that was not refused, until a get shows the head.
	candidates []body.Placement
	isObserved bool
}

// findStorageID reports false while more than one of the put's ids may have committed, or none.
func (w *world) findStorageID(put *operation) (id body.StorageID, isKnown bool) {
	candidates := w.oracle.placements[put].candidates
	if len(candidates) == 0 || slices.Min(candidates) != slices.Max(candidates) {
		return id, false
	}
	return put.hash.GetStorageID(candidates[0]), true
}

func (w *world) addCandidate(put *operation, placement body.Placement) {
	if record := w.oracle.placements[put]; !record.isObserved {
		w.oracle.placements[put] = placementRecord{candidates: append(record.candidates, placement)}
	}
}

func (w *world) removeCandidate(put *operation, placement body.Placement) {
	record := w.oracle.placements[put]
	if index := slices.Index(record.candidates, placement); index >= 0 && !record.isObserved {
		w.oracle.placements[put] = placementRecord{candidates: slices.Delete(record.candidates, index, index+1)}
	}
}

// observePlacement takes the head that a get has returned. An expiry update must keep the id of the put that it updates.
func (w *world) observePlacement(head *wire.Head, writer *operation) {
	put, placement := w.findPut(head.Metadata), body.Placement(head.Placement)
	if candidates := w.oracle.placements[put].candidates; !slices.Contains(candidates, placement) {
		w.reportViolation(CertifiedHeads, "%s has placement %d, but its receipts are for %v", writer, placement, candidates)
	}
	if placement != body.PlacedByHash {
		w.recordEvent("chosen placement was read")
	}
	observed := placementRecord{[]body.Placement{placement}, true}
	w.oracle.placements[put], w.oracle.placements[writer] = observed, observed
}

// findValue returns the bytes that id names.
func (w *world) findValue(id body.StorageID) []byte {
	isNamed := func(hash body.Hash, size int) bool { // The last byte excludes most values without the cost of an error.
		return hash[len(hash)-1] == id[len(id)-1] && id.VerifyHash(hash, size) == nil
	}
	for hash, value := range w.history.smallValues { // At most one matches, so the order does not matter.
		if isNamed(hash, len(value)) {
			return value
		}
	}
	index := slices.IndexFunc(w.history.operations, func(o *operation) bool { return o.value != nil && isNamed(o.hash, o.size) })
	return w.history.operations[index].value
}

// findCopy returns the offset of the last intact copy of id in a storage node's file, or -1. Other ids may name the same value.
func findCopy(name string, content []byte, id body.StorageID, value []byte) int {
	if !strings.HasSuffix(name, ".segment") {
		if !strings.Contains(name, id.String()) {
			return -1
		}
		return bytes.Index(content, value)
	}
	const recordHeaderSize = 12 // The README of package segment has the layout.
	sizeWord, lastOffset := uint32(len(value)), -1
	sizeWords := []uint32{1<<31 | uint32(id.GetPlacement().GetPrefix())<<14 | sizeWord}
	if id == body.ComputeStorageID(value) {
		sizeWords = append(sizeWords, sizeWord)
	}
	for _, word := range sizeWords {
		encoded := binary.LittleEndian.AppendUint32(nil, word)
		for start := bytes.LastIndex(content, encoded); start >= 0; start = bytes.LastIndex(content[:start], encoded) {
			if bytes.HasPrefix(content[min(start+recordHeaderSize, len(content)):], value) {
				lastOffset = max(lastOffset, start+recordHeaderSize)
			}
		}
	}
	return lastOffset
}
