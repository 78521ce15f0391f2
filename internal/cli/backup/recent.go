package backup

import (
	"bytes"
	"slices"

	"github.com/corvane/certkv/internal/cluster/body"
)

// generationHashCount exceeds the number of keys between a key's lookup in the index and its get.
const generationHashCount = 1 << 18

// recentHashes has the values that a run stored last. It spares the serial stages a lookup in the index per key.
type recentHashes struct {
	index *bodyIndex
	// packIndex stands for all packs of the run.
	packIndex         int
	current, previous map[body.Hash]bool
}

func newRecentHashes(index *bodyIndex) *recentHashes {
	index.packs = append(index.packs, &pack{})
	return &recentHashes{index: index, packIndex: len(index.packs) - 1, current: map[body.Hash]bool{}}
}

func (r *recentHashes) contains(hash body.Hash) bool { return r.current[hash] || r.previous[hash] }

// addHash writes a full generation to the index, and keeps it for the keys whose lookup came before that.
func (r *recentHashes) addHash(hash body.Hash) error {
	if r.current[hash] = true; len(r.current) < generationHashCount {
		return nil
	}
	locations := make([]location, 0, len(r.current))
	for added := range r.current {
		locations = append(locations, location{hash: added, packIndex: r.packIndex})
	}
	slices.SortFunc(locations, func(a, b location) int { return bytes.Compare(a.hash[:], b.hash[:]) })
	r.current, r.previous = map[body.Hash]bool{}, r.current
	if err := r.index.addLocations(locations...); err != nil {
		return err
	}
	return r.index.flushMemtable()
}
