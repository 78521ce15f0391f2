package store

import (
	"bytes"
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clocks"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// A head is an encoded wire.Head, so that a lookup returns it as it is cached. HeadCodec converts it for the database.
// Its fields have a fixed order that starts with those of its summary: version, expires_at_ms, elapsed_expiry_ms,
// earliest_expiry_ms, outage_count, attribute_bytes, placement, hash and size.
const (
	versionTag        = 1 << 3
	hashTag           = 2<<3 | 2
	sizeTag           = 3 << 3
	contentTypeTag    = 4<<3 | 2
	metadataTag       = 5<<3 | 2
	expiresAtTag      = 6 << 3
	receiptNodeIDsTag = 7<<3 | 2
	elapsedExpiryTag  = 8 << 3
	attributeBytesTag = 9 << 3
	placementTag      = 10 << 3
	earliestExpiryTag = 14 << 3
	outageCountTag    = 15 << 3
)

// Expiry is the part of a head that decides when it ends.
type Expiry = clocks.Expiry

// HeadSummary is the part of a head that conditions and secondary indexes depend on. The zero value
// stands for an absent key.
type HeadSummary struct {
	Expiry
	Version        uint64
	Hash           []byte
	Size           uint32
	AttributeBytes uint32
	Placement      body.Placement
	Length         int // of the encoded summary
}

// ParseHeadSummary decodes the start of a stored head, which is empty for an absent key.
func ParseHeadSummary(head []byte) HeadSummary {
	version, rest := consumeVarintField(head, versionTag)
	parsed, rest := consumeExpiry(rest)
	attributeBytes, rest := consumeVarintField(rest, attributeBytesTag)
	placement, rest := consumeVarintField(rest, placementTag)
	if len(rest) < 2+body.HashSize || rest[0] != hashTag {
		return HeadSummary{}
	}
	hash := rest[2 : 2+body.HashSize]
	size, rest := consumeVarintField(rest[2+body.HashSize:], sizeTag)
	return HeadSummary{parsed, version, hash, uint32(size), uint32(attributeBytes), body.Placement(placement), len(head) - len(rest)}
}

// ParseExpiry decodes only the expiry of a stored head.
func ParseExpiry(head []byte) Expiry {
	_, rest := consumeVarintField(head, versionTag)
	parsed, _ := consumeExpiry(rest)
	return parsed
}

func consumeExpiry(data []byte) (parsed Expiry, rest []byte) {
	expiresAtMs, rest := consumeVarintField(data, expiresAtTag)
	elapsedExpiryMs, rest := consumeVarintField(rest, elapsedExpiryTag)
	earliestExpiryMs, rest := consumeVarintField(rest, earliestExpiryTag)
	parsed.OutageCount, rest = consumeVarintField(rest, outageCountTag)
	parsed.ExpiresAtMs, parsed.ElapsedExpiryMs, parsed.EarliestExpiryMs = int64(expiresAtMs), int64(elapsedExpiryMs), int64(earliestExpiryMs)
	return parsed, rest
}

// ShiftElapsedExpiry converts a stored head to the elapsed time of another group, which does not know the outages of this one.
func ShiftElapsedExpiry(head []byte, shiftMs int64) []byte {
	version, rest := consumeVarintField(head, versionTag)
	parsed, rest := consumeExpiry(rest)
	if parsed.ElapsedExpiryMs == 0 {
		return head
	}
	parsed.ElapsedExpiryMs, parsed.OutageCount = max(1, parsed.ElapsedExpiryMs+shiftMs), 0
	return AppendHead(nil, version, parsed, rest)
}

// consumeVarintField returns 0 and data if data does not start with a field that has the tag.
func consumeVarintField(data []byte, tag byte) (value uint64, rest []byte) {
	if len(data) == 0 || data[0] != tag {
		return 0, data
	}
	value, length := binary.Uvarint(data[1:])
	return value, data[1+max(length, 0):]
}

// appendVarintField omits a value of 0.
func appendVarintField(destination []byte, tag byte, value uint64) []byte {
	if value == 0 {
		return destination
	}
	return binary.AppendUvarint(append(destination, tag), value)
}

// AppendHead completes content, a result of AppendHeadContent.
func AppendHead(destination []byte, version uint64, end Expiry, content []byte) []byte {
	return append(appendExpiry(binary.AppendUvarint(append(destination, versionTag), version), end), content...)
}

func appendExpiry(destination []byte, end Expiry) []byte {
	destination = appendVarintField(destination, expiresAtTag, uint64(end.ExpiresAtMs))
	destination = appendVarintField(destination, elapsedExpiryTag, uint64(end.ElapsedExpiryMs))
	destination = appendVarintField(destination, earliestExpiryTag, uint64(end.EarliestExpiryMs))
	return appendVarintField(destination, outageCountTag, end.OutageCount)
}

// AppendHeadContent appends the fields of a head that an expiry update keeps.
func AppendHeadContent(destination, key []byte, put *wire.Put, receiptNodeIDs []uint32) []byte {
	// attribute_bytes and placement belong to the summary, so they precede the fields with lower numbers.
	attributeBytes := len(key) - wire.TenantIDSize + len(put.ContentType) + len(put.Metadata)
	destination = binary.AppendUvarint(append(destination, attributeBytesTag), uint64(attributeBytes))
	destination = appendVarintField(destination, placementTag, uint64(put.Body.Placement))
	destination = append(append(destination, hashTag, body.HashSize), put.Body.Hash...)
	destination = appendVarintField(destination, sizeTag, uint64(put.Body.Size))
	if put.ContentType != "" {
		destination = protowire.AppendString(append(destination, contentTypeTag), put.ContentType)
	}
	if len(put.Metadata) > 0 {
		destination = protowire.AppendBytes(append(destination, metadataTag), put.Metadata)
	}
	packed := make([]byte, 0, body.MaxMemberCount*binary.MaxVarintLen32)
	for _, nodeID := range receiptNodeIDs {
		packed = binary.AppendUvarint(packed, uint64(nodeID))
	}
	if len(packed) > 0 {
		destination = protowire.AppendBytes(append(destination, receiptNodeIDsTag), packed)
	}
	return destination
}

// GetHeadContent is the inverse of AppendHead.
func GetHeadContent(head []byte) []byte {
	_, rest := consumeVarintField(head, versionTag)
	_, rest = consumeExpiry(rest)
	return rest
}

// GetBodyRef requires that the head exists.
func (i HeadSummary) GetBodyRef() body.Ref {
	return body.NewRef(body.Hash(i.Hash), i.Size, i.Placement)
}

// SharesBody reports whether both heads have one hash and one storage id, or both are absent.
func (i HeadSummary) SharesBody(other HeadSummary) bool {
	return bytes.Equal(i.Hash, other.Hash) && (len(i.Hash) == 0 || i.GetBodyRef().StorageID == other.GetBodyRef().StorageID)
}

// SummarizeBody returns what SharesBody needs of the head that put creates. It takes nil for a delete.
func SummarizeBody(put *wire.Put) HeadSummary {
	return HeadSummary{Hash: put.GetBody().GetHash(), Placement: body.Placement(put.GetBody().GetPlacement())}
}

// Exists is false for an absent key.
func (i HeadSummary) Exists() bool { return i.Version != 0 }

// IsExpired takes expiresAtMs 0 for never.
func IsExpired(expiresAtMs, timeMs int64) bool { return clocks.IsExpired(expiresAtMs, timeMs) }
