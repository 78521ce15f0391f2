package consensus

import (
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

// appliedRecord has a hash of its own, because a replica with a wrong position would skip or repeat entries.
type appliedRecord struct {
	protocol.Position
	// A new or salvaged store has no checksum, and neither has one of format 1.
	hasChecksum bool
	checksum    uint64
}

func (a appliedRecord) encodeFields() []byte {
	fields := protocol.AppendUints(make([]byte, 0, 40), a.Term, a.Index)
	if a.hasChecksum {
		fields = protocol.AppendUints(fields, a.checksum)
	}
	return fields
}

// writeApplied starts a store, which has no checksum yet.
func writeApplied(batch *pebble.Batch, applied protocol.Position) error {
	return appliedRecord{Position: applied}.writeTo(batch)
}

func (a appliedRecord) writeTo(batch *pebble.Batch) error {
	value := a.encodeFields()
	if a.hasChecksum {
		value = protocol.AppendUints(value, xxhash.Sum64(value))
	}
	return batch.Set([]byte(appliedKey), value, nil)
}

func decodeAppliedRecord(value []byte) (appliedRecord, error) {
	decoder := protocol.NewDecoder(value)
	applied := appliedRecord{Position: decoder.ReadPosition()}
	if applied.hasChecksum = decoder.HasMore(); applied.hasChecksum {
		applied.checksum = decoder.ReadUint()
	}
	if decoder.HasMore() && decoder.ReadUint() != xxhash.Sum64(applied.encodeFields()) || decoder.Err() != nil {
		return appliedRecord{}, fmt.Errorf("key=%q has the invalid value %x: %w", appliedKey, value, errStoreDamaged)
	}
	return applied, nil
}

// DecodeApplied returns the position in the value of AppliedKey.
func DecodeApplied(value []byte) (protocol.Position, error) {
	applied, err := decodeAppliedRecord(value)
	return applied.Position, err
}

// readAppliedRecord returns the zero value for an empty store.
func readAppliedRecord(view pebble.Reader) (appliedRecord, error) {
	value, closer, err := view.Get([]byte(appliedKey))
	if errors.Is(err, pebble.ErrNotFound) {
		return appliedRecord{}, nil
	} else if err != nil {
		return appliedRecord{}, err
	}
	defer closer.Close()
	return decodeAppliedRecord(value)
}

func (s *Store) readApplied() (protocol.Position, error) {
	applied, err := readAppliedRecord(s.DB)
	return applied.Position, err
}
