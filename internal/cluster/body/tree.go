package body

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"lukechampine.com/blake3/guts"
)

const (
	// ChunkSize is the unit in which a body is verified. The last chunk may be shorter.
	ChunkSize = 64 << 10
	// simdSize is the input of one call of the library's vector code.
	simdSize = guts.MaxSIMD * guts.ChunkSize
)

// Range is the bytes of a body from Start up to, and not including, End.
type Range struct{ Start, End int }

// Len returns the number of bytes.
func (r Range) Len() int { return r.End - r.Start }

// AlignToChunks returns the smallest range of whole chunks that contains r, in a body of size bytes.
func (r Range) AlignToChunks(size int) Range {
	return Range{r.Start / ChunkSize * ChunkSize, min(countChunks(r.End)*ChunkSize, size)}
}

// DeriveRangeKey returns a name for a range of the body, for use in caches. The range changes bytes 8 to 23, so equal
// keys for different ranges need hashes that agree in their other 16 bytes and have a chosen difference in these.
func (h Hash) DeriveRangeKey(r Range) Hash {
	const oddMultiplier = 0x9e3779b97f4a7c15 // spreads a body's ranges over the slots of a RecentSet
	bounds := uint64(r.End)<<32 | uint64(r.Start)
	spread := bounds * oddMultiplier
	binary.LittleEndian.PutUint64(h[8:], binary.LittleEndian.Uint64(h[8:])^spread^spread>>19)
	binary.LittleEndian.PutUint64(h[16:], binary.LittleEndian.Uint64(h[16:])^bounds)
	return h
}

func countChunks(size int) int { return (size + ChunkSize - 1) / ChunkSize }

// Tree is the concatenated BLAKE3 subtree hashes (chaining values) of a body's chunks. They merge to the body's hash,
// so a tree needs no checksum and no trust in its source. A body of one chunk has none.
type Tree []byte

// GetTreeSize returns the length of the Tree of a body of size bytes.
func GetTreeSize(size int) int {
	if size <= ChunkSize {
		return 0
	}
	return countChunks(size) * HashSize
}

// Verify returns an error that wraps ErrCorrupt unless t belongs to the body with that hash and size.
func (t Tree) Verify(hash Hash, size int) error {
	if len(t) == 0 || len(t) != GetTreeSize(size) || getRootHash(t.mergeSubtrees()) != hash {
		return fmt.Errorf("%w: %d bytes of subtree hashes do not match hash %s", ErrCorrupt, len(t), hash)
	}
	return nil
}

// VerifyChunk returns an error that wraps ErrCorrupt unless chunk is the one at offset. t must be verified.
func (t Tree) VerifyChunk(chunk []byte, offset int) error {
	if guts.ChainingValue(compressSubtree(chunk, offset)) != t[offset/ChunkSize*HashSize:][:HashSize].getChainingValue() {
		return fmt.Errorf("%w: the chunk at offset %d does not match its subtree hash", ErrCorrupt, offset)
	}
	return nil
}

func (t Tree) appendSubtree(root guts.Node) Tree {
	for _, word := range guts.ChainingValue(root) {
		t = binary.LittleEndian.AppendUint32(t, word)
	}
	return t
}

// mergeSubtrees requires at least two subtree hashes.
func (t Tree) mergeSubtrees() guts.Node {
	split := getLeftSize(len(t))
	return guts.ParentNode(t[:split].getChainingValue(), t[split:].getChainingValue(), &guts.IV, 0)
}

func (t Tree) getChainingValue() (value [8]uint32) {
	if len(t) > HashSize {
		return guts.ChainingValue(t.mergeSubtrees())
	}
	for index := range value {
		value[index] = binary.LittleEndian.Uint32(t[4*index:])
	}
	return value
}

// compressSubtree returns the root of the subtree over data, which is at offset in its body.
func compressSubtree(data []byte, offset int) guts.Node {
	if len(data) <= simdSize {
		return guts.CompressSlice(data, &guts.IV, uint64(offset/guts.ChunkSize), 0)
	}
	split := getLeftSize(len(data))
	left, right := compressSubtree(data[:split], offset), compressSubtree(data[split:], offset+split)
	return guts.ParentNode(guts.ChainingValue(left), guts.ChainingValue(right), &guts.IV, 0)
}

// getLeftSize returns the largest power of two below size, at which BLAKE3 splits its input.
func getLeftSize(size int) int { return 1 << (bits.Len(uint(size-1)) - 1) }

func getRootHash(root guts.Node) Hash {
	root.Flags |= guts.FlagRoot
	output := guts.WordsToBytes(guts.CompressNode(root))
	return Hash(output[:HashSize])
}
