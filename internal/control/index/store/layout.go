package store

import (
	"bytes"
	"encoding/binary"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// The first byte of a database key. Integers in keys are big-endian. The cursor of a range move is a
// database key, and relies on HeadPrefix < ResultPrefix < ChangePrefix.
const (
	OwnershipPrefix        byte = iota + 1 // wire.Ownership
	JournalPrefix                          // log index: counters and changed tenant rows
	HeadPrefix                             // index key: a record of HeadCodec
	ReferencePrefix                        // storage id, index key: body size
	ExpiryPrefix                           // expires_at_ms, index key: nothing
	ResultPrefix                           // result bucket, log index: packed results
	ChangePrefix                           // log index, position: packed result and index key
	HintPrefix                             // fingerprint of tenant and hash, chosen prefix, sum of the index key: nothing
	CompactReferencePrefix                 // fingerprint of the storage id, tenant serial, sum of the index key: body size, expiry
	HistoryPrefix                          // escaped index key, time_ms, version: a record of HeadCodec, or nothing
	HistoryAgePrefix                       // tenant id, time_ms, version, the tenant's key: charged bytes
	TenantHistoryPrefix                    // tenant id: wire.TenantHistory
	RewindPrefix                           // the highest group time that has gone back

	AcceptedClockPrefix byte = 20 // wire.AcceptedClock
	ElapsedExpiryPrefix byte = 21 // elapsed_expiry_ms, index key: nothing
)

var knownPrefixes = []byte{
	OwnershipPrefix, JournalPrefix, HeadPrefix, ReferencePrefix, ExpiryPrefix, ResultPrefix, ChangePrefix,
	HintPrefix, CompactReferencePrefix, HistoryPrefix, HistoryAgePrefix, TenantHistoryPrefix, RewindPrefix, AcceptedClockPrefix, ElapsedExpiryPrefix,
}

// The sizes of index keys, and their offsets in database keys.
const (
	MinKeySize = wire.TenantIDSize + 1
	MaxKeySize = wire.TenantIDSize + 1024

	ReferenceKeyOffset = 1 + body.StorageIDSize
	ExpiryKeyOffset    = 1 + 8
)

// KeyAfterAll sorts after every index key.
var KeyAfterAll = bytes.Repeat([]byte{0xff}, MaxKeySize+1)

// Bounds is the database keys in [lower, upper).
type Bounds struct{ Lower, Upper []byte }

// GetPrefixBounds covers all records of one kind.
func GetPrefixBounds(prefix byte) Bounds { return Bounds{[]byte{prefix}, []byte{prefix + 1}} }

// GetHeadBounds covers the heads of span.
func GetHeadBounds(span *wire.Span) Bounds {
	if len(span.End) == 0 {
		return Bounds{AppendHeadKey(nil, span.Start), []byte{HeadPrefix + 1}}
	}
	return Bounds{AppendHeadKey(nil, span.Start), AppendHeadKey(nil, span.End)}
}

// GetReferenceBounds covers the references to the storage ids with prefix.
func GetReferenceBounds(prefix body.Prefix) Bounds {
	first := prefix.GetFirstID()
	references := Bounds{AppendReferenceKey(nil, first, nil), []byte{ReferencePrefix + 1}}
	prefix.Value++
	if prefix.Value < 1<<prefix.Length {
		next := prefix.GetFirstID()
		references.Upper = AppendReferenceKey(nil, next, nil)
	}
	return references
}

// AppendHeadKey appends the database key of the head of key.
func AppendHeadKey(destination, key []byte) []byte {
	return append(append(destination, HeadPrefix), key...)
}

// AppendReferenceKey appends the database key of the reference from key to a body.
func AppendReferenceKey(destination []byte, id body.StorageID, key []byte) []byte {
	return append(append(append(destination, ReferencePrefix), id[:]...), key...)
}

// AppendExpiryKey appends a database key of one of the two expiry indexes.
func AppendExpiryKey(destination []byte, prefix byte, expiryMs int64, key []byte) []byte {
	return append(AppendNumberedKey(destination, prefix, uint64(expiryMs)), key...)
}

// AppendNumberedKey appends a database key that consists of integers.
func AppendNumberedKey(destination []byte, prefix byte, numbers ...uint64) []byte {
	destination = append(destination, prefix)
	for _, number := range numbers {
		destination = binary.BigEndian.AppendUint64(destination, number)
	}
	return destination
}

// GetTenantID returns the tenant of an index key.
func GetTenantID(key []byte) uint64 {
	tenantID, _ := wire.SplitIndexKey(key)
	return tenantID
}
