// Package historyfile stores the point in the root group's history that a storage node has acted on.
package historyfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// Name is the name of the file in the data directory.
const Name = "HISTORY"

// The file has the branch id and the epoch (8 bytes each), and their CRC-32.
const (
	pointSize  = 16
	recordSize = pointSize + crc32.Size
)

// File is overwritten in place, within one sector, so that a full disk cannot stop the deletions that would free it.
type File struct {
	filesystem vfs.FS
	directory  string
	point      atomic.Pointer[wire.HistoryPoint]
}

// Load reads the file in directory. An absent or damaged one has no point, and the node then relies on the other nodes' points.
func Load(filesystem vfs.FS, directory string, logger *slog.Logger) *File {
	f := &File{filesystem: filesystem, directory: directory}
	point, err := f.readPoint()
	if err != nil {
		logger.Info("starting without a history point", "reason", err)
	}
	f.point.Store(point)
	return f
}

func (f *File) readPoint() (*wire.HistoryPoint, error) {
	file, err := f.filesystem.Open(f.filesystem.PathJoin(f.directory, Name))
	if err != nil {
		return nil, err
	}
	record := make([]byte, recordSize)
	_, err = file.ReadAt(record, 0)
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	if binary.LittleEndian.Uint32(record[pointSize:]) != crc32.ChecksumIEEE(record[:pointSize]) {
		return nil, fmt.Errorf("%s does not match its checksum", Name)
	}
	return &wire.HistoryPoint{BranchId: binary.LittleEndian.Uint64(record), Epoch: binary.LittleEndian.Uint64(record[8:])}, nil
}

// GetPoint returns the saved point, or nil. It is safe for concurrent use.
func (f *File) GetPoint() *wire.HistoryPoint { return f.point.Load() }

// SavePoint returns nil once point is durable. Calls must not overlap.
func (f *File) SavePoint(point *wire.HistoryPoint) error {
	file, err := f.filesystem.OpenReadWrite(f.filesystem.PathJoin(f.directory, Name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	record := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, point.BranchId), point.Epoch)
	_, err = file.WriteAt(binary.LittleEndian.AppendUint32(record, crc32.ChecksumIEEE(record)), 0)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil && f.GetPoint() == nil {
		err = f.syncDirectory()
	}
	if err == nil {
		f.point.Store(point)
	}
	return err
}

func (f *File) syncDirectory() error {
	directory, err := f.filesystem.OpenDir(f.directory)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
