package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

const maxReusedWriteBytes = 16 << 20

// SortedWrites collects point writes and adds them to a batch in key order, in which an insertion into
// the memtable finds most of its search path in the CPU cache. Writes of one key keep their order. No
// range deletion may cover their keys, since it would not be ordered with them.
type SortedWrites struct {
	data   []byte
	writes []pointWrite
	// handles has, per write, the first 4 bytes of its key << 32 | its index in writes.
	handles []uint64
}

// pointWrite locates a key and its value in SortedWrites.data.
type pointWrite struct {
	offset                 int
	keyLength, valueLength uint16
	kind                   pebble.InternalKeyKind
}

// Add copies key, which must have at least 4 bytes, and value. Each must be shorter than 64 KiB.
func (s *SortedWrites) Add(kind pebble.InternalKeyKind, key, value []byte) {
	s.handles = append(s.handles, uint64(binary.BigEndian.Uint32(key))<<32|uint64(len(s.writes)))
	s.writes = append(s.writes, pointWrite{len(s.data), uint16(len(key)), uint16(len(value)), kind})
	s.data = append(append(s.data, key...), value...)
}

func (s *SortedWrites) getWrite(handle uint64) *pointWrite { return &s.writes[uint32(handle)] }

func (s *SortedWrites) getKey(handle uint64) []byte {
	write := s.getWrite(handle)
	return s.data[write.offset:][:write.keyLength]
}

// MoveTo empties s into batch. It sorts integers first, and compares keys only within a run of equal first bytes.
func (s *SortedWrites) MoveTo(batch *pebble.Batch) {
	slices.Sort(s.handles)
	for rest := s.handles; len(rest) > 0; {
		runLength := 1
		for runLength < len(rest) && rest[runLength]>>32 == rest[0]>>32 {
			runLength++
		}
		s.moveRun(batch, rest[:runLength])
		rest = rest[runLength:]
	}
	s.data, s.writes, s.handles = s.data[:0], s.writes[:0], s.handles[:0]
	if cap(s.data) > maxReusedWriteBytes {
		*s = SortedWrites{}
	}
}

// moveRun omits a Set that the next write of its key replaces.
func (s *SortedWrites) moveRun(batch *pebble.Batch, handles []uint64) {
	slices.SortFunc(handles, func(a, b uint64) int { return cmp.Or(bytes.Compare(s.getKey(a), s.getKey(b)), cmp.Compare(a, b)) })
	for index := range handles {
		write, key := s.getWrite(handles[index]), s.getKey(handles[index])
		switch later := handles[index+1:]; {
		case write.kind == pebble.InternalKeyKindDelete:
			_ = batch.Delete(key, nil)
		case len(later) == 0 || !bytes.Equal(key, s.getKey(later[0])):
			_ = batch.Set(key, s.data[write.offset+len(key):][:write.valueLength], nil)
		}
	}
}
