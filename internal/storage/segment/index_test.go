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
func makeNodeHash(random *rand.Rand, prefixCount int) (hash body.Hash) {
	for offset := 0; offset < len(hash); offset += 8 {
		binary.BigEndian.PutUint64(hash[offset:], random.Uint64())
	}
	binary.BigEndian.PutUint16(hash[:], uint16(random.IntN(prefixCount)*127)<<2|uint16(hash[1]&3))
	return hash
}

func TestIndexMatchesMap(t *testing.T) {
	t.Parallel()
	store := &Store{index: newIndex()}
	defer store.index.releaseMemory()
	random := rand.New(rand.NewPCG(1, 2))
	expected := make(map[body.Hash]location)
	var hashes []body.Hash
	for step := range uint32(3 * chunkSlotCount) {
		hash := makeNodeHash(random, 5)
		if step%4 >= 2 {
			hash = hashes[random.IntN(len(hashes))]
		} else {
			hashes = append(hashes, hash)
		}
		expectedPrevious := expected[hash]
		var previous location
		if step%4 == 3 {
			previous = store.index.removeEntry(hash)
			delete(expected, hash)
		} else {
			expected[hash] = location{step + 1, step, step}
			previous, _ = store.index.setEntry(entry{hash, expected[hash]})
		}
		if previous != expectedPrevious {
			t.Fatalf("step %d: previous location is %v, expected %v", step, previous, expectedPrevious)
		}
	}
	hashes = slices.DeleteFunc(hashes, func(hash body.Hash) bool {
		actual, found := store.index.getLocation(hash)
		if actual != expected[hash] {
			t.Fatalf("location of %s is %v, expected %v", hash, actual, expected[hash])
		}
		return !found
	})
	slices.SortFunc(hashes, func(a, b body.Hash) int { return bytes.Compare(a[:], b[:]) })
	for _, length := range []uint8{0, 1, 8, 12, 14, 15, body.MaxPrefixLength} {
		prefix := hashes[len(hashes)/2].Prefix(length)
		inPrefix := slices.DeleteFunc(slices.Clone(hashes), func(hash body.Hash) bool { return !prefix.Contains(hash) })
		if listed := store.List(prefix); !slices.Equal(listed, inPrefix) {
			t.Errorf("prefix %s lists %d hashes, expected %d", prefix, len(listed), len(inPrefix))
		}
	}
}
