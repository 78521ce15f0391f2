package store

import (
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	// No write has larger attributes, and a wire.ListEntry has room for these.
	maxListedBytes      = 32 << 10
	uncertainExpirySize = 16
)

// AppendListEntry appends the wire.ListEntry of a stored head. It fails on a damaged head.
//
// Few heads have an earliest expiry, and a wire.ListEntry has no field for it. So their entries have a negated elapsed
// expiry, and the missing fields after their metadata. ParseListEntry undoes that.
func AppendListEntry(destination, key, head []byte) ([]byte, error) {
	summary := ParseHeadSummary(head)
	contentType, rest := consumeBytesField(head[summary.Length:], contentTypeTag)
	metadata, rest := consumeBytesField(rest, metadataTag)
	isTruncated := len(rest) > 0 && (rest[0] == contentTypeTag || rest[0] == metadataTag)
	if !summary.Exists() || isTruncated || len(key) < MinKeySize || len(key)+len(contentType)+len(metadata) > maxListedBytes {
		return destination, fmt.Errorf("the head of index key %.100q is malformed: %d bytes", key, len(head))
	}
	listed := wire.ListedHead{
		Version: summary.Version, ExpiresAtMs: summary.ExpiresAtMs, ElapsedExpiryMs: summary.ElapsedExpiryMs,
		Size: summary.Size, Hash: body.Hash(summary.Hash), ContentType: contentType, Metadata: metadata,
	}
	if summary.EarliestExpiryMs != 0 {
		listed.ElapsedExpiryMs = -listed.ElapsedExpiryMs
		listed.Metadata = binary.LittleEndian.AppendUint64(slices.Clip(metadata), uint64(summary.EarliestExpiryMs))
		listed.Metadata = binary.LittleEndian.AppendUint64(listed.Metadata, summary.OutageCount)
	}
	return wire.AppendListEntry(destination, key, &listed), nil
}

// ParseListEntry takes a result of AppendListEntry, and returns its expiry and the entry to send.
func ParseListEntry(entry wire.ListEntry) (Expiry, wire.ListEntry) {
	end := Expiry{ExpiresAtMs: entry.GetExpiresAtMs(), ElapsedExpiryMs: entry.GetElapsedExpiryMs()}
	if end.ElapsedExpiryMs >= 0 || len(entry.GetMetadata()) < uncertainExpirySize {
		return end, entry
	}
	metadata := entry.GetMetadata()
	metadata, fields := metadata[:len(metadata)-uncertainExpirySize], metadata[len(metadata)-uncertainExpirySize:]
	end.ElapsedExpiryMs = -end.ElapsedExpiryMs
	end.EarliestExpiryMs, end.OutageCount = int64(binary.LittleEndian.Uint64(fields)), binary.LittleEndian.Uint64(fields[8:])
	return end, wire.AppendListEntry(nil, entry.GetIndexKey(), &wire.ListedHead{
		Version: entry.GetVersion(), ExpiresAtMs: end.ExpiresAtMs, ElapsedExpiryMs: end.ElapsedExpiryMs,
		Size: entry.GetSize(), Hash: body.Hash(entry.GetHash()), ContentType: entry.GetContentType(), Metadata: metadata,
	})
}

// consumeBytesField returns nil and data if data does not start with a complete field that has the tag.
func consumeBytesField(data []byte, tag byte) (value, rest []byte) {
	if len(data) == 0 || data[0] != tag {
		return nil, data
	}
	value, length := protowire.ConsumeBytes(data[1:])
	if length < 0 {
		return nil, data
	}
	return value, data[1+length:]
}
