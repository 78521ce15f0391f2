package bodycache

import "github.com/corvane/certkv/internal/cluster/body"

// MaxWholeSize is the size of a piece, and so the size up to which a body is one piece.
const MaxWholeSize = 1 << 20

// FindPiece returns the piece that contains offset, in a body of size bytes. A body is fetched and cached by piece.
func FindPiece(size, offset int) body.Range {
	start := offset / MaxWholeSize * MaxWholeSize
	return body.Range{Start: start, End: min(start+MaxWholeSize, size)}
}

// Key names a piece of a body, or a part of one piece.
type Key struct {
	Hash  body.Hash
	Size  int // of the whole body
	Range body.Range
}

// NewKey names a whole body.
func NewKey(hash body.Hash, size int) Key { return Key{hash, size, body.Range{End: size}} }

func (k Key) getEntryHash() body.Hash {
	if k.Range.Len() == k.Size {
		return k.Hash
	}
	return k.Hash.DeriveRangeKey(k.Range)
}

// Get returns the bytes of key, which must not be modified. They keep up to a piece alive.
func (c *Cache) Get(key Key) ([]byte, bool) {
	class, piece := c.getClass(key.Size), FindPiece(key.Size, key.Range.Start)
	data, ok := class.get(Key{key.Hash, key.Size, piece}.getEntryHash())
	switch {
	case piece == key.Range:
		return data, ok
	case ok && len(data) == piece.Len():
		return data[key.Range.Start-piece.Start:][:key.Range.Len()], true
	}
	return class.get(key.getEntryHash())
}

// Offer caches a copy of fetched bytes, if they are likely to be read again.
func (c *Cache) Offer(key Key, data []byte) { c.getClass(key.Size).offer(key.getEntryHash(), data) }

func (c largeBodies) evictPieces(hash body.Hash, size int) {
	for key := (Key{Hash: hash, Size: size}); key.Range.End < size; {
		key.Range = FindPiece(size, key.Range.End)
		c.entries.Invalidate(key.getEntryHash())
	}
}
