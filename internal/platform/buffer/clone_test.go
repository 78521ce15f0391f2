package buffer

import (
	"bytes"
	"crypto/rand"
	"testing"
)

func TestCloneCopiesEveryPiece(t *testing.T) {
	for _, length := range []int{1, clonePieceBytes, clonePieceBytes + 1, 3 * clonePieceBytes, 3*clonePieceBytes - 1} {
		data := make([]byte, length)
		rand.Read(data)
		if clone := Clone(data); !bytes.Equal(clone, data) || &clone[0] == &data[0] {
			t.Fatalf("Clone of %d bytes is not a separate, equal slice", length)
		}
	}
}
