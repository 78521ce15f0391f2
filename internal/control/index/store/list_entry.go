package store

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	contentTypeTag = 4<<3 | 2
	metadataTag    = 5<<3 | 2
	// No write has larger attributes, and a wire.ListEntry has room for these.
	maxListedBytes = 32 << 10
)

// AppendListEntry appends the wire.ListEntry of a stored head. It fails on a damaged head.
func AppendListEntry(destination, key, head []byte) ([]byte, error) {
	summary := ParseHeadSummary(head)
	contentType, rest := consumeBytesField(head[summary.Length:], contentTypeTag)
	metadata, rest := consumeBytesField(rest, metadataTag)
	isTruncated := len(rest) > 0 && (rest[0] == contentTypeTag || rest[0] == metadataTag)
	if !summary.Exists() || isTruncated || len(key) < MinKeySize || len(key)+len(contentType)+len(metadata) > maxListedBytes {
		return destination, fmt.Errorf("the head of index key %.100q is malformed: %d bytes", key, len(head))
	}
	return wire.AppendListEntry(destination, key, &wire.ListedHead{
		Version: summary.Version, ExpiresAtMs: summary.ExpiresAtMs, ElapsedExpiryMs: summary.ElapsedExpiryMs,
		Size: summary.Size, Hash: body.Hash(summary.Hash), ContentType: contentType, Metadata: metadata,
	}), nil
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
