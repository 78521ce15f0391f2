package store

import (
	"encoding/binary"
	"iter"

	"github.com/corvane/certkv/internal/cluster/body"
)

// SecondaryPrefixes are the kinds of the records that follow from a head or a history record, and KeylessPrefixes those
// that do not name its key.
var (
	SecondaryPrefixes = []byte{ReferencePrefix, ExpiryPrefix, HintPrefix, CompactReferencePrefix, HistoryAgePrefix, ElapsedExpiryPrefix}
	KeylessPrefixes   = []byte{HintPrefix, CompactReferencePrefix}
)

// GetSecondaryIndexKey returns the index key at the end of a secondary record's key, which is empty if that is too short.
// The record must be a full reference or an expiry.
func GetSecondaryIndexKey(databaseKey []byte) []byte {
	offset := ExpiryKeyOffset
	if databaseKey[0] == ReferencePrefix {
		offset = ReferenceKeyOffset
	}
	return databaseKey[min(offset, len(databaseKey)):]
}

// GetPrimaryKey returns the database key of the record from which a secondary one follows. That must not be keyless.
func GetPrimaryKey(databaseKey []byte) []byte {
	if databaseKey[0] == HistoryAgePrefix {
		return AppendHistoryKey(nil, ParseAgeKey(databaseKey))
	}
	return AppendHeadKey(nil, GetSecondaryIndexKey(databaseKey))
}

// SecondaryEncoder reuses one buffer for the secondary records of many heads. Each record is valid until the next one.
type SecondaryEncoder struct {
	Secret body.FingerprintKey
	buffer []byte
}

// ListRecords yields the key and value of each secondary record of a head. isCompact describes the head's record.
func (e *SecondaryEncoder) ListRecords(key []byte, head HeadSummary, isCompact bool) iter.Seq2[[]byte, []byte] {
	return func(yield func(databaseKey, value []byte) bool) {
		yieldExpiry := func(prefix byte, expiryMs int64) bool {
			e.buffer = AppendExpiryKey(e.buffer[:0], prefix, expiryMs, key)
			return expiryMs == 0 || yield(e.buffer, nil)
		}
		_ = head.Exists() && yield(e.EncodeReference(key, head, isCompact)) && (!head.HasHint() || yield(e.EncodeHint(key, head), nil)) &&
			yieldExpiry(ExpiryPrefix, head.ExpiresAtMs) && yieldExpiry(ElapsedExpiryPrefix, head.ElapsedExpiryMs)
	}
}

// EncodeReference returns the reference of a head that exists. isCompact describes the head's record.
func (e *SecondaryEncoder) EncodeReference(key []byte, head HeadSummary, isCompact bool) (databaseKey, value []byte) {
	id, keyLength := head.GetBodyRef().StorageID, ReferenceKeyOffset+len(key)
	if isCompact && head.HasCompactReference() {
		e.buffer = AppendCompactReferenceKey(e.buffer[:0], &e.Secret, id, key)
		keyLength = len(e.buffer)
		e.buffer = appendCompactReferenceValue(e.buffer, head)
	} else {
		e.buffer = binary.BigEndian.AppendUint32(AppendReferenceKey(e.buffer[:0], id, key), head.Size)
	}
	return e.buffer[:keyLength], e.buffer[keyLength:]
}

// EncodeHint returns the database key of the hint of a head that has one.
func (e *SecondaryEncoder) EncodeHint(key []byte, head HeadSummary) []byte {
	e.buffer = AppendHintKey(e.buffer[:0], &e.Secret, key, head)
	return e.buffer
}
