package store

import (
	"encoding/binary"
	"iter"
)

// SecondaryPrefixes are the kinds of the records that follow from a head.
var SecondaryPrefixes = []byte{ReferencePrefix, ExpiryPrefix, HintPrefix, ElapsedExpiryPrefix}

// GetSecondaryIndexKey returns the index key at the end of a secondary record's key, which is empty if that is too short.
// A hint has none.
func GetSecondaryIndexKey(databaseKey []byte) []byte {
	offset := ExpiryKeyOffset
	if databaseKey[0] == ReferencePrefix {
		offset = ReferenceKeyOffset
	}
	return databaseKey[min(offset, len(databaseKey)):]
}

// SecondaryEncoder reuses one buffer for the secondary records of many heads.
type SecondaryEncoder struct{ buffer []byte }

// ListRecords yields the key and value of each secondary record of a head. They are valid until the next one.
func (e *SecondaryEncoder) ListRecords(key []byte, head HeadSummary) iter.Seq2[[]byte, []byte] {
	return func(yield func(databaseKey, value []byte) bool) {
		if !head.Exists() {
			return
		}
		yieldExpiry := func(prefix byte, expiryMs int64) bool {
			e.buffer = AppendExpiryKey(e.buffer[:0], prefix, expiryMs, key)
			return expiryMs == 0 || yield(e.buffer, nil)
		}
		if head.HasHint() {
			if e.buffer = AppendHintKey(e.buffer[:0], key, head); !yield(e.buffer, nil) {
				return
			}
		}
		e.buffer = binary.BigEndian.AppendUint32(AppendReferenceKey(e.buffer[:0], head.GetBodyRef().StorageID, key), head.Size)
		keyLength := ReferenceKeyOffset + len(key)
		_ = yield(e.buffer[:keyLength], e.buffer[keyLength:]) && yieldExpiry(ExpiryPrefix, head.ExpiresAtMs) &&
			yieldExpiry(ElapsedExpiryPrefix, head.ElapsedExpiryMs)
	}
}
