package body

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
)

// Sizes in bytes.
const (
	FingerprintSize    = fingerprintPrefixSize + KeyedSumSize
	FingerprintKeySize = 16
	KeyedSumSize       = 8

	fingerprintPrefixSize = FingerprintPrefixLength / 8
)

// FingerprintPrefixLength is the number of leading bits that a Fingerprint shares with its StorageID.
const FingerprintPrefixLength = 16

// Fingerprint stands for a StorageID in the index: its prefix, and a keyed hash of the whole id. Two ids can share one,
// so a match justifies keeping a body, but does not prove that the node holds every body with that fingerprint.
type Fingerprint [FingerprintSize]byte

// FingerprintKey is secret from tenants, who could otherwise search for collisions.
type FingerprintKey [FingerprintKeySize]byte

// SumPurpose separates the uses of a FingerprintKey. Its values are part of the stored format.
type SumPurpose byte

// The inputs of keyed sums.
const (
	sumOfStorageID SumPurpose = iota + 1
	SumOfIndexKey
	SumOfTenantHash
)

// ComputeSum returns the first bytes of the SHA-256 of the key, purpose and data.
func (k *FingerprintKey) ComputeSum(purpose SumPurpose, data []byte) [KeyedSumSize]byte {
	message := append(make([]byte, 0, 2*sha256.BlockSize), k[:]...)
	sum := sha256.Sum256(append(append(message, byte(purpose)), data...))
	return [KeyedSumSize]byte(sum[:])
}

// ComputeFingerprint returns the fingerprint of id.
func (k *FingerprintKey) ComputeFingerprint(id StorageID) (fingerprint Fingerprint) {
	sum := k.ComputeSum(sumOfStorageID, id[:])
	copy(fingerprint[:fingerprintPrefixSize], id[:])
	copy(fingerprint[fingerprintPrefixSize:], sum[:])
	return fingerprint
}

// CompareFingerprints orders fingerprints by their bytes.
func CompareFingerprints(a, b Fingerprint) int {
	if order := cmp.Compare(binary.BigEndian.Uint64(a[:]), binary.BigEndian.Uint64(b[:])); order != 0 {
		return order
	}
	return cmp.Compare(binary.BigEndian.Uint16(a[8:]), binary.BigEndian.Uint16(b[8:]))
}

// GetOpaqueID returns the id under which a body is reported if no node knows its StorageID. It is in the same placement
// group, and ends in 22 zero bytes, which no hash does.
func (f Fingerprint) GetOpaqueID() (id StorageID) {
	copy(id[:], f[:])
	return id
}

// ParseOpaqueID reverses Fingerprint.GetOpaqueID.
func ParseOpaqueID(id StorageID) (fingerprint Fingerprint, isOpaque bool) {
	fingerprint = Fingerprint(id[:])
	return fingerprint, fingerprint.GetOpaqueID() == id
}
