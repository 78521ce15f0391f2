package body

import "io"

// ReadChunks fills destination from source like io.ReadFull, and stops at an error of visit. It passes each chunk to
// visit while the chunk is in the CPU's cache: BLAKE3 takes twice as long from memory.
// Reads may pass the end of a chunk, so that the source can decrypt whole records into destination.
func ReadChunks(source io.Reader, destination []byte, visit func(chunk []byte, offset int) error) error {
	for offset, filledSize := 0, 0; offset < len(destination); offset += ChunkSize {
		chunk := destination[offset:min(offset+ChunkSize, len(destination))]
		count, err := io.ReadAtLeast(source, destination[filledSize:], offset+len(chunk)-filledSize)
		if filledSize += count; err == io.EOF && filledSize > 0 {
			return io.ErrUnexpectedEOF
		} else if err != nil {
			return err
		}
		if err := visit(chunk, offset); err != nil {
			return err
		}
	}
	return nil
}

// ReadAndVerify fills destination with a whole body. The error wraps ErrCorrupt if all bytes were read, but they do
// not have the expected hash.
func ReadAndVerify(source io.Reader, destination []byte, expected Hash) (Tree, error) {
	hasher := Hasher{tree: make(Tree, 0, GetTreeSize(len(destination)))}
	err := ReadChunks(source, destination, func(chunk []byte, _ int) error {
		hasher.AddChunk(chunk)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return hasher.Verify(expected)
}
