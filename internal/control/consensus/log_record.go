package consensus

import (
	"errors"
	"fmt"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/control/consensus/protocol"
	"github.com/corvane/certkv/internal/control/consensus/wal"
)

type recordKind uint64

const (
	// recordCheckpoint supersedes all earlier records of its group. Its store has flushed log.Base.
	// Because it names the store, one record installs a snapshot atomically.
	recordCheckpoint recordKind = iota + 1
	// recordAppend updates the hard state and replaces the log from its first entry on.
	recordAppend
	// recordRemoval supersedes all earlier records of its group, and retires the replica id.
	recordRemoval
)

// logRecord is the unit of the write-ahead log. One frame holds the records of one sync. The result
// of a replay is one checkpoint or removal per group.
type logRecord struct {
	kind      recordKind
	groupID   uint32
	replicaID uint64
	storeID   uint64
	log       protocol.Log
}

func (r *logRecord) appendTo(buffer []byte) []byte {
	buffer = protocol.AppendUints(buffer, uint64(r.kind), uint64(r.groupID))
	if r.kind != recordAppend {
		buffer = protocol.AppendUints(buffer, r.replicaID, r.storeID)
	}
	return protocol.AppendLog(buffer, r.log)
}

// replayFrame merges the records of one frame into groups.
func replayFrame(groups map[uint32]*logRecord, frame []byte) error {
	return decodeRecords(frame, func(record *logRecord) error {
		if !mergeRecord(groups, record) {
			return fmt.Errorf("record of kind=%d does not continue the log of group %d: %w", record.kind, record.groupID, wal.ErrDamaged)
		}
		return nil
	})
}

func decodeRecords(frame []byte, visit func(*logRecord) error) error {
	for decoder := protocol.NewDecoder(frame); decoder.HasMore(); {
		record := &logRecord{kind: recordKind(decoder.ReadUint()), groupID: uint32(decoder.ReadUint())}
		if record.kind > recordRemoval {
			// The frame's checksum has matched, so this is no damage.
			return release.NewUnknownError("the log has a record of kind %d", record.kind)
		}
		if record.kind != recordAppend {
			record.replicaID, record.storeID = decoder.ReadUint(), decoder.ReadUint()
		}
		record.log = decoder.ReadLog()
		if err := decoder.Err(); errors.Is(err, errors.ErrUnsupported) {
			return err
		} else if err != nil {
			return errors.Join(err, wal.ErrDamaged)
		}
		if err := visit(record); err != nil {
			return err
		}
	}
	return nil
}

func mergeRecord(groups map[uint32]*logRecord, record *logRecord) bool {
	group, log := groups[record.groupID], record.log
	switch record.kind {
	case recordCheckpoint, recordRemoval:
		group, record.log.Entries = record, nil
		groups[record.groupID] = group
	case recordAppend:
		if group == nil {
			return true // Its checkpoint was truncated, so a later one follows.
		}
	default:
		return false
	}
	group.log.HardState = log.HardState
	return group.log.Append(log.Entries) && log.HardState.Commit <= group.log.Last().Index
}
