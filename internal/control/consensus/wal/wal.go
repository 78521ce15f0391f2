// Package wal is a write-ahead log of opaque, checksummed frames in a sequence of files.
//
// An append costs one write and one fdatasync of blocks that were written before, either as zeros
// or in a recycled file, so the sync rarely has to update file system metadata.
package wal

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrDamaged reports that frames which had been synced are missing or corrupt.
var ErrDamaged = errors.New("write-ahead log is damaged")

// ErrUnlinked reports that the last file, or a directory above it, was removed or replaced while the log was open.
var ErrUnlinked = errors.New("write-ahead log was removed or replaced while in use")

const (
	logNameFormat     = "%016x.log"
	spareNameFormat   = "%016x.spare"
	maxSpareFiles     = 4
	extensionsPerFile = 16
	maxRetainedBuffer = 4 << 20
)

// Options configures a Log.
type Options struct {
	FS        vfs.FS
	Directory string // must exist
	Owner     string // identifies the cluster and node; files of another owner are refused
	FileBytes int    // size after which a new file starts
}

// Log is not safe for concurrent use.
type Log struct {
	options   Options
	sequences []uint64 // of the log files, ascending
	spares    []uint64
	// unsyncedSpares may return under their old names after a crash, so they must not be written yet.
	unsyncedSpares []uint64
	// Files below minRecycledSequence are deleted, because a recycled file keeps its old frames until they are overwritten.
	minRecycledSequence uint64

	file        vfs.File     // nil after Open and after an error: the next append starts a new file
	fileInfo    vfs.FileInfo // of the last file that this Log started
	salt        uint64
	end         int // offset after the last synced frame of the last file
	writtenSize int // bytes of the last file that are backed by written blocks
	buffer      []byte
}

// Open passes every frame to replay, which must not retain it, in order.
func Open(options Options, replay func(payload []byte) error) (*Log, error) {
	names, err := options.FS.List(options.Directory)
	if err != nil {
		return nil, err
	}
	l := &Log{options: options, sequences: parseNames(names, logNameFormat), spares: parseNames(names, spareNameFormat)}
	for i, sequence := range l.sequences {
		if err := l.replayFile(sequence, i == len(l.sequences)-1, replay); err != nil {
			return nil, fmt.Errorf("%s: %w", l.getPath(logNameFormat, sequence), err)
		}
	}
	return l, SyncDirectory(options.FS, options.Directory)
}

func parseNames(names []string, format string) (sequences []uint64) {
	for _, name := range names {
		var sequence uint64
		if _, err := fmt.Sscanf(name, format, &sequence); err == nil && name == fmt.Sprintf(format, sequence) {
			sequences = append(sequences, sequence)
		}
	}
	slices.Sort(sequences)
	return sequences
}

func (l *Log) getPath(format string, sequence uint64) string {
	return l.options.FS.PathJoin(l.options.Directory, fmt.Sprintf(format, sequence))
}

// readFile returns the header of a log file and its first byteCount bytes, or all of them if negative.
func (l *Log) readFile(sequence uint64, byteCount int64) (header fileHeader, data []byte, err error) {
	file, err := l.options.FS.OpenReadWrite(l.getPath(logNameFormat, sequence), vfs.WriteCategoryUnspecified)
	if err != nil {
		return header, nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return header, nil, err
	}
	if byteCount < 0 || byteCount > info.Size() {
		byteCount = info.Size()
	}
	data = make([]byte, byteCount)
	if _, err := io.ReadFull(io.NewSectionReader(file, 0, byteCount), data); err != nil {
		return header, nil, errors.Join(err, ErrDamaged)
	}
	if header, err = decodeFileHeader(data); err != nil {
		return header, nil, err
	}
	if header.owner != hashOwner(l.options.Owner) {
		return header, nil, fmt.Errorf("file does not belong to %s", l.options.Owner)
	}
	if header.sequence != sequence {
		return header, nil, fmt.Errorf("header has sequence=%d: %w", header.sequence, ErrDamaged)
	}
	// After a crash of the process alone, the last frame may exist only in the page cache.
	return header, data, file.SyncData()
}

func (l *Log) replayFile(sequence uint64, isLast bool, replay func([]byte) error) error {
	byteCount := int64(-1)
	if !isLast {
		if !slices.Contains(l.sequences, sequence+1) {
			return fmt.Errorf("successor is missing: %w", ErrDamaged)
		}
		next, _, err := l.readFile(sequence+1, fileHeaderBytes)
		if err != nil {
			return fmt.Errorf("successor: %w", err)
		}
		byteCount = int64(next.previousEnd)
	}
	header, data, err := l.readFile(sequence, byteCount)
	if err != nil {
		return err
	}
	if l.end, err = replayFrames(data, header.salt, replay); err != nil {
		return err
	}
	if !isLast && int64(l.end) != byteCount {
		return fmt.Errorf("frames end at offset=%d, expected %d: %w", l.end, byteCount, ErrDamaged)
	}
	return nil
}

// Append returns nil once payload is durable. After an error the caller may append the same payload
// again: the file whose write or sync failed is never written again, and its successor's header
// excludes the failed frame.
func (l *Log) Append(payload []byte) error {
	if l.file == nil || l.end >= l.options.FileBytes {
		if err := l.startFile(); err != nil {
			return err
		}
	}
	frame := encodeFrame(l.buffer, l.salt, l.end, payload)
	end := l.end + len(frame)
	if end > l.writtenSize {
		frame = append(frame, make([]byte, l.options.FileBytes/extensionsPerFile)...)
		l.writtenSize = l.end + len(frame)
	}
	if cap(frame) <= maxRetainedBuffer {
		l.buffer = frame
	}
	if err := writeAndSync(l.file, frame, l.end); err != nil {
		return errors.Join(err, l.Close())
	}
	l.end = end
	return nil
}

func writeAndSync(file vfs.File, data []byte, offset int) error {
	if _, err := file.WriteAt(data, int64(offset)); err != nil {
		return err
	}
	return file.SyncData()
}

// startFile prepares the header under a spare name, so that a log file never has a torn header.
func (l *Log) startFile() error {
	if err := l.Close(); err != nil {
		return err
	}
	var salt [8]byte
	_, _ = rand.Read(salt[:]) // It never fails.
	header := fileHeader{hashOwner(l.options.Owner), l.LastSequence() + 1, byteOrder.Uint64(salt[:]), uint64(l.end)}
	sparePath := l.getPath(spareNameFormat, 0)
	if len(l.spares) > 0 {
		// The spare stays listed until it is published. After an error, another one is tried first.
		sparePath, l.spares = l.getPath(spareNameFormat, l.spares[0]), append(l.spares[1:], l.spares[0])
	}
	file, err := l.options.FS.OpenReadWrite(sparePath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	info, err := l.publishFile(file, sparePath, header)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	l.sequences, l.spares = append(l.sequences, header.sequence), l.spares[:max(len(l.spares)-1, 0)]
	l.file, l.fileInfo, l.salt, l.end, l.writtenSize = file, info, header.salt, fileHeaderBytes, int(info.Size())
	return nil
}

func (l *Log) publishFile(file vfs.File, sparePath string, header fileHeader) (vfs.FileInfo, error) {
	if err := writeAndSync(file, header.encode(), 0); err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if err := l.options.FS.Rename(sparePath, l.getPath(logNameFormat, header.sequence)); err != nil {
		return nil, err
	}
	return info, SyncDirectory(l.options.FS, l.options.Directory)
}

// CheckFile returns an error that matches ErrUnlinked if Open would no longer find the file of the last Append.
func (l *Log) CheckFile() error {
	if l.fileInfo == nil {
		return nil
	}
	path := l.getPath(logNameFormat, l.LastSequence())
	found, err := l.options.FS.Stat(path)
	if err == nil && !isSameFile(l.fileInfo, found) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return fmt.Errorf("%s: %w", path, ErrUnlinked)
	}
	return nil
}

// isSameFile is true on an in-memory file system, which has no inodes.
func isSameFile(a, b vfs.FileInfo) bool {
	first, hasFirst := a.Sys().(*syscall.Stat_t)
	second, hasSecond := b.Sys().(*syscall.Stat_t)
	return !hasFirst || !hasSecond || first.Dev == second.Dev && first.Ino == second.Ino
}

// LastSequence returns the number of the last file, or 0. Later frames go to it or to its successors.
func (l *Log) LastSequence() uint64 {
	if len(l.sequences) == 0 {
		return 0
	}
	return l.sequences[len(l.sequences)-1]
}

// FileCount returns the number of files that Open would replay.
func (l *Log) FileCount() int { return len(l.sequences) }

// TruncateBefore recycles or deletes the files numbered below sequence, except the last file.
func (l *Log) TruncateBefore(sequence uint64) error {
	for len(l.sequences) > 1 && l.sequences[0] < sequence {
		oldest, isRecycled := l.sequences[0], l.sequences[0] >= l.minRecycledSequence && len(l.spares)+len(l.unsyncedSpares) < maxSpareFiles
		var err error
		if isRecycled {
			err = l.options.FS.Rename(l.getPath(logNameFormat, oldest), l.getPath(spareNameFormat, oldest))
		} else {
			err = l.options.FS.Remove(l.getPath(logNameFormat, oldest))
		}
		if err != nil {
			return err
		}
		l.sequences = l.sequences[1:]
		if isRecycled {
			l.unsyncedSpares = append(l.unsyncedSpares, oldest)
		}
		// One sync per file, so that a crash leaves neither a gap in the sequence nor an overwritten
		// spare under its old name.
		if err := SyncDirectory(l.options.FS, l.options.Directory); err != nil {
			return err
		}
		l.spares, l.unsyncedSpares = append(l.spares, l.unsyncedSpares...), nil
	}
	return nil
}

// StartErasure deletes the spares, and makes the next append start a file that has never been used. Once IsErased, no
// file has a frame from before this call.
func (l *Log) StartErasure() error {
	l.minRecycledSequence = l.LastSequence() + 1
	for _, spares := range []*[]uint64{&l.spares, &l.unsyncedSpares} {
		for ; len(*spares) > 0; *spares = (*spares)[1:] {
			if err := l.options.FS.Remove(l.getPath(spareNameFormat, (*spares)[0])); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return l.Close()
}

// IsErased reports whether TruncateBefore has deleted all files that precede the last StartErasure.
func (l *Log) IsErased() bool {
	return len(l.sequences) == 0 || l.sequences[0] >= l.minRecycledSequence
}

// Close closes the last file.
func (l *Log) Close() error {
	if l.file == nil {
		return nil
	}
	file := l.file
	l.file = nil
	return file.Close()
}

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
