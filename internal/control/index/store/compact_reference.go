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

func appendCompactReferenceValue(destination []byte, head HeadSummary) []byte {
	return appendExpiry(binary.AppendUvarint(destination, uint64(head.Size)), head.Expiry)
}

// ParseCompactReferenceValue ignores any bytes after the expiry.
func ParseCompactReferenceValue(value []byte) (size uint32, expiry Expiry) {
	decoded, length := binary.Uvarint(value)
	expiry, _ = consumeExpiry(value[max(length, 0):])
	return uint32(decoded), expiry
}
