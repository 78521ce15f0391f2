package store

import (
	"bytes"
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// The flags in the first byte of a compact head; README.md has the layout. No encoded wire.Head starts with compactFlag.
const (
	nodeCountMask        = 0x03
	noAttributeBytesFlag = 0x04
	chosenPrefixFlag     = 0x08
	reservedFlags        = 0x70
	compactFlag          = 0x80
)

const chosenPrefixSize = body.ChosenPrefixLength / 8

// HeadCodec converts between a head and its record in the database. Only the database has compact heads: caches, log
// entries and messages have an encoded wire.Head, which Decode restores byte for byte. So the format of a record
// never changes what a replica computes or answers. Each result is valid until the next call.
type HeadCodec struct{ record, head []byte }

// IsCompactHead reports whether record is in the compact format.
func IsCompactHead(record []byte) bool { return len(record) > 0 && record[0]&compactFlag != 0 }

// Encode returns the compact record of key's head, or head itself if that format cannot restore it.
func (c *HeadCodec) Encode(key, head []byte) []byte {
	summary := ParseHeadSummary(head)
	if !summary.Exists() {
		return head
	}
	attributes, _, rest := cutAttributes(head[summary.Length:])
	nodeIDs, laterFields := consumeBytesField(rest, receiptNodeIDsTag)
	if countVarints(nodeIDs) > nodeCountMask {
		nodeIDs, laterFields = nil, rest
	}
	flags := compactFlag | byte(countVarints(nodeIDs))
	if summary.AttributeBytes == 0 {
		flags |= noAttributeBytesFlag
	}
	record := binary.AppendUvarint(append(c.record[:0], flags), summary.Version)
	record = append(binary.AppendUvarint(record, uint64(summary.Size)), summary.Hash...)
	if summary.Placement != body.PlacedByHash {
		record[0] |= chosenPrefixFlag
		record = binary.BigEndian.AppendUint16(record, summary.Placement.GetPrefix())
	}
	record = appendExpiry(append(record, nodeIDs...), summary.Expiry)
	c.record = append(append(record, attributes...), laterFields...)
	if !bytes.Equal(c.Decode(key, c.record), head) {
		return head
	}
	return c.record
}

// Decode returns the head in key's record, which may have either format. It returns a malformed record as it is.
func (c *HeadCodec) Decode(key, record []byte) []byte {
	if !IsCompactHead(record) || record[0]&reservedFlags != 0 {
		return record
	}
	numbers, rest, hasNumbers := cutVarints(record[1:], 2)
	if !hasNumbers || len(rest) < body.HashSize {
		return record
	}
	hash, rest, placement := rest[:body.HashSize], rest[body.HashSize:], body.PlacedByHash
	if record[0]&chosenPrefixFlag != 0 {
		if len(rest) < chosenPrefixSize {
			return record
		}
		placement, rest = body.ChoosePlacement(binary.BigEndian.Uint16(rest)), rest[chosenPrefixSize:]
	}
	nodeIDs, rest, hasNodeIDs := cutVarints(rest, int(record[0]&nodeCountMask))
	if !hasNodeIDs {
		return record
	}
	expiry, rest := consumeExpiry(rest)
	attributes, attributeBytes, rest := cutAttributes(rest)

	version, versionLength := binary.Uvarint(numbers)
	size, _ := binary.Uvarint(numbers[versionLength:])
	head := AppendHead(c.head[:0], version, expiry, nil)
	if record[0]&noAttributeBytesFlag == 0 {
		head = appendVarintField(head, attributeBytesTag, uint64(len(key)-wire.TenantIDSize+attributeBytes))
	}
	head = appendVarintField(head, placementTag, uint64(placement))
	head = append(append(head, hashTag, body.HashSize), hash...)
	head = append(appendVarintField(head, sizeTag, size), attributes...)
	if len(nodeIDs) > 0 {
		head = protowire.AppendBytes(append(head, receiptNodeIDsTag), nodeIDs)
	}
	head = append(head, rest...)
	c.head = head
	return head
}

// Summarize returns the summary of the head in key's record.
func (c *HeadCodec) Summarize(key, record []byte) HeadSummary {
	return ParseHeadSummary(c.Decode(key, record))
}

// cutAttributes returns the fields content_type and metadata at the start of data, and the size of their values.
func cutAttributes(data []byte) (fields []byte, valueBytes int, rest []byte) {
	contentType, rest := consumeBytesField(data, contentTypeTag)
	metadata, rest := consumeBytesField(rest, metadataTag)
	return data[:len(data)-len(rest)], len(contentType) + len(metadata), rest
}

func cutVarints(data []byte, count int) (varints, rest []byte, ok bool) {
	rest = data
	for range count {
		_, length := binary.Uvarint(rest)
		if length <= 0 {
			return nil, nil, false
		}
		rest = rest[length:]
	}
	return data[:len(data)-len(rest)], rest, true
}

func countVarints(data []byte) (count int) {
	for _, value := range data {
		count += int(^value >> 7)
	}
	return count
}
