package body

import (
	"slices"

	"lukechampine.com/blake3/guts"
)

// Hasher computes the hash and the Tree of a body. The zero value has no input.
type Hasher struct {
	tree      Tree // of the chunks before lastChunk
	lastChunk guts.Node
	size      int
}

// AddChunk takes the next ChunkSize bytes, or the rest of the body.
func (h *Hasher) AddChunk(chunk []byte) {
	if len(chunk) == 0 {
		return
	}
	if h.size > 0 {
		h.tree = h.tree.appendSubtree(h.lastChunk)
	}
	h.lastChunk, h.size = compressSubtree(chunk, h.size), h.size+len(chunk)
}

// Finish follows the last chunk.
func (h *Hasher) Finish() (Hash, Tree) {
	switch {
	case h.size == 0:
		return Sum(nil), nil
	case h.size <= ChunkSize:
		return getRootHash(h.lastChunk), nil
	}
	tree := h.tree.appendSubtree(h.lastChunk)
	return getRootHash(tree.mergeSubtrees()), tree
}

// Verify is Finish for a body whose hash is known. Its error wraps ErrCorrupt.
func (h *Hasher) Verify(expected Hash) (Tree, error) {
	actual, tree := h.Finish()
	return tree, compareHashes(actual, expected, h.size)
}

// SumTree returns the hash and the Tree of data.
func SumTree(data []byte) (Hash, Tree) {
	hasher := Hasher{tree: make(Tree, 0, GetTreeSize(len(data)))}
	for chunk := range slices.Chunk(data, ChunkSize) {
		hasher.AddChunk(chunk)
	}
	return hasher.Finish()
}
