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
	if len(first) == 0 {
		return second, second
	}
	remaining := first
	for _, candidate := range second {
		order := 1
		for ; len(remaining) > 0; remaining = remaining[1:] {
			if order = compare(remaining[0], candidate); order >= 0 {
				break
			}
		}
		if order != 0 {
			gained = append(gained, candidate)
		} else {
			remaining = remaining[1:]
		}
	}
	return uniteSorted(first, gained, compare), gained
}

// uniteSorted returns the union of two sorted lists of distinct items, which may be one of the lists itself.
func uniteSorted[T any](first, second []T, compare func(a, b T) int) []T {
	if len(second) == 0 {
		return first
	} else if len(first) == 0 {
		return second
	}
	union := make([]T, 0, len(first)+len(second))
	for len(first) > 0 && len(second) > 0 {
		switch order := compare(first[0], second[0]); {
		case order < 0:
			union, first = append(union, first[0]), first[1:]
		case order > 0:
			union, second = append(union, second[0]), second[1:]
		default:
			second = second[1:]
		}
	}
	return append(append(union, first...), second...)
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

// sortReferences returns the distinct references in order. All have the prefix.
func (r *Reconciler) sortReferences(references []reference, prefix body.Prefix) []reference {
	if len(references) == 0 {
		return nil
	}
	work := r.config.CPUThrottle.StartWork()
	defer work.Pause()
	references = body.SortByID(references, prefix.Length, func(item *reference) *body.StorageID { return &item.id }, work.CountStep)
	return slices.CompactFunc(references, func(a, b reference) bool { return a.id == b.id })
}

// selectItems returns the items that satisfy isSelected. It allocates nothing if those are the first ones, or all.
func selectItems[T any](items []T, isSelected func(T) bool) (selected []T) {
	for index, item := range items {
		switch {
		case !isSelected(item):
		case len(selected) == index:
			selected = items[: index+1 : index+1]
		default:
			selected = append(selected, item)
		}
	}
	return selected
}
