package body

import (
	"encoding/binary"
	"fmt"
	"math/bits"
)

// Prefix is the set of storage ids that share their first Length bits. It names a placement group.
type Prefix struct {
	Value  uint32 // the shared bits, right-aligned
	Length uint8  // 0 to MaxPrefixLength
}

// MaxPrefixLength is the largest Prefix.Length.
const MaxPrefixLength = 24

// Prefix returns the first length bits of the id.
func (id StorageID) Prefix(length uint8) Prefix {
	return Prefix{Value: uint32(uint64(binary.BigEndian.Uint32(id[:])) >> (32 - length)), Length: length}
}

// Contains reports whether id starts with the prefix.
func (p Prefix) Contains(id StorageID) bool { return id.Prefix(p.Length) == p }

// GetFirstID returns the lowest id that starts with the prefix.
func (p Prefix) GetFirstID() (id StorageID) {
	binary.BigEndian.PutUint32(id[:], uint32(uint64(p.Value)<<(32-p.Length)))
	return id
}

// Encode returns the wire form of the prefix: Value behind a leading 1 bit that marks Length.
func (p Prefix) Encode() uint32 { return 1<<p.Length | p.Value }

// DecodePrefix reverses Prefix.Encode.
func DecodePrefix(encoded uint32) (Prefix, error) {
	length := bits.Len32(encoded) - 1
	if length < 0 || length > MaxPrefixLength {
		return Prefix{}, fmt.Errorf("encoded prefix %#x has length %d, expected 0 to %d", encoded, length, MaxPrefixLength)
	}
	return Prefix{Value: encoded &^ (1 << length), Length: uint8(length)}, nil
}

// String returns the prefix in the form "1a4/10": the hexadecimal value and the length in bits.
func (p Prefix) String() string { return fmt.Sprintf("%x/%d", p.Value, p.Length) }
