// Package commitfile stores the newest log position of each index group that a storage node has witnessed.
package commitfile

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// Name is the name of the file in the data directory.
const Name = "COMMITS"

// lockTimeout bounds the requests that wait for a stalled disk.
const lockTimeout = time.Second

// A record has the group id (4 bytes), the position's term, index and history start epoch (8 each), and their CRC-32.
const (
	payloadSize = 28
	recordSize  = payloadSize + crc32.Size
)

// File has one record per group, which is overwritten in place, within one sector. It is safe for concurrent use.
type File struct {
	file      vfs.File
	positions atomic.Pointer[map[uint32]*wire.CommitPosition]

	writeLock *semaphore.Weighted // guards groupIDs
	groupIDs  []uint32            // by record; 0 for a damaged one
}

// Open creates the file if necessary, and skips its damaged records.
func Open(filesystem vfs.FS, directory string) (*File, error) {
	file, err := filesystem.OpenReadWrite(filesystem.PathJoin(directory, Name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	f, positions := &File{file: file, writeLock: semaphore.NewWeighted(1)}, map[uint32]*wire.CommitPosition{}
	for record := range slices.Chunk(content, recordSize) {
		var groupID uint32
		if len(record) == recordSize && binary.LittleEndian.Uint32(record[payloadSize:]) == crc32.ChecksumIEEE(record[:payloadSize]) {
			groupID = binary.LittleEndian.Uint32(record)
			positions[groupID] = &wire.CommitPosition{
				Term: binary.LittleEndian.Uint64(record[4:]), Index: binary.LittleEndian.Uint64(record[12:]),
				HistoryStartEpoch: binary.LittleEndian.Uint64(record[20:]),
			}
		}
		f.groupIDs = append(f.groupIDs, groupID)
	}
	f.positions.Store(&positions)
	return f, nil
}

// GetPositions returns an immutable map by group id. It does not wait for the disk.
func (f *File) GetPositions() map[uint32]*wire.CommitPosition { return *f.positions.Load() }

// SavePosition makes position, or a later one, outlive the process. Only Sync makes it outlive a power loss.
// It saves nothing, and returns the stored position, if that has another term and is not verified: a leader that
// lacks it would erase the evidence of its own rollback.
func (f *File) SavePosition(ctx context.Context, groupID uint32, position, verified *wire.CommitPosition) (unverified *wire.CommitPosition, err error) {
	if err := f.acquireWriteLock(ctx); err != nil {
		return nil, err
	}
	defer f.writeLock.Release(1)
	stored := f.GetPositions()[groupID]
	if stored != nil && stored.HistoryStartEpoch >= position.HistoryStartEpoch && stored.Term != position.Term && !stored.EqualVT(verified) {
		return stored, nil
	}
	if !position.IsAfter(stored) {
		return nil, nil
	}
	return nil, f.writePosition(groupID, position)
}

// acquireWriteLock sets a timer only if it has to wait, because that can wake a thread.
func (f *File) acquireWriteLock(ctx context.Context) error {
	if f.writeLock.TryAcquire(1) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	return f.writeLock.Acquire(ctx, 1)
}

func (f *File) writePosition(groupID uint32, position *wire.CommitPosition) error {
	if !slices.Contains(f.groupIDs, groupID) {
		f.groupIDs = append(f.groupIDs, groupID)
	}
	record := binary.LittleEndian.AppendUint32(make([]byte, 0, recordSize), groupID)
	for _, field := range []uint64{position.Term, position.Index, position.HistoryStartEpoch} {
		record = binary.LittleEndian.AppendUint64(record, field)
	}
	record = binary.LittleEndian.AppendUint32(record, crc32.ChecksumIEEE(record))
	if _, err := f.file.WriteAt(record, int64(slices.Index(f.groupIDs, groupID))*recordSize); err != nil {
		return err
	}
	positions := maps.Clone(f.GetPositions())
	positions[groupID] = position.CloneVT()
	f.positions.Store(&positions)
	return nil
}

// Sync makes the saved positions durable, once the caller has synced the directory.
func (f *File) Sync() error { return f.file.SyncData() }

// Close closes the file.
func (f *File) Close() error { return f.file.Close() }
