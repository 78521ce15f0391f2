package buffer

import (
	"bytes"
	"runtime"
)

const clonePieceBytes = 256 << 10

// Clone is bytes.Clone for data that may be large. One long copy cannot be preempted, and takes over 100 ms if
// it faults pages in. A garbage collection would wait for it, and most other goroutines for the collection.
func Clone(data []byte) []byte {
	if len(data) <= clonePieceBytes {
		return bytes.Clone(data)
	}
	clone := make([]byte, len(data))
	for offset := 0; offset < len(data); offset += clonePieceBytes {
		runtime.Gosched()
		copy(clone[offset:], data[offset:min(offset+clonePieceBytes, len(data))])
	}
	return clone
}
