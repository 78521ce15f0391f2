package state

import (
	"cmp"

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

// EncodeEntry returns the data of a log entry.
func EncodeEntry(entry *wire.IndexEntry) []byte {
	encoded, err := entry.MarshalVT()
	if err != nil {
		panic(err) // The generated encoder has no failing path for this schema.
	}
	return encoded
}
