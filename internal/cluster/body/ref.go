package body

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
)

const (
	// StorageIDSize is the length of a StorageID, in bytes.
	StorageIDSize = HashSize
	// MaxChosenSize is the size of the largest body whose writer may choose its Placement.
	MaxChosenSize = 8 << 10
	// ChosenPrefixLength is the number of leading bits of a StorageID that a Placement replaces.
	ChosenPrefixLength = 16
)

// StorageID names the stored copies of a body, and selects their placement group. Receipts, pins, holds, references
// and repair know a body only by it. It is the body's Hash, with the prefix of the body's Placement.
type StorageID [StorageIDSize]byte

// Placement is PlacedByHash, or 1 plus the prefix that the writer chose for the StorageID. A chosen one needs feature
// level 3, and a body of at most MaxChosenSize bytes.
type Placement uint32

// PlacedByHash is the Placement of a body whose StorageID equals its Hash.
const PlacedByHash Placement = 0

// ChoosePlacement returns the Placement of the ids that start with prefix.
func ChoosePlacement(prefix uint16) Placement { return Placement(prefix) + 1 }

// GetPrefix requires a chosen Placement.
func (p Placement) GetPrefix() uint16 { return uint16(p - 1) }

// IsValidFor reports whether a body of size bytes may have the Placement.
func (p Placement) IsValidFor(size uint32) bool {
	return p == PlacedByHash || p <= 1<<ChosenPrefixLength && size <= MaxChosenSize
}

// Ref is what a reader needs to find a value and to verify it.
type Ref struct {
	Hash      Hash
	Size      uint32
	StorageID StorageID
}

// NewRef returns the Ref of a body.
func NewRef(hash Hash, size uint32, placement Placement) Ref {
	return Ref{hash, size, hash.GetStorageID(placement)}
}

// GetRedundancy returns the policy under which the body is stored.
func (Ref) GetRedundancy() Redundancy { return Replication }

// GetPlacement returns PlacedByHash if the id equals the hash, also where the writer chose that prefix.
func (r Ref) GetPlacement() Placement {
	if r.StorageID == r.Hash.GetDefaultStorageID() {
		return PlacedByHash
	}
	return r.StorageID.GetPlacement()
}

// GetStorageID returns the id of the body under placement.
func (h Hash) GetStorageID(placement Placement) StorageID {
	if placement != PlacedByHash {
		binary.BigEndian.PutUint16(h[:], placement.GetPrefix())
	}
	return StorageID(h)
}

// GetDefaultStorageID returns the id of a body that is placed by its hash.
func (h Hash) GetDefaultStorageID() StorageID { return StorageID(h) }

// ComputeStorageID returns the id of data, if that is placed by its hash.
func ComputeStorageID(data []byte) StorageID { return Sum(data).GetDefaultStorageID() }

// GetPlacement returns the chosen Placement that gives an id this prefix.
func (id StorageID) GetPlacement() Placement { return ChoosePlacement(binary.BigEndian.Uint16(id[:])) }

// GetExpectedHash returns the hash of a body of more than MaxChosenSize bytes.
func (id StorageID) GetExpectedHash() Hash { return Hash(id) }

// VerifyHash returns an error that wraps ErrCorrupt unless id can name a body with hash and size. Where the prefix may
// be chosen, it compares the other 240 bits. Gateways verify all 256, against the head.
func (id StorageID) VerifyHash(hash Hash, size int) error {
	if size <= MaxChosenSize && hash.GetStorageID(id.GetPlacement()) == id {
		return nil
	}
	return compareHashes(hash, Hash(id), size)
}

// Verify is VerifyHash for data that is not hashed yet.
func (id StorageID) Verify(data []byte) error { return id.VerifyHash(Sum(data), len(data)) }

// StorageIDFromBytes converts the wire form of a storage id.
func StorageIDFromBytes(raw []byte) (StorageID, error) {
	if len(raw) != StorageIDSize {
		return StorageID{}, fmt.Errorf("storage_id is %d bytes, expected %d", len(raw), StorageIDSize)
	}
	return StorageID(raw), nil
}

// ParseStorageID reverses StorageID.String.
func ParseStorageID(text string) (StorageID, error) {
	raw, err := hex.DecodeString(text)
	if err != nil {
		return StorageID{}, fmt.Errorf("storage id is not hexadecimal: %w", err)
	}
	return StorageIDFromBytes(raw)
}

// String returns the id in hexadecimal.
func (id StorageID) String() string { return hex.EncodeToString(id[:]) }
