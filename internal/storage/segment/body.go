package segment

import (
	"encoding/binary"
	"hash/crc32"
	"io"

	"github.com/corvane/certkv/internal/body"
)

// Body is one value to store. Hash must equal body.Sum(Data): recovery recomputes it.
type Body struct {
	Hash body.Hash
	Data []byte

	checksum    uint32
	hasChecksum bool
	tree        body.Tree
}

// ReadBody fills destination from source, and computes its hash, tree and checksum in the same pass.
// The error wraps body.ErrCorrupt if all bytes were read, but they do not have the expected hash.
func ReadBody(source io.Reader, destination []byte, expected body.Hash) (Body, error) {
	checksum := checksumBody(expected, nil)
	tree, err := body.ReadAndVerify(source, destination, expected, func(chunk []byte) {
		checksum = crc32.Update(checksum, castagnoli, chunk)
	})
	if err != nil {
		return Body{}, err
	}
	return Body{Hash: expected, Data: destination, checksum: checksum, hasChecksum: true, tree: tree}, nil
}

func (b Body) getChecksum() uint32 {
	if b.hasChecksum {
		return b.checksum
	}
	return checksumBody(b.Hash, b.Data)
}

func (b Body) getTree() body.Tree {
	if b.tree == nil {
		_, b.tree = body.SumTree(b.Data)
	}
	return b.tree
}

// checksumBody is seeded from the hash, so the intact bytes of another body do not match.
func checksumBody(hash body.Hash, data []byte) uint32 {
	return crc32.Update(binary.LittleEndian.Uint32(hash[body.HashSize-4:]), castagnoli, data)
}
