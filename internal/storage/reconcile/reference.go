package reconcile

import (
	"bytes"

	"github.com/corvane/certkv/internal/body"
)

// reference names a body that a head needs.
type reference struct {
	hash body.Hash
	size uint32
}

func compareHashes(a, b *body.Hash) int { return bytes.Compare(a[:], b[:]) }

func compareReferences(a, b reference) int { return compareHashes(&a.hash, &b.hash) }

func sumSizes(references []reference) (byteCount int64) {
	for index := range references {
		byteCount += int64(references[index].size)
	}
	return byteCount
}

func concatenateHashes(references []reference) []byte {
	hashes := make([]byte, 0, len(references)*body.HashSize)
	for index := range references {
		hashes = append(hashes, references[index].hash[:]...)
	}
	return hashes
}
