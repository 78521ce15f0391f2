// Package writeid derives the ids under which the index stores the result of a write.
//
// The derivation is frozen, and depends on no schema. A retry may reach a gateway of another release, which must
// derive the same ids, or the retry is refused or applied twice. A new kind of write may add fields with new numbers,
// if every existing kind omits them.
package writeid

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/corvane/certkv/internal/cluster/body"
)

// Size is the length of a request id and of a content id.
const Size = 16

// Condition is If-Match and If-None-Match.
type Condition struct {
	MustExist, MustNotExist        bool
	MatchVersions, ExcludeVersions []uint64
}

// Request is a write as its client sent it. It has nothing that may differ between attempts, such as the placement
// of the body or the value that a copy finds. A delete has only IndexKey and Condition.
type Request struct {
	IndexKey  []byte
	Condition *Condition // nil differs from an empty condition
	// Hash is that of a put's value, or the result of HashCopySource. ValueSize is 0 for a copy.
	Hash           []byte
	ValueSize      uint32
	ContentType    string
	Metadata       []byte // "null" differs from none
	TTLMs          int64
	ExpiresAtMs    int64
	IsExpiryUpdate bool
	IsIncrement    bool
	Delta          int64
	// IsCheck marks a part that has only its condition.
	IsCheck bool
	// Parts are those of an atomic write, whose IndexKey is only the tenant's id.
	Parts []*Request
}

// ComputeRequestID returns the id of the result of a write with an Idempotency-Key.
func ComputeRequestID(indexKey, idempotencyKey []byte) []byte {
	digest := sha256.Sum256(slices.Concat(binary.BigEndian.AppendUint16(nil, uint16(len(indexKey))), indexKey, idempotencyKey))
	return digest[:Size]
}

// ComputeFingerprint distinguishes the requests that share an Idempotency-Key. It is never 0.
func (r *Request) ComputeFingerprint() uint64 {
	digest := r.computeDigest()
	return binary.BigEndian.Uint64(digest[:]) | 1
}

// ComputeContentID returns an id that equal writes share.
func (r *Request) ComputeContentID() []byte {
	digest := r.computeDigest()
	return digest[:Size]
}

func (r *Request) computeDigest() [sha256.Size]byte {
	encoded := appendBytes(make([]byte, 0, 256), 1, r.IndexKey)
	if r.Condition != nil {
		encoded = protowire.AppendBytes(protowire.AppendTag(encoded, 6, protowire.BytesType), r.Condition.encode())
	}
	encoded = appendBytes(encoded, 7, r.Hash)
	encoded = appendVarint(encoded, 8, uint64(r.ValueSize))
	encoded = appendBytes(encoded, 9, []byte(r.ContentType))
	encoded = appendBytes(encoded, 10, r.Metadata)
	encoded = appendVarint(encoded, 11, uint64(r.TTLMs))
	encoded = appendVarint(encoded, 12, uint64(r.ExpiresAtMs))
	encoded = appendVarint(encoded, 30, protowire.EncodeBool(r.IsExpiryUpdate))
	encoded = appendVarint(encoded, 31, protowire.EncodeBool(r.IsIncrement))
	encoded = appendVarint(encoded, 32, uint64(r.Delta))
	encoded = appendVarint(encoded, 33, protowire.EncodeBool(r.IsCheck))
	for _, part := range r.Parts {
		digest := part.computeDigest()
		encoded = appendBytes(encoded, 34, digest[:])
	}
	return sha256.Sum256(encoded)
}

// HashCopySource returns the Request.Hash of a copy from sourceKey, with a zero sourceHash, or from sourceHash alone.
func HashCopySource(sourceHash body.Hash, sourceKey []byte) []byte {
	digest := body.Sum(append(sourceHash[:], sourceKey...))
	return digest[:]
}

func (c *Condition) encode() []byte {
	encoded := appendVarint(nil, 1, protowire.EncodeBool(c.MustExist))
	encoded = appendVarint(encoded, 2, protowire.EncodeBool(c.MustNotExist))
	encoded = appendBytes(encoded, 3, packVersions(c.MatchVersions))
	return appendBytes(encoded, 4, packVersions(c.ExcludeVersions))
}

func packVersions(versions []uint64) (packed []byte) {
	for _, version := range versions {
		packed = protowire.AppendVarint(packed, version)
	}
	return packed
}

// appendBytes omits an empty field.
func appendBytes(encoded []byte, number protowire.Number, value []byte) []byte {
	if len(value) == 0 {
		return encoded
	}
	return protowire.AppendBytes(protowire.AppendTag(encoded, number, protowire.BytesType), value)
}

// appendVarint omits a field that is 0.
func appendVarint(encoded []byte, number protowire.Number, value uint64) []byte {
	if value == 0 {
		return encoded
	}
	return protowire.AppendVarint(protowire.AppendTag(encoded, number, protowire.VarintType), value)
}
