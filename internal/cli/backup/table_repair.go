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

// repairTable corrects one damaged size in table, which would shift every later body. The first body that does not
// match its hash identifies the entry, the pack's size gives the correction, and the table's hash confirms it.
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
		correction -= binary.LittleEndian.Uint32(entry[hashBytes:])
	}
	for entry := range slices.Chunk(entries, int(tableEntryBytes)) {
		size := binary.LittleEndian.Uint32(entry[hashBytes:])
		if int(size) <= len(bodies) && body.Sum(bodies[:size]) == body.Hash(entry) {
			bodies = bodies[size:]
			continue
		}
		if binary.LittleEndian.PutUint32(entry[hashBytes:], size+correction); body.Sum(entries) == tableHash {
			source.repairedHash = body.Hash(entry)
			copy(table, entries)
		}
		break
	}
	return nil
}

// checkTableEntries fails with errUndecodable if a body with one of hashes is readable only through repairTable.
func (x *bodyIndex) checkTableEntries(hashes ...body.Hash) error {
	locations, err := x.findBodies(hashes)
	for _, found := range locations {
		if source := x.packs[found.packIndex]; found.hash == source.repairedHash {
			return fmt.Errorf("the size of %s in %s is %w", found.hash, source.Name, errUndecodable)
		}
	}
	return err
}
