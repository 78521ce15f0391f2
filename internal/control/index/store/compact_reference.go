package store

import (
	"encoding/binary"
	"slices"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// A compact reference names neither the storage id nor the key. Each key has its own, so there are no counts.

// MinFullReferenceSize is the size from which a body's references keep their keys. Such bodies are few, and every put
// of one searches for its hash, which without the key may need a scan.
const MinFullReferenceSize = 1 << 20

// HasCompactReference reports whether a head has a compact reference in place of a full one, if its record is compact.
func (i HeadSummary) HasCompactReference() bool { return i.Exists() && i.Size < MinFullReferenceSize }

// AppendCompactReferenceKey appends the database key of the compact reference from key to id.
func AppendCompactReferenceKey(destination []byte, secret *body.FingerprintKey, id body.StorageID, key []byte) []byte {
	keySum := secret.ComputeSum(body.SumOfIndexKey, key)
	return append(appendOwner(destination, secret.ComputeFingerprint(id), wire.GetTenantSerial(GetTenantID(key))), keySum[:]...)
}

// appendOwner appends the common start of a tenant's compact references to one fingerprint.
func appendOwner(destination []byte, fingerprint body.Fingerprint, tenantSerial uint64) []byte {
	return binary.AppendUvarint(append(append(destination, CompactReferencePrefix), fingerprint[:]...), tenantSerial)
}

// getExtensionBounds covers the compact references that begin with start.
func getExtensionBounds(start []byte) Bounds {
	return Bounds{start, slices.Concat(start, KeyAfterAll[:binary.MaxVarintLen64+body.KeyedSumSize])}
}

// GetOwnerBounds covers a tenant's compact references to fingerprint.
func GetOwnerBounds(fingerprint body.Fingerprint, tenantSerial uint64) Bounds {
	return getExtensionBounds(appendOwner(nil, fingerprint, tenantSerial))
}

// GetFingerprintBounds covers all compact references to fingerprint.
func GetFingerprintBounds(fingerprint body.Fingerprint) Bounds {
	return getExtensionBounds(append([]byte{CompactReferencePrefix}, fingerprint[:]...))
}

// GetCompactReferenceBounds covers the compact references to the storage ids with prefix, which has at most
// body.FingerprintPrefixLength bits.
func GetCompactReferenceBounds(prefix body.Prefix) Bounds {
	bounds := GetReferenceBounds(prefix)
	for _, bound := range []*[]byte{&bounds.Lower, &bounds.Upper} {
		(*bound)[0] += CompactReferencePrefix - ReferencePrefix
		*bound = (*bound)[:min(len(*bound), 1+body.FingerprintPrefixLength/8)]
	}
	return bounds
}

// ParseCompactReferenceKey returns zeros for the parts that a damaged key lacks.
func ParseCompactReferenceKey(databaseKey []byte) (fingerprint body.Fingerprint, tenantSerial uint64) {
	tenantSerial, _ = binary.Uvarint(databaseKey[1+copy(fingerprint[:], databaseKey[1:]):])
	return fingerprint, tenantSerial
}

// appendCompactReferenceValue keeps the bytes of the hash that a chosen prefix replaces, because no storage node verifies them.
func appendCompactReferenceValue(destination []byte, head HeadSummary) []byte {
	if !head.HasHint() {
		return appendExpiry(binary.AppendUvarint(destination, uint64(head.Size)<<1), head.Expiry)
	}
	destination = binary.AppendUvarint(destination, uint64(head.Size)<<1|1)
	return appendExpiry(append(destination, head.Hash[:chosenPrefixSize]...), head.Expiry)
}

// ParseCompactReferenceValue takes the value of a reference to id. It ignores any bytes after the expiry.
func ParseCompactReferenceValue(id body.StorageID, value []byte) (ref body.Ref, expiry Expiry) {
	sizeAndFlag, length := binary.Uvarint(value)
	ref, rest := body.Ref{Hash: body.Hash(id), Size: uint32(sizeAndFlag >> 1), StorageID: id}, value[max(length, 0):]
	if sizeAndFlag&1 != 0 {
		rest = rest[copy(ref.Hash[:chosenPrefixSize], rest):]
	}
	expiry, _ = consumeExpiry(rest)
	return ref, expiry
}
