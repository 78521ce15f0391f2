package reconcile

import (
	"bytes"

	"github.com/corvane/certkv/internal/cluster/body"
)

// reference names a body that a head needs.
type reference struct {
	hash body.Hash
	size uint32
}

func compareHashes(a, b *body.Hash) int { return bytes.Compare(a[:], b[:]) }

func compareReferences(a, b reference) int { return compareHashes(&a.hash, &b.hash) }

// mergeReferences returns the union of two sorted lists, and the references that only second has.
func mergeReferences(first, second []reference) (union, gained []reference) {
	union = make([]reference, 0, max(len(first), len(second)))
	for _, candidate := range second {
		for len(first) > 0 && compareReferences(first[0], candidate) < 0 {
			union, first = append(union, first[0]), first[1:]
		}
		if len(first) == 0 || first[0].hash != candidate.hash {
			union, gained = append(union, candidate), append(gained, candidate)
		}
	}
	return append(union, first...), gained
}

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
