package segment

import (
	"cmp"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/platform/buffer"
	"github.com/corvane/certkv/internal/storage/diskqueue"
)

// largeFile is the temporary file of a large body. It is written outside the group commit, so that it delays no small body.
type largeFile struct {
	store  *Store
	stored entry
	class  diskqueue.Class
	file   vfs.File // nil if it could not be created, and once it is closed

	// writes has the goroutine that may write to file, and so owns offset and err.
	writes sync.WaitGroup
	offset int64
	err    error
}

// createLargeFile requires writeBarrier. publishLargeFile reports its errors.
func (s *Store) createLargeFile(id body.StorageID, size int, class diskqueue.Class) *largeFile {
	large := &largeFile{store: s, stored: entry{id, location{s.allocateFileID(), largeOffset, uint32(size)}}, class: class}
	if large.err = s.checkWritable(); large.err != nil {
		return large
	}
	if large.err = s.reserveSpace(getLargeFileSize(size)); large.err != nil {
		return large
	}
	if large.file, large.err = s.createFile(large.getTemporaryName()); large.err != nil {
		s.releaseSpace(getLargeFileSize(size))
	} else if s.directIO {
		enableDirectIO(large.file)
	}
	return large
}

func (f *largeFile) getTemporaryName() string { return formatLargeName(f.stored) + temporarySuffix }

// appendBlocks takes whole blocks at an aligned address. It does nothing after an error.
func (f *largeFile) appendBlocks(blocks []byte) {
	if f.err != nil || len(blocks) == 0 {
		return
	}
	if _, err := (scheduledFile{f.file, &f.store.disk, f.class}).WriteAt(blocks, f.offset); err != nil {
		f.err = f.store.classifyWriteError("write "+f.getTemporaryName(), err)
	}
	f.offset += int64(len(blocks))
}

// discard requires writeBarrier. It does nothing after publishLargeFile.
func (f *largeFile) discard() {
	if f.writes.Wait(); f.file == nil {
		return
	}
	_ = f.file.Close() // No byte of it is needed.
	if !f.store.isClosed() {
		_ = f.store.removeFile(f.getTemporaryName()) // Open removes it otherwise.
	}
	f.file = nil
	f.store.releaseSpace(getLargeFileSize(int(f.stored.size)))
}

// putLargeBody requires writeBarrier. If value has a file, its Data is the rest of the body.
func (s *Store) putLargeBody(value Body, class diskqueue.Class) error {
	large, rest := value.file, value.Data
	if large == nil {
		large = s.createLargeFile(value.StorageID, len(rest), class)
		// Large Go allocations are page-aligned, so usually only the last block is copied.
		if getMisalignment(rest) == 0 {
			large.appendBlocks(rest[:alignDown(int64(len(rest)))])
			rest = rest[alignDown(int64(len(rest))):]
		}
	}
	defer large.discard()
	stored := large.stored
	offset := int64(stored.size) - int64(len(rest))
	tail, pooled := getAlignedBuffer(getLargeFileSize(int(stored.size)) - offset)
	defer buffer.Put(pooled)
	filled := s.identity.withFileID(stored.fileID).appendLargeTrailer(append(tail[:0], rest...), value)
	clear(tail[len(filled):])
	treeStart, _ := stored.getTreeExtent()
	copy(tail[treeStart-offset:], value.getTree())
	large.writes.Wait()
	large.appendBlocks(tail)
	return s.publishLargeFile(large)
}

func (s *Store) publishLargeFile(large *largeFile) error {
	// The directory may have been replaced since the file was created.
	if err := cmp.Or(large.err, s.checkDirectory()); err != nil {
		return err
	}
	file := large.file
	large.file = nil
	defer s.releaseSpace(getLargeFileSize(int(large.stored.size)))
	if err := s.commitTemporaryFile(file, formatLargeName(large.stored), nil); err != nil {
		return err
	}
	return s.publishCopies([]entry{large.stored}, nil)
}
