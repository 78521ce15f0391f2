package wire

import (
	"encoding/binary"
	"slices"

	"github.com/corvane/certkv/internal/cluster/body"
)

// The offsets of a ListEntry's little-endian fields. Its key is followed by the content type and the metadata.
const (
	entryLengthOffset       = 0
	keyLengthOffset         = 2
	contentTypeLengthOffset = 4
	sizeOffset              = 6
	versionOffset           = 10
	expiresAtOffset         = 18
	elapsedExpiryOffset     = 26
	hashOffset              = 34
	keyOffset               = hashOffset + body.HashSize
)

// ListEntry is an index key and the fields of its head that a list returns. The fields have fixed offsets, so a page of
// consecutive entries is copied and read without decoding.
type ListEntry []byte

// ListedHead is the input of AppendListEntry. Its slices are together shorter than 63 KiB.
type ListedHead struct {
	Version                      uint64
	ExpiresAtMs, ElapsedExpiryMs int64
	Size                         uint32
	Hash                         body.Hash
	ContentType, Metadata        []byte
}

// AppendListEntry appends the entry of indexKey.
func AppendListEntry(destination, indexKey []byte, head *ListedHead) []byte {
	var fixed [keyOffset]byte
	binary.LittleEndian.PutUint16(fixed[entryLengthOffset:], uint16(keyOffset+len(indexKey)+len(head.ContentType)+len(head.Metadata)))
	binary.LittleEndian.PutUint16(fixed[keyLengthOffset:], uint16(len(indexKey)))
	binary.LittleEndian.PutUint16(fixed[contentTypeLengthOffset:], uint16(len(head.ContentType)))
	binary.LittleEndian.PutUint32(fixed[sizeOffset:], head.Size)
	binary.LittleEndian.PutUint64(fixed[versionOffset:], head.Version)
	binary.LittleEndian.PutUint64(fixed[expiresAtOffset:], uint64(head.ExpiresAtMs))
	binary.LittleEndian.PutUint64(fixed[elapsedExpiryOffset:], uint64(head.ElapsedExpiryMs))
	copy(fixed[hashOffset:], head.Hash[:])
	return append(append(append(append(destination, fixed[:]...), indexKey...), head.ContentType...), head.Metadata...)
}

// CutListEntry splits off the first of entries. entry is nil if there is none, or if it is malformed.
func CutListEntry(entries []byte) (entry ListEntry, rest []byte) {
	if len(entries) < keyOffset {
		return nil, entries
	}
	entry = entries
	length := entry.getLength(entryLengthOffset)
	if length > len(entries) || length < entry.getMetadataOffset() || entry.getLength(keyLengthOffset) < TenantIDSize {
		return nil, entries
	}
	return entry[:length], entries[length:]
}

// AppendReversedEntries appends the well-formed entries in the opposite order.
func AppendReversedEntries(destination, entries []byte) []byte {
	offset := len(destination)
	destination = slices.Grow(destination, len(entries))[:offset+len(entries)]
	for entry, rest := CutListEntry(entries); entry != nil; entry, rest = CutListEntry(rest) {
		copy(destination[offset+len(rest):], entry)
	}
	return destination
}

func (e ListEntry) getLength(offset int) int { return int(binary.LittleEndian.Uint16(e[offset:])) }

func (e ListEntry) getKeyEnd() int { return keyOffset + e.getLength(keyLengthOffset) }

func (e ListEntry) getMetadataOffset() int {
	return e.getKeyEnd() + e.getLength(contentTypeLengthOffset)
}

// GetIndexKey returns the key with its tenant id.
func (e ListEntry) GetIndexKey() []byte { return e[keyOffset:e.getKeyEnd()] }

// GetKey returns the key without its tenant id.
func (e ListEntry) GetKey() []byte { return e[keyOffset+TenantIDSize : e.getKeyEnd()] }

// GetVersion returns Head.Version.
func (e ListEntry) GetVersion() uint64 { return binary.LittleEndian.Uint64(e[versionOffset:]) }

// GetSize returns Head.Size.
func (e ListEntry) GetSize() uint32 { return binary.LittleEndian.Uint32(e[sizeOffset:]) }

// GetHash returns Head.Hash.
func (e ListEntry) GetHash() []byte { return e[hashOffset:keyOffset] }

// GetExpiresAtMs returns Head.ExpiresAtMs.
func (e ListEntry) GetExpiresAtMs() int64 {
	return int64(binary.LittleEndian.Uint64(e[expiresAtOffset:]))
}

// GetElapsedExpiryMs returns Head.ElapsedExpiryMs.
func (e ListEntry) GetElapsedExpiryMs() int64 {
	return int64(binary.LittleEndian.Uint64(e[elapsedExpiryOffset:]))
}

// GetContentType returns Head.ContentType.
func (e ListEntry) GetContentType() []byte { return e[e.getKeyEnd():e.getMetadataOffset()] }

// GetMetadata returns Head.Metadata.
func (e ListEntry) GetMetadata() []byte { return e[e.getMetadataOffset():] }
