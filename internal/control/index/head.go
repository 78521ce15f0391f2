package index

import (
	"encoding/binary"

	"github.com/corvane/certkv/internal/body"
)

// A stored head is an encoded wire.Head, so that a lookup returns it as it is. Its fields have a fixed
// order that starts with those of the identity: version, expires_at_ms, elapsed_expiry_ms, attribute_bytes, hash and size.
const (
	versionTag        = 1 << 3
	hashTag           = 2<<3 | 2
	sizeTag           = 3 << 3
	expiresAtTag      = 6 << 3
	elapsedExpiryTag  = 8 << 3
	attributeBytesTag = 9 << 3
)

// expiry is the end of a head's life in group time and in elapsed time. 0 stands for never.
type expiry struct{ expiresAtMs, elapsedExpiryMs int64 }

// identity is the part of a head that conditions and secondary indexes depend on. The zero identity
// stands for an absent key.
type identity struct {
	expiry
	version        uint64
	hash           []byte
	size           uint32
	attributeBytes uint32
	length         int // of the encoded identity
}

// parseIdentity decodes the start of a stored head, which is empty for an absent key.
func parseIdentity(head []byte) identity {
	version, rest := consumeVarintField(head, versionTag)
	parsed, rest := consumeExpiry(rest)
	attributeBytes, rest := consumeVarintField(rest, attributeBytesTag)
	if len(rest) < 2+body.HashSize || rest[0] != hashTag {
		return identity{}
	}
	hash := rest[2 : 2+body.HashSize]
	size, rest := consumeVarintField(rest[2+body.HashSize:], sizeTag)
	return identity{parsed, version, hash, uint32(size), uint32(attributeBytes), len(head) - len(rest)}
}

func parseExpiry(head []byte) expiry {
	_, rest := consumeVarintField(head, versionTag)
	parsed, _ := consumeExpiry(rest)
	return parsed
}

func consumeExpiry(data []byte) (parsed expiry, rest []byte) {
	expiresAtMs, rest := consumeVarintField(data, expiresAtTag)
	elapsedExpiryMs, rest := consumeVarintField(rest, elapsedExpiryTag)
	return expiry{int64(expiresAtMs), int64(elapsedExpiryMs)}, rest
}

// shiftElapsedExpiry converts a stored head to the elapsed time of another group.
func shiftElapsedExpiry(head []byte, shiftMs int64) []byte {
	version, rest := consumeVarintField(head, versionTag)
	parsed, rest := consumeExpiry(rest)
	if parsed.elapsedExpiryMs == 0 {
		return head
	}
	parsed.elapsedExpiryMs = max(1, parsed.elapsedExpiryMs+shiftMs)
	return appendHead(nil, version, parsed, rest)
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
func appendHead(destination []byte, version uint64, end expiry, loggedHead []byte) []byte {
	destination = binary.AppendUvarint(append(destination, versionTag), version)
	if end.expiresAtMs != 0 {
		destination = binary.AppendUvarint(append(destination, expiresAtTag), uint64(end.expiresAtMs))
	}
	if end.elapsedExpiryMs != 0 {
		destination = binary.AppendUvarint(append(destination, elapsedExpiryTag), uint64(end.elapsedExpiryMs))
	}
	return append(destination, loggedHead...)
}

func (i identity) exists() bool { return i.version != 0 }

func isExpired(expiresAtMs, timeMs int64) bool { return expiresAtMs != 0 && expiresAtMs <= timeMs }
