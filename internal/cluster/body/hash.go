// Package body defines how immutable values are named and verified.
package body

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/bits"

	"lukechampine.com/blake3"
)

const (
	// MaxSize is the largest body, in bytes.
	MaxSize = 25 << 20
	// HashSize is the length of a Hash, in bytes.
	HashSize = 32
)

// ErrCorrupt reports bytes that do not match their hash.
var ErrCorrupt = errors.New("corrupt body")

// Hash is the BLAKE3-256 digest that names a body.
type Hash [HashSize]byte

// Sum returns the hash of data.
func Sum(data []byte) Hash {
	if len(data) <= ChunkSize { // The library starts goroutines for more, which costs 70% more CPU time.
		return blake3.Sum256(data)
	}
	hash, _ := SumTree(data)
	return hash
}

// Verify returns an error that wraps ErrCorrupt unless data has the expected hash.
func Verify(data []byte, expected Hash) error { return compareHashes(Sum(data), expected, len(data)) }

// compareHashes is Verify for a body of size bytes that is hashed already.
func compareHashes(actual, expected Hash, size int) error {
	if actual != expected {
		return fmt.Errorf("%w: %d bytes have hash %s, expected %s", ErrCorrupt, size, actual, expected)
	}
	return nil
}

// HashFromBytes converts the wire form of a hash.
func HashFromBytes(raw []byte) (Hash, error) {
	if len(raw) != HashSize {
		return Hash{}, fmt.Errorf("hash is %d bytes, expected %d", len(raw), HashSize)
	}
	return Hash(raw), nil
}

// ParseHash converts the hexadecimal form of a hash.
func ParseHash(text string) (Hash, error) {
	raw, err := hex.DecodeString(text)
	if err != nil {
		return Hash{}, fmt.Errorf("hash is not hexadecimal: %w", err)
	}
	return HashFromBytes(raw)
}

// String returns the hash in hexadecimal, as b3sum prints it.
func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// Prefix is the set of hashes that share their first Length bits. It names a placement group.
type Prefix struct {
	Value  uint32 // the shared bits, right-aligned
	Length uint8  // 0 to MaxPrefixLength
}

// MaxPrefixLength is the largest Prefix.Length.
const MaxPrefixLength = 24

// Prefix returns the first length bits of the hash.
func (h Hash) Prefix(length uint8) Prefix {
	return Prefix{Value: uint32(uint64(binary.BigEndian.Uint32(h[:])) >> (32 - length)), Length: length}
}

// Contains reports whether hash starts with the prefix.
func (p Prefix) Contains(hash Hash) bool { return hash.Prefix(p.Length) == p }

// FirstHash returns the lowest hash that starts with the prefix.
func (p Prefix) FirstHash() (hash Hash) {
	binary.BigEndian.PutUint32(hash[:], uint32(uint64(p.Value)<<(32-p.Length)))
	return hash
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
