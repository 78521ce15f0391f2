package state

import (
	"cmp"
	"errors"
	"slices"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

// changeKeySize is that of the change record of a write. That of a history record has its database key after the log index.
const (
	changeKeySize          = 1 + 2*8
	changedRecordKeyOffset = 1 + 8
)

func isRecordChange(databaseKey []byte) bool { return len(databaseKey) > changeKeySize }

// These tags put the histories before the heads in the order of cursors, and the records between the heads and the results.
var historyCursorTag, recordCursorTag = []byte{store.HeadPrefix - 1}, []byte{store.HeadPrefix + 1}

// IsInInitialCopy reports whether the cursor of an export precedes the stored results and the change log.
func IsInInitialCopy(cursor []byte) bool { return len(cursor) > 0 && cursor[0] < store.ResultPrefix }

func getHistorySection(span *wire.Span) section {
	return section{historyCursorTag, getTenantHistoryBounds(span)}
}

func getRecordSection(span *wire.Span) section {
	return section{recordCursorTag, store.GetHistoryBounds(span)}
}

// clipHistories omits the histories that have no range in span.
func clipHistories(histories []*wire.TenantHistory, span *wire.Span) (clipped []*wire.TenantHistory) {
	for _, history := range histories {
		if ranges := getRanges(history).clipRanges(keyspan.Set{span}); len(ranges) > 0 {
			clipped = append(clipped, withRanges(history, ranges))
		}
	}
	return clipped
}

func (e *exporter) addHistory(_, value []byte) {
	history := &wire.TenantHistory{}
	e.decodeErr = cmp.Or(e.decodeErr, history.UnmarshalVT(value))
	e.chunk.Histories = append(e.chunk.Histories, clipHistories([]*wire.TenantHistory{history}, e.span)...)
}

func (e *exporter) addRecord(databaseKey, record []byte) {
	id := store.ParseHistoryKey(databaseKey)
	e.chunk.HistoryRecords = append(e.chunk.HistoryRecords, id.BuildRecord(e.copies.Clone(e.snapshot.codec.Decode(id.Key, record))))
}

// addChangedRecords omits the records that are absent, as those of a purged tenant may be.
func (e *exporter) addChangedRecords() (err error) {
	for _, databaseKey := range e.changedRecordKeys {
		err = cmp.Or(err, e.snapshot.scan(store.Bounds{Lower: databaseKey, Upper: append(slices.Clip(databaseKey), 0)}, func(databaseKey, record []byte) bool {
			e.addRecord(databaseKey, record)
			return false
		}))
	}
	return err
}

// verifyHistory is VerifyChunk for the histories and their records. laterKeys has the database keys of the records that
// were added after the export.
func (m *Machine) verifyHistory(read *Snapshot, span *wire.Span, chunk *wire.MoveChunk, laterKeys map[string]bool) error {
	own := &exporter{snapshot: read, span: span, chunk: &wire.MoveChunk{}}
	err := errors.Join(
		read.scanCovered(getHistorySection(span), chunk, own.addHistory),
		read.scanCovered(getRecordSection(span), chunk, func(databaseKey, record []byte) {
			if !laterKeys[string(databaseKey)] {
				own.addRecord(databaseKey, record)
			}
		}),
		read.scanCovered(changeSection, chunk, own.addChange), own.addChangedRecords(), own.decodeErr,
	)
	if err != nil {
		return err
	}
	omitPurged := func(records []*wire.HistoryRecord) []*wire.HistoryRecord {
		return slices.DeleteFunc(slices.Clone(records), func(record *wire.HistoryRecord) bool {
			return len(record.Key) >= wire.TenantIDSize && m.Tenants.lockAndCheckDeleted(store.GetTenantID(record.Key))
		})
	}
	isComplete := func(own, exported *wire.TenantHistory) bool { // A period may have changed since.
		return slices.EqualFunc(own.Ranges, exported.Ranges, (*wire.HistoryRange).EqualVT) && coversUncertainTimes(exported, own, span)
	}
	if !slices.EqualFunc(own.chunk.Histories, chunk.Histories, isComplete) ||
		!slices.EqualFunc(omitPurged(own.chunk.HistoryRecords), omitPurged(chunk.HistoryRecords), (*wire.HistoryRecord).EqualVT) {
		return rpc.Errorf(rpc.CodeInvalid, "a replica is damaged: node %d exported %d histories and %d history records, which differ from another's %d and %d",
			chunk.ExporterNodeId, len(chunk.Histories), len(chunk.HistoryRecords), len(own.chunk.Histories), len(own.chunk.HistoryRecords))
	}
	return nil
}
