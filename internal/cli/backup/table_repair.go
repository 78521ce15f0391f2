package backup

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/corvane/certkv/internal/cluster/body"
)

// repairTable corrects one damaged hash in table, or one size, which would shift every later body. The first body that does not
// match its hash identifies the entry, the pack's size gives the correction, and the table's hash confirms it.
// Wider damage is left to realignTable.
func (r *Repository) repairTable(ctx context.Context, source *pack, table []byte) error {
	bodies := make([]byte, source.Size-int64(len(table)))
	if err := r.readPackRange(ctx, source, int64(len(table)), bodies); errors.Is(err, fs.ErrNotExist) || errors.Is(err, errUnreadable) {
		return nil
	} else if err != nil {
		return err
	}
	entries, tableHash := slices.Clone(table[:int64(len(table))-hashBytes]), body.Hash(table[int64(len(table))-hashBytes:])
	correction := uint32(len(bodies))
	for entry := range slices.Chunk(entries, int(tableEntryBytes)) {
		correction -= uint32(getEntrySize(entry))
	}
	var offset int64
	for entry := range slices.Chunk(entries, int(tableEntryBytes)) {
		size := getEntrySize(entry)
		if hasBodyAt(bodies, offset, entry) {
			offset += size
			continue
		}
		if correction != 0 {
			binary.LittleEndian.PutUint32(entry[hashBytes:], uint32(size)+correction)
		} else if offset+size <= int64(len(bodies)) {
			hash := body.Sum(bodies[offset : offset+size])
			copy(entry, hash[:])
		}
		if body.Sum(entries) == tableHash {
			source.repairedHash = body.Hash(entry)
			copy(table, entries)
			return nil
		}
		break
	}
	realignTable(slices.Collect(slices.Chunk(table[:len(entries)], int(tableEntryBytes))), bodies)
	return nil
}

// realignTable recovers the offsets after damaged sizes by counting from the end of bodies. It clears the entries that
// are confirmed from neither end, and gives the first of them the size of the gap.
func realignTable(entries [][]byte, bodies []byte) {
	gapStartIndex, gapEndIndex, gapStart, gapEnd := 0, len(entries), int64(0), int64(len(bodies))
	var offset int64
	for index, entry := range entries {
		// An empty body matches at every offset, so it cannot confirm the sizes before it.
		if size := getEntrySize(entry); (size > 0 || index == gapStartIndex) && hasBodyAt(bodies, offset, entry) {
			gapStartIndex, gapStart = index+1, offset+size
		}
		offset += getEntrySize(entry)
	}
	if offset == int64(len(bodies)) {
		return
	}
	offset = gapEnd
	for index := len(entries) - 1; index > gapStartIndex; index-- {
		if offset -= getEntrySize(entries[index]); offset >= gapStart && hasBodyAt(bodies, offset, entries[index]) {
			gapEndIndex, gapEnd = index, offset
		}
	}
	if gap := entries[gapStartIndex:gapEndIndex]; len(gap) > 0 {
		for _, entry := range gap {
			clear(entry)
		}
		binary.LittleEndian.PutUint32(gap[0][hashBytes:], uint32(gapEnd-gapStart))
	}
}

func getEntrySize(entry []byte) int64 { return int64(binary.LittleEndian.Uint32(entry[hashBytes:])) }

func hasBodyAt(bodies []byte, offset int64, entry []byte) bool {
	end := offset + getEntrySize(entry)
	return end <= int64(len(bodies)) && body.Sum(bodies[offset:end]) == body.Hash(entry)
}

// checkTableEntries fails with errUndecodable if a body with one of hashes is readable only through repairTable.
func (x *bodyIndex) checkTableEntries(hashes ...body.Hash) error {
	locations, err := x.findBodies(hashes)
	for _, found := range locations {
		if source := x.packs[found.packIndex]; found.hash == source.repairedHash {
			return fmt.Errorf("the table entry of %s in %s is %w", found.hash, source.Name, errUndecodable)
		}
	}
	return err
}
