// Package changelog keeps the recent changes of an index group's keys in memory.
package changelog

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

const (
	// Retention leaves a margin over the 60 s that a cursor is promised to last.
	Retention = 70 * time.Second
	// A log keeps minBytes whatever their age, and never over maxBytes: 70 s of 50,000 writes/s with keys of 24 bytes.
	minBytes = 1 << 20
	maxBytes = 128 << 20
	// A chunk is sealed by the first entry that fills it to chunkBytes. Most entries fit into the slack.
	chunkBytes      = 60 << 10
	chunkSlackBytes = 4 << 10
	filterBitCount  = 8192
)

// Log has every change of an owned key, and of the ownership, in the entries after baseIndex up to lastIndex.
//
// Only the state machine changes it. A copy is a snapshot that another goroutine may read, because no method
// overwrites what a copy can reach.
type Log struct {
	baseIndex, lastIndex uint64
	sealed               []*chunk
	sealedBytes          int
	// open has the records that follow sealed.
	open  []byte
	moves []move
}

// chunk has the records of whole entries.
type chunk struct {
	records    []byte
	lastIndex  uint64
	sealedAtMs int64
	// tenants lets a read of one tenant skip most chunks without its keys.
	tenants [filterBitCount / 64]uint64
}

// move has the spans that the group gained or lost in one entry.
type move struct {
	index uint64
	spans keyspan.Set
}

// New returns an empty log of a state with appliedIndex.
func New(appliedIndex uint64) Log { return Log{baseIndex: appliedIndex, lastIndex: appliedIndex} }

// AddChange belongs to the entry at index, which EndEntry ends.
func (l *Log) AddChange(index uint64, key []byte, version uint64, isDeleted bool) {
	lengthAndFlag := uint64(len(key)) << 1
	if isDeleted {
		lengthAndFlag |= 1
	}
	l.open = binary.AppendUvarint(binary.AppendUvarint(l.open, index), version)
	l.open = append(binary.AppendUvarint(l.open, lengthAndFlag), key...)
}

type record struct {
	index, version uint64
	key            []byte
	isDeleted      bool
}

func parseRecord(records []byte) (parsed record, rest []byte) {
	var fields [3]uint64
	for position := range fields {
		value, length := binary.Uvarint(records)
		fields[position], records = value, records[length:]
	}
	keyLength := fields[2] >> 1
	return record{fields[0], fields[1], records[:keyLength], fields[2]&1 != 0}, records[keyLength:]
}

// AddOwnershipChange belongs to the entry at index.
func (l *Log) AddOwnershipChange(index uint64, previous, next keyspan.Set) {
	if spans := previous.Subtract(next).Union(next.Subtract(previous)); len(spans) > 0 {
		l.moves = append(l.moves, move{index, spans})
	}
}

// EndEntry follows every entry, also one without changes. elapsedMs is the group's elapsed time.
func (l *Log) EndEntry(index uint64, elapsedMs int64) {
	l.lastIndex = index
	if len(l.open) >= chunkBytes {
		l.sealChunk(elapsedMs)
	}
	for l.sealedBytes > maxBytes || l.sealedBytes > minBytes && elapsedMs-l.sealed[0].sealedAtMs > Retention.Milliseconds() {
		l.dropOldestChunk()
	}
}

func (l *Log) sealChunk(elapsedMs int64) {
	sealed := &chunk{records: l.open, lastIndex: l.lastIndex, sealedAtMs: elapsedMs}
	for rest := l.open; len(rest) > 0; {
		var parsed record
		parsed, rest = parseRecord(rest)
		word, mask := locateTenant(store.GetTenantID(parsed.key))
		sealed.tenants[word] |= mask
	}
	l.sealed, l.sealedBytes = append(l.sealed, sealed), l.sealedBytes+cap(l.open)
	l.open = make([]byte, 0, chunkBytes+chunkSlackBytes)
}

func locateTenant(tenantID uint64) (word int, mask uint64) {
	bit := wire.GetTenantSerial(tenantID) % filterBitCount
	return int(bit / 64), 1 << (bit % 64)
}

func (l *Log) dropOldestChunk() {
	l.baseIndex, l.sealedBytes = l.sealed[0].lastIndex, l.sealedBytes-cap(l.sealed[0].records)
	l.sealed = slices.Clone(l.sealed[1:]) // The old array would retain the chunk.
	for len(l.moves) > 0 && l.moves[0].index <= l.baseIndex {
		l.moves = l.moves[1:]
	}
}
