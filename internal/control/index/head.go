package index

import (
	"encoding/binary"

	"github.com/corvane/certkv/internal/body"
)

// A stored head is an encoded wire.Head, so that a lookup returns it as it is. Its fields have a fixed
// order that starts with those of the identity: version, expires_at_ms, hash and size.
const (
	versionTag   = 1 << 3
	hashTag      = 2<<3 | 2
	sizeTag      = 3 << 3
	expiresAtTag = 6 << 3
)

// identity is the part of a head that conditions and secondary indexes depend on. The zero identity
// stands for an absent key.
type identity struct {
	version     uint64
	expiresAtMs int64
	hash        []byte
	size        uint32
	length      int // of the encoded identity
}

// parseIdentity decodes the start of a stored head, which is empty for an absent key.
func parseIdentity(head []byte) identity {
	version, rest := consumeVarintField(head, versionTag)
	expiresAtMs, rest := consumeVarintField(rest, expiresAtTag)
	if len(rest) < 2+body.HashSize || rest[0] != hashTag {
		return identity{}
	}
	hash := rest[2 : 2+body.HashSize]
	size, rest := consumeVarintField(rest[2+body.HashSize:], sizeTag)
	return identity{version, int64(expiresAtMs), hash, uint32(size), len(head) - len(rest)}
}

func parseExpiry(head []byte) int64 {
	_, rest := consumeVarintField(head, versionTag)
	expiresAtMs, _ := consumeVarintField(rest, expiresAtTag)
	return int64(expiresAtMs)
}

// consumeVarintField returns 0 and data if data does not start with a field that has the tag.
func consumeVarintField(data []byte, tag byte) (value uint64, rest []byte) {
	if len(data) == 0 || data[0] != tag {
		return 0, data
	}
	value, length := binary.Uvarint(data[1:])
	return value, data[1+max(length, 0):]
}

// appendHead completes loggedHead, the head of a wire.LoggedWrite.
func appendHead(destination []byte, version uint64, expiresAtMs int64, loggedHead []byte) []byte {
	destination = binary.AppendUvarint(append(destination, versionTag), version)
	if expiresAtMs != 0 {
		destination = binary.AppendUvarint(append(destination, expiresAtTag), uint64(expiresAtMs))
	}
	return append(destination, loggedHead...)
}

func (i identity) exists() bool { return i.version != 0 }

func isExpired(expiresAtMs, timeMs int64) bool { return expiresAtMs != 0 && expiresAtMs <= timeMs }
