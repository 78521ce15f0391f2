package index

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

const maxReusedWriteBytes = 16 << 20

// sortedWrites collects point writes and adds them to a batch in key order, in which an insertion into
// the memtable finds most of its search path in the CPU cache. Writes of one key keep their order. No
// range deletion may cover their keys, since it would not be ordered with them. See journal/index-cpu.md.
type sortedWrites struct {
	data   []byte
	writes []pointWrite
}

// pointWrite locates a key and its value in sortedWrites.data.
type pointWrite struct {
	abbreviatedKey         uint64 // the first 8 bytes
	offset                 uint32
	keyLength, valueLength uint16
	kind                   pebble.InternalKeyKind
}

// add copies key, which must have at least 8 bytes, and value. Each must be shorter than 64 KiB.
func (s *sortedWrites) add(kind pebble.InternalKeyKind, key, value []byte) {
	s.writes = append(s.writes, pointWrite{binary.BigEndian.Uint64(key), uint32(len(s.data)), uint16(len(key)), uint16(len(value)), kind})
	s.data = append(append(s.data, key...), value...)
}

func (s *sortedWrites) getKey(write pointWrite) []byte {
	return s.data[write.offset:][:write.keyLength]
}

func (s *sortedWrites) compareKeys(a, b pointWrite) int {
	if a.abbreviatedKey != b.abbreviatedKey {
		return cmp.Compare(a.abbreviatedKey, b.abbreviatedKey)
	}
	return bytes.Compare(s.getKey(a), s.getKey(b))
}

// moveTo adds the writes to batch, except for a Set that the next write of its key replaces.
func (s *sortedWrites) moveTo(batch *pebble.Batch) {
	slices.SortFunc(s.writes, func(a, b pointWrite) int { return cmp.Or(s.compareKeys(a, b), cmp.Compare(a.offset, b.offset)) })
	for index, write := range s.writes {
		key := s.getKey(write)
		switch later := s.writes[index+1:]; {
		case write.kind == pebble.InternalKeyKindDelete:
			_ = batch.Delete(key, nil)
		case write.kind == pebble.InternalKeyKindSingleDelete:
			_ = batch.SingleDelete(key, nil)
		case len(later) == 0 || later[0].kind == pebble.InternalKeyKindSingleDelete || s.compareKeys(write, later[0]) != 0:
			_ = batch.Set(key, s.data[int(write.offset)+len(key):][:write.valueLength], nil)
		}
	}
	s.data, s.writes = s.data[:0], s.writes[:0]
	if cap(s.data) > maxReusedWriteBytes {
		*s = sortedWrites{}
	}
}
