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
	hash := k.computeHash(purpose, data)
	return [KeyedSumSize]byte(hash[:])
}

func (k *FingerprintKey) computeHash(purpose SumPurpose, data []byte) [sha256.Size]byte {
	message := append(make([]byte, 0, 2*sha256.BlockSize), k[:]...)
	return sha256.Sum256(append(append(message, byte(purpose)), data...))
}

// ComputeFingerprint returns the fingerprint of id.
func (k *FingerprintKey) ComputeFingerprint(id StorageID) Fingerprint {
	fingerprint, _ := k.HashID(id)
	return fingerprint
}

// HashID returns the fingerprint of id, and the digest of the set that has only id.
func (k *FingerprintKey) HashID(id StorageID) (fingerprint Fingerprint, digest SetDigest) {
	hash := k.computeHash(sumOfStorageID, id[:])
	copy(fingerprint[:fingerprintPrefixSize], id[:])
	copy(fingerprint[fingerprintPrefixSize:], hash[:KeyedSumSize])
	return fingerprint, SetDigest{binary.BigEndian.Uint64(hash[16:]), binary.BigEndian.Uint64(hash[24:])}
}

// SetDigest stands for a set of storage ids. It sums other bits of their keyed hashes than the fingerprints have,
// so it needs no order, and tells apart ids that share a fingerprint.
type SetDigest [2]uint64

// Add joins a disjoint set.
func (d *SetDigest) Add(other SetDigest) { d[0], d[1] = d[0]+other[0], d[1]+other[1] }

// Encode returns the digest's form in a message.
func (d *SetDigest) Encode() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, d[0]), d[1])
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
