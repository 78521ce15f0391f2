package consensus

import (
	"fmt"
	"path/filepath"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

// catalog lists the files of a checkpoint. It is chunk 0 of a snapshot, and the further chunks are the concatenation of
// those files that the receiver lacks.
type catalog []catalogFile

type catalogFile struct {
	name      string
	byteCount int64
	hash      uint64 // of the page checksums
}

func hashPageChecksums(checksums []byte) uint64 { return xxhash.Sum64(checksums) }

func (c catalog) encode() (data []byte) {
	for _, file := range c {
		data = protocol.AppendUints(protocol.AppendBytes(data, []byte(file.name)), uint64(file.byteCount), file.hash)
	}
	return data
}

func decodeCatalog(data []byte) (files catalog, err error) {
	decoder := protocol.NewDecoder(data)
	for decoder.HasMore() {
		file := catalogFile{string(decoder.ReadBytes()), int64(decoder.ReadUint()), decoder.ReadUint()}
		if !filepath.IsLocal(file.name) || strings.Contains(file.name, "/") || file.byteCount < 0 {
			return nil, fmt.Errorf("catalog has name=%q and byte_count=%d: %w", file.name, file.byteCount, protocol.ErrMalformed)
		}
		files = append(files, file)
	}
	return files, decoder.Err()
}

// selectFiles skips indexes that the catalog does not have.
func (c catalog) selectFiles(indexes []uint64) (selected catalog) {
	for _, index := range indexes {
		if index < uint64(len(c)) {
			selected = append(selected, c[index])
		}
	}
	return selected
}

func (c catalog) countBytes() (byteCount int64) {
	for _, file := range c {
		byteCount += file.byteCount
	}
	return byteCount
}
