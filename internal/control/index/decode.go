package index

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/corvane/certkv/internal/release"
	"github.com/corvane/certkv/internal/wire"
)

// decodeEntry fails on anything that a later release has added. The entry refers to data.
func decodeEntry(data []byte) (*wire.IndexEntry, error) {
	entry := &wire.IndexEntry{}
	if err := entry.UnmarshalVTUnsafe(data); err != nil {
		return nil, err
	}
	for _, write := range entry.Writes {
		if err := wire.CheckKnownHeads(write.Head); err != nil {
			return nil, err
		}
	}
	return entry, cmp.Or(wire.CheckKnown(entry), wire.CheckKnownHeads(entry.MoveStep.GetChunk().GetHeads()...))
}

// checkPrefixes fails on a record kind of a later release. It costs one seek per kind.
func checkPrefixes(iterator *pebble.Iterator) error {
	iterator.SetBounds(nil, nil)
	for isValid := iterator.SeekGE([]byte{ownershipPrefix}); isValid; isValid = iterator.SeekGE([]byte{iterator.Key()[0] + 1}) {
		if prefix := iterator.Key()[0]; !slices.Contains(knownPrefixes, prefix) {
			return release.NewUnknownError("the index has a record of kind %d", prefix)
		}
	}
	return iterator.Error()
}
