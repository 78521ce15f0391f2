package index

import (
	"bytes"
	"encoding/binary"

	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/wire"
)

const formatVersion = 1

// The first byte of a database key. Integers in keys are big-endian. The cursor of a range move is a
// database key, and relies on headPrefix < resultPrefix < changePrefix.
const (
	ownershipPrefix byte = iota + 1 // wire.Ownership
	journalPrefix                   // log index: counters and changed tenant rows
	headPrefix                      // index key: encoded wire.Head
	referencePrefix                 // hash, index key: body size
	expiryPrefix                    // expires_at_ms, index key: nothing
	resultPrefix                    // result bucket, log index: packed results
	changePrefix                    // log index, position: packed result and index key

	acceptedClockPrefix byte = 20 // wire.AcceptedClock
	elapsedExpiryPrefix byte = 21 // elapsed_expiry_ms, index key: nothing
)

var knownPrefixes = []byte{
	ownershipPrefix, journalPrefix, headPrefix, referencePrefix, expiryPrefix, resultPrefix, changePrefix,
	acceptedClockPrefix, elapsedExpiryPrefix,
}

const (
	minKeySize = wire.TenantIDSize + 1
	maxKeySize = wire.TenantIDSize + 1024

	referenceKeyOffset = 1 + body.HashSize
	expiryKeyOffset    = 1 + 8
)

// keyAfterAll sorts after every index key.
var keyAfterAll = bytes.Repeat([]byte{0xff}, maxKeySize+1)

// bounds is the database keys in [lower, upper).
type bounds struct{ lower, upper []byte }

func getPrefixBounds(prefix byte) bounds { return bounds{[]byte{prefix}, []byte{prefix + 1}} }

func getHeadBounds(span *wire.Span) bounds {
	if len(span.End) == 0 {
		return bounds{appendHeadKey(nil, span.Start), []byte{headPrefix + 1}}
	}
	return bounds{appendHeadKey(nil, span.Start), appendHeadKey(nil, span.End)}
}

func getReferenceBounds(prefix body.Prefix) bounds {
	first := prefix.FirstHash()
	references := bounds{appendReferenceKey(nil, first[:], nil), []byte{referencePrefix + 1}}
	prefix.Value++
	if prefix.Value < 1<<prefix.Length {
		next := prefix.FirstHash()
		references.upper = appendReferenceKey(nil, next[:], nil)
	}
	return references
}

func appendHeadKey(destination, key []byte) []byte {
	return append(append(destination, headPrefix), key...)
}

func appendReferenceKey(destination, hash, key []byte) []byte {
	return append(append(append(destination, referencePrefix), hash...), key...)
}

func appendExpiryKey(destination []byte, prefix byte, expiryMs int64, key []byte) []byte {
	return append(appendNumberedKey(destination, prefix, uint64(expiryMs)), key...)
}

func appendNumberedKey(destination []byte, prefix byte, numbers ...uint64) []byte {
	destination = append(destination, prefix)
	for _, number := range numbers {
		destination = binary.BigEndian.AppendUint64(destination, number)
	}
	return destination
}

// arena copies small slices into shared blocks, to save one allocation for each.
type arena struct{ block []byte }

const (
	minArenaBlockSize = 512
	maxArenaBlockSize = 64 << 10
)

func (a *arena) clone(data []byte) []byte {
	if len(data) > cap(a.block)-len(a.block) {
		a.block = make([]byte, 0, max(len(data), minArenaBlockSize, min(2*cap(a.block), maxArenaBlockSize)))
	}
	start := len(a.block)
	a.block = append(a.block, data...)
	return a.block[start:len(a.block):len(a.block)]
}
