package state

import (
	"cmp"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// entryDecoder reuses the messages of writes, which would be the largest allocation of a follower.
type entryDecoder struct{ writes []*wire.LoggedWrite }

// decodeEntry fails on anything that a later release has added. The entry refers to data, and its writes are valid
// until the next call.
func (d *entryDecoder) decodeEntry(data []byte) (*wire.IndexEntry, error) {
	for _, write := range d.writes {
		*write = wire.LoggedWrite{}
	}
	entry := &wire.IndexEntry{Writes: d.writes[:0]}
	err := entry.UnmarshalVTUnsafe(data)
	if d.writes = entry.Writes; err != nil {
		return nil, err
	}
	for _, write := range entry.Writes {
		if err := wire.CheckKnownHeads(write.Head); err != nil {
			return nil, err
		}
	}
	return entry, cmp.Or(wire.CheckKnown(entry), release.CheckEntryFeatureLevel(entry.FeatureLevel), wire.CheckKnownHeads(entry.MoveStep.GetChunk().GetHeads()...))
}

// EncodeEntry returns the data of a log entry.
func EncodeEntry(entry *wire.IndexEntry) []byte {
	encoded, err := entry.MarshalVT()
	if err != nil {
		panic(err) // The generated encoder has no failing path for this schema.
	}
	return encoded
}
