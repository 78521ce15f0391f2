package store

import (
	"encoding/binary"
	"slices"

	"github.com/corvane/certkv/internal/cluster/body"
)

// A hint says under which prefix a tenant may store a hash. Each head whose storage id differs from its hash has one.
// A search then checks the references of that id, so a wrong hint costs one seek and never gives an answer.
const (
	// 1 in 5,000 searches of a group with 200 million keys finds the hint of another hash.
	hintValueSize = 5
	// Two heads must not share a hint. With a million copies of one stored value, that happens to 1 tenant in 500,
	// and takes effect only once all the other copies are gone.
	hintKeySize = 6
)

// HasHint reports whether the head needs a hint.
func (i HeadSummary) HasHint() bool {
	return i.Exists() && i.Placement != body.PlacedByHash && i.GetBodyRef().GetPlacement() != body.PlacedByHash
}

// AppendHintKey appends the database key of the hint of key's head.
func AppendHintKey(destination []byte, secret *body.FingerprintKey, key []byte, head HeadSummary) []byte {
	destination = appendHintStart(destination, secret, GetTenantID(key), body.Hash(head.Hash))
	keySum := secret.ComputeSum(body.SumOfIndexKey, key)
	return append(binary.BigEndian.AppendUint16(destination, head.Placement.GetPrefix()), keySum[:hintKeySize]...)
}

func appendHintStart(destination []byte, secret *body.FingerprintKey, tenantID uint64, hash body.Hash) []byte {
	// With half of the hash, the sum takes one block of SHA-256.
	scoped := append(binary.BigEndian.AppendUint64(make([]byte, 0, body.HashSize), tenantID), hash[:body.HashSize/2]...)
	sum := secret.ComputeSum(body.SumOfTenantHash, scoped)
	return append(append(destination, HintPrefix), sum[:hintValueSize]...)
}

// GetHintBounds covers the hints of the tenant's hash whose placement follows after.
func GetHintBounds(secret *body.FingerprintKey, tenantID uint64, hash body.Hash, after body.Placement) Bounds {
	start := slices.Clip(appendHintStart(nil, secret, tenantID, hash))
	bounds := Bounds{start, append(start, KeyAfterAll[:chosenPrefixSize+hintKeySize+1]...)}
	if after != body.PlacedByHash {
		bounds.Lower = append(binary.BigEndian.AppendUint16(start, after.GetPrefix()), KeyAfterAll[:hintKeySize+1]...)
	}
	return bounds
}

// ParseHintKey returns the placement in the database key of a hint.
func ParseHintKey(databaseKey []byte) body.Placement {
	var prefix [chosenPrefixSize]byte
	copy(prefix[:], databaseKey[min(1+hintValueSize, len(databaseKey)):])
	return body.ChoosePlacement(binary.BigEndian.Uint16(prefix[:]))
}
