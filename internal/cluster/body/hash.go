// Package body defines how immutable values are named and verified.
package body

import (
	"encoding/hex"
	"errors"
	"fmt"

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

// Hash is the BLAKE3-256 digest of a value. Clients see it, and gateways verify it.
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
