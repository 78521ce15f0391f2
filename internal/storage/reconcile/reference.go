package reconcile

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/corvane/certkv/internal/cluster/body"
)

// reference names a body that a head needs.
type reference struct {
	id   body.StorageID
	size uint32
}

// appendReferences decodes one list of a wire.ListReferencesResponse.
func appendReferences(references []reference, list []byte) []reference {
	references = slices.Grow(references, len(list)/encodedReferenceSize)
	for encoded := range slices.Chunk(list, encodedReferenceSize) {
		references = append(references, reference{body.StorageID(encoded), binary.BigEndian.Uint32(encoded[body.StorageIDSize:])})
	}
	return references
}

func encodeReferences(references []reference) []byte {
	list := make([]byte, 0, len(references)*encodedReferenceSize)
	for index := range references {
		list = binary.BigEndian.AppendUint32(append(list, references[index].id[:]...), references[index].size)
	}
	return list
}

func compareIDs(a, b *body.StorageID) int { return bytes.Compare(a[:], b[:]) }

func compareReferences(a, b reference) int { return compareIDs(&a.id, &b.id) }

func mergeReferences(first, second []reference) (union, gained []reference) {
	return mergeSorted(first, second, compareReferences)
}

// mergeSorted returns the union of two sorted lists, and the items that only second has. Each may be one of the lists itself.
func mergeSorted[T any](first, second []T, compare func(a, b T) int) (union, gained []T) {
	if len(second) == 0 {
		return first, nil
	} else if len(first) == 0 {
		return second, second
	}
	union = make([]T, 0, max(len(first), len(second)))
	for _, candidate := range second {
		for len(first) > 0 && compare(first[0], candidate) < 0 {
			union, first = append(union, first[0]), first[1:]
		}
		if len(first) == 0 || compare(first[0], candidate) != 0 {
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

func concatenateIDs(references []reference) []byte {
	ids := make([]byte, 0, len(references)*body.StorageIDSize)
	for index := range references {
		ids = append(ids, references[index].id[:]...)
	}
	return ids
}
