package wire

import (
	"encoding/binary"
	"math/bits"

	"github.com/corvane/certkv/internal/cluster/body"
)

// A packed ListEntry starts with the length of a prefix that its key shares with the previous one, and hasExpiryFlag.
// It omits that prefix and, without the flag, its expiry times. That halves a page.
const (
	packedHeaderSize = 2
	hasExpiryFlag    = 1 << 15
)

// ListPacker encodes the consecutive entries of one ListKeysResponse.
type ListPacker struct{ previousKey []byte }

// AppendEntry does not keep entry.
func (p *ListPacker) AppendEntry(packed []byte, entry ListEntry) []byte {
	sharedLength := measureSharedPrefix(p.previousKey, entry.GetIndexKey())
	p.previousKey = append(p.previousKey[:0], entry.GetIndexKey()...)
	header, fieldsEnd := sharedLength, expiresAtOffset
	if entry.GetExpiresAtMs() != 0 || entry.GetElapsedExpiryMs() != 0 {
		header, fieldsEnd = sharedLength|hasExpiryFlag, hashOffset
	}
	packed = append(binary.LittleEndian.AppendUint16(packed, uint16(header)), entry[:fieldsEnd]...)
	return append(append(packed, entry.GetHash()...), entry[keyOffset+sharedLength:]...)
}

// measureSharedPrefix compares only whole words, so its result may be up to 7 bytes short.
func measureSharedPrefix(a, b []byte) (length int) {
	for ; length+8 <= min(len(a), len(b)); length += 8 {
		if difference := binary.LittleEndian.Uint64(a[length:]) ^ binary.LittleEndian.Uint64(b[length:]); difference != 0 {
			return length + bits.TrailingZeros64(difference)/8
		}
	}
	return length
}

// UnpackListEntry splits off the first entry of packed. It overwrites previous, which is its last result, or nil at the
// start of a response. entry is nil if there is none, or if it is malformed.
func UnpackListEntry(previous ListEntry, packed []byte) (entry ListEntry, rest []byte) {
	if len(packed) < packedHeaderSize+expiresAtOffset {
		return nil, packed
	}
	if previous == nil {
		previous = make(ListEntry, keyOffset)
	}
	header, fields, fieldsEnd := int(binary.LittleEndian.Uint16(packed)), packed[packedHeaderSize:], expiresAtOffset
	if header&hasExpiryFlag != 0 {
		fieldsEnd = hashOffset
	}
	sharedEnd, suffixOffset := keyOffset+header&^hasExpiryFlag, fieldsEnd+body.HashSize
	packedEnd := suffixOffset + ListEntry(fields).getLength(entryLengthOffset) - sharedEnd
	if sharedEnd > previous.getKeyEnd() || packedEnd < suffixOffset || packedEnd > len(fields) {
		return nil, packed
	}
	clear(previous[copy(previous, fields[:fieldsEnd]):hashOffset])
	copy(previous.GetHash(), fields[fieldsEnd:])
	if entry, _ = CutListEntry(append(previous[:sharedEnd], fields[suffixOffset:packedEnd]...)); entry == nil {
		return nil, packed
	}
	return entry, fields[packedEnd:]
}
