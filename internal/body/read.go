package body

import (
	"io"
	"sync"

	"lukechampine.com/blake3"
)

// readPieceSize fits into the L2 cache together with the buffers below the source.
const readPieceSize = 128 << 10

var hasherPool = sync.Pool{New: func() any { return blake3.New(HashSize, nil) }}

// ReadAndSum fills destination from source like io.ReadFull, and returns its hash. It hashes each piece,
// and passes it to observe unless that is nil, while the piece is in the CPU's cache: BLAKE3 reads 16 chunks
// in parallel, which takes twice as long from memory. See journal/large-values.md.
func ReadAndSum(source io.Reader, destination []byte, observe func(piece []byte)) (hash Hash, count int, err error) {
	var hasher *blake3.Hasher
	if len(destination) > hashWriteSize {
		hasher = hasherPool.Get().(*blake3.Hasher)
		defer hasherPool.Put(hasher)
		hasher.Reset()
	}
	for count < len(destination) {
		piece := destination[count:min(count+readPieceSize, len(destination))]
		pieceCount, err := io.ReadFull(source, piece)
		count += pieceCount
		if err == io.EOF && count > 0 {
			return Hash{}, count, io.ErrUnexpectedEOF
		} else if err != nil {
			return Hash{}, count, err
		}
		if observe != nil {
			observe(piece)
		}
		if hasher != nil {
			writeSerially(hasher, piece)
		}
	}
	if hasher == nil {
		return Sum(destination), count, nil
	}
	hasher.Sum(hash[:0])
	return hash, count, nil
}
