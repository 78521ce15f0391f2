package store

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// A history record describes one change of a key. Its value is the record of the head that the change replaced, or empty.
// So the head at a time is in the first later record, and without one it is the current head.

const (
	// In the key of a history record, a zero byte of the index key is followed by escapeByte, and the index key by a
	// zero byte and terminatorByte. That keeps the order of index keys.
	escapeByte     = 0xff
	terminatorByte = 0x01
	changeIDSize   = 2 * 8

	// historySerialFlag marks the tenant serial in the reference of a history record, which from_hash must not find.
	historySerialFlag = wire.MaxTenantSerial + 1
)

// ChangeID identifies a history record. Neither number ever falls from one change of a key to the next.
type ChangeID struct {
	Key     []byte
	TimeMs  int64
	Version uint64
}

// GetChangeID returns the id of record.
func GetChangeID(record *wire.HistoryRecord) ChangeID {
	return ChangeID{record.Key, record.TimeMs, record.Version}
}

// BuildRecord returns the message for the change, which refers to id.Key and replacedHead.
func (id ChangeID) BuildRecord(replacedHead []byte) *wire.HistoryRecord {
	return &wire.HistoryRecord{Key: id.Key, TimeMs: id.TimeMs, Version: id.Version, ReplacedHead: replacedHead}
}

func (id ChangeID) appendNumbers(destination []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(destination, uint64(id.TimeMs)), id.Version)
}

func parseChangeID(key, numbers []byte) ChangeID {
	return ChangeID{key, int64(binary.BigEndian.Uint64(numbers)), binary.BigEndian.Uint64(numbers[8:])}
}

func appendEscapedKey(destination, key []byte) []byte {
	destination = append(slices.Grow(destination, 2*len(key)+changeIDSize), HistoryPrefix)
	for _, value := range key {
		if destination = append(destination, value); value == 0 {
			destination = append(destination, escapeByte)
		}
	}
	return destination
}

// AppendHistoryKey appends the database key of a history record.
func AppendHistoryKey(destination []byte, id ChangeID) []byte {
	return id.appendNumbers(append(appendEscapedKey(destination, id.Key), 0, terminatorByte))
}

// ParseHistoryKey allocates the index key. It pads a damaged database key.
func ParseHistoryKey(databaseKey []byte) ChangeID {
	databaseKey = padKey(databaseKey, 1+2+changeIDSize)
	numbersOffset := len(databaseKey) - changeIDSize
	key := bytes.ReplaceAll(databaseKey[1:numbersOffset-2], []byte{0, escapeByte}, []byte{0})
	return parseChangeID(padKey(key, MinKeySize), databaseKey[numbersOffset:])
}

func padKey(key []byte, minSize int) []byte {
	if len(key) < minSize {
		return slices.Concat(key, make([]byte, minSize-len(key)))
	}
	return key
}

// GetHistoryBounds covers the history records of the keys in span.
func GetHistoryBounds(span *wire.Span) Bounds {
	if len(span.End) == 0 {
		return Bounds{appendEscapedKey(nil, span.Start), []byte{HistoryPrefix + 1}}
	}
	return Bounds{appendEscapedKey(nil, span.Start), appendEscapedKey(nil, span.End)}
}

// GetLaterChangeBounds covers the history records of key after timeMs.
func GetLaterChangeBounds(key []byte, timeMs int64) Bounds {
	return Bounds{AppendHistoryKey(nil, ChangeID{Key: key, TimeMs: timeMs + 1}), append(appendEscapedKey(nil, key), 0, terminatorByte+1)}
}

// AppendAgeKey appends the database key that orders a history record by its time within its tenant.
func AppendAgeKey(destination []byte, id ChangeID) []byte {
	destination = append(append(destination, HistoryAgePrefix), id.Key[:wire.TenantIDSize]...)
	return append(id.appendNumbers(destination), id.Key[wire.TenantIDSize:]...)
}

// ParseAgeKey allocates the index key. It pads a damaged database key.
func ParseAgeKey(databaseKey []byte) ChangeID {
	const numbersOffset, minSize = 1 + wire.TenantIDSize, 1 + MinKeySize + changeIDSize
	databaseKey = padKey(databaseKey, minSize)
	return parseChangeID(slices.Concat(databaseKey[1:numbersOffset], databaseKey[numbersOffset+changeIDSize:]), databaseKey[numbersOffset:])
}

// GetAgeBounds covers the age records of a tenant from timeMs on.
func GetAgeBounds(tenantID uint64, timeMs int64) Bounds {
	return Bounds{AppendNumberedKey(nil, HistoryAgePrefix, tenantID, uint64(timeMs)), append(AppendNumberedKey(nil, HistoryAgePrefix, tenantID), 0xff)}
}

// CountHistoryBytes returns what a history record counts against the quota.
func CountHistoryBytes(key []byte, replaced HeadSummary) uint64 {
	return uint64(replaced.Size) + max(uint64(replaced.AttributeBytes), uint64(len(key)-wire.TenantIDSize))
}

// GetHistorySerial returns the tenant serial in the references of a tenant's history records.
func GetHistorySerial(tenantID uint64) uint64 {
	return wire.GetTenantSerial(tenantID) | historySerialFlag
}

// IsHistorySerial reports whether serial is a result of GetHistorySerial.
func IsHistorySerial(serial uint64) bool { return serial&historySerialFlag != 0 }

// ListHistoryRecords is ListRecords for a history record: its age record, and a compact reference at any size.
func (e *SecondaryEncoder) ListHistoryRecords(id ChangeID, replaced HeadSummary) iter.Seq2[[]byte, []byte] {
	return func(yield func(databaseKey, value []byte) bool) {
		yieldWithValue := func(databaseKey []byte, value uint64) bool {
			e.buffer = binary.AppendUvarint(databaseKey, value)
			return yield(e.buffer[:len(databaseKey)], e.buffer[len(databaseKey):])
		}
		if !yieldWithValue(AppendAgeKey(e.buffer[:0], id), CountHistoryBytes(id.Key, replaced)) || !replaced.Exists() {
			return
		}
		e.buffer = AppendAgeKey(e.buffer[:0], id)
		keySum := e.Secret.ComputeSum(body.SumOfIndexKey, e.buffer)
		owner := appendOwner(e.buffer[:0], e.Secret.ComputeFingerprint(replaced.GetBodyRef().StorageID), GetHistorySerial(GetTenantID(id.Key)))
		yieldWithValue(append(owner, keySum[:]...), uint64(replaced.Size)<<1)
	}
}
