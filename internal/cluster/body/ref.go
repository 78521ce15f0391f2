package body

import (
	"encoding/hex"
	"fmt"
)

// StorageIDSize is the length of a StorageID, in bytes.
const StorageIDSize = HashSize

// StorageID names the stored copies of a body, and selects their placement group. Receipts, pins, holds, references
// and repair know a body only by it. Today it equals the body's Hash, but only the functions of this file may rely on
// that, so their callers are the code that another placement has to change.
type StorageID [StorageIDSize]byte

// Ref is what a reader needs to find a value and to verify it.
type Ref struct {
	Hash      Hash
	Size      uint32
	StorageID StorageID
}

// NewRef returns the Ref of a body that is placed by its hash.
func NewRef(hash Hash, size uint32) Ref { return Ref{hash, size, hash.GetDefaultStorageID()} }

// GetRedundancy returns the policy under which the body is stored.
func (Ref) GetRedundancy() Redundancy { return Replication }

// GetDefaultStorageID returns the id of a body that is placed by its hash.
func (h Hash) GetDefaultStorageID() StorageID { return StorageID(h) }

// ComputeStorageID returns the id of data, if that is placed by its hash.
func ComputeStorageID(data []byte) StorageID { return Sum(data).GetDefaultStorageID() }

// GetExpectedHash returns the hash against which a storage node verifies its copy.
func (id StorageID) GetExpectedHash() Hash { return Hash(id) }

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
