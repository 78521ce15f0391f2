package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// blockTailBytes at the end of each read of Pebble contain the checksum of the block or footer.
const blockTailBytes = 16

// getBitFlipDifferences returns the values by which one flipped bit can change the CRC-32 of a page. Each depends only
// on the bit's distance from the end, so they also hold for a partial page.
var getBitFlipDifferences = sync.OnceValue(func() map[uint32]bool {
	differences, page := map[uint32]bool{}, make([]byte, checksumPageBytes)
	intact := crc32.ChecksumIEEE(page)
	for bit := range 8 * len(page) {
		page[bit/8] = 1 << (bit % 8)
		differences[intact^crc32.ChecksumIEEE(page)] = true
		page[bit/8] = 0
	}
	return differences
})

// OpenDamagedTable opens a table for a salvage, which must reject the blocks of an older table but lose few others.
// So it verifies only the page with a block's own checksum, which then proves the rest, and tolerates one flipped bit there.
func OpenDamagedTable(filesystem vfs.FS, path string) (vfs.File, error) {
	file, err := (&checksummedFS{FS: filesystem}).Open(path)
	if table, isTable := file.(*verifiedTable); isTable {
		if checksums, isKnown := table.fs.getChecksums(path); isKnown {
			return &damagedTable{table.File, checksums}, nil
		}
	}
	return file, err
}

type damagedTable struct {
	vfs.File
	checksums []byte
}

func (t *damagedTable) ReadAt(data []byte, offset int64) (int, error) {
	count, err := t.File.ReadAt(data, offset)
	end := offset + int64(count)
	for pageIndex := max(offset, end-blockTailBytes) / checksumPageBytes; pageIndex*checksumPageBytes < end; pageIndex++ {
		if err := t.verifyPage(pageIndex); err != nil {
			return 0, err
		}
	}
	return count, err
}

func (t *damagedTable) verifyPage(pageIndex int64) error {
	var page [checksumPageBytes]byte
	count, err := t.File.ReadAt(page[:], pageIndex*checksumPageBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if position := int(pageIndex) * crc32.Size; position < len(t.checksums) {
		difference := binary.BigEndian.Uint32(t.checksums[position:]) ^ crc32.ChecksumIEEE(page[:count])
		if difference == 0 || getBitFlipDifferences()[difference] {
			return nil
		}
	}
	return fmt.Errorf("page %d does not match its checksum: %w", pageIndex, errStoreDamaged)
}
