package segment

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/corvane/certkv/internal/cluster/body"
)

// makeNodeHash returns a random hash in one of prefixCount prefixes of 14 bits, as on a storage node.
func makeNodeHash(random *rand.Rand, prefixCount int) (id body.StorageID) {
	for offset := 0; offset < len(id); offset += 8 {
		binary.BigEndian.PutUint64(id[offset:], random.Uint64())
	}
	binary.BigEndian.PutUint16(id[:], uint16(random.IntN(prefixCount)*127)<<2|uint16(id[1]&3))
	return id
}

func TestIndexMatchesMap(t *testing.T) {
	t.Parallel()
	store := &Store{index: newIndex()}
	defer store.index.releaseMemory()
	random := rand.New(rand.NewPCG(1, 2))
	expected := make(map[body.StorageID]location)
	var ids []body.StorageID
	for step := range uint32(3 * chunkSlotCount) {
		id := makeNodeHash(random, 5)
		if step%4 >= 2 {
			id = ids[random.IntN(len(ids))]
		} else {
			ids = append(ids, id)
		}
		expectedPrevious := expected[id]
		var previous location
		if step%4 == 3 {
			previous = store.index.removeEntry(id)
			delete(expected, id)
		} else {
			expected[id] = location{step + 1, step, step}
			previous, _ = store.index.setEntry(entry{id, expected[id]})
		}
		if previous != expectedPrevious {
			t.Fatalf("step %d: previous location is %v, expected %v", step, previous, expectedPrevious)
		}
	}
	ids = slices.DeleteFunc(ids, func(id body.StorageID) bool {
		actual, found := store.index.getLocation(id)
		if actual != expected[id] {
			t.Fatalf("location of %s is %v, expected %v", id, actual, expected[id])
		}
		return !found
	})
	slices.SortFunc(ids, func(a, b body.StorageID) int { return bytes.Compare(a[:], b[:]) })
	for _, length := range []uint8{0, 1, 8, 12, 14, 15, body.MaxPrefixLength} {
		prefix := ids[len(ids)/2].Prefix(length)
		inPrefix := slices.DeleteFunc(slices.Clone(ids), func(id body.StorageID) bool { return !prefix.Contains(id) })
		if listed := store.List(prefix); !slices.Equal(listed, inPrefix) {
			t.Errorf("prefix %s lists %d hashes, expected %d", prefix, len(listed), len(inPrefix))
		}
	}
}
