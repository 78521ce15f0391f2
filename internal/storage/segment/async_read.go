package segment

import (
	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/platform/buffer"
	"github.com/corvane/certkv/internal/storage/diskqueue"
)

// AsyncReader reads files that have O_DIRECT. *aio.Queue implements it.
type AsyncReader interface {
	// StartRead reports whether done will get the number of bytes that were read.
	StartRead(descriptor uintptr, destination []byte, offset int64, done func(count int)) bool
	// StartTogether calls startReads, which must not block, so that its reads share one system call.
	StartTogether(startReads func())
}

// StartRead is Read without blocking. It calls done once, possibly before it returns, with a body whose checksum matched
// and the slice from buffer.Get that contains it. Both are nil if the caller must use Read: for a copy that is large,
// absent, damaged, or in a closed file.
func (s *Store) StartRead(id body.StorageID, done func(data, pooled []byte)) {
	stored, err := s.findCopy(id)
	finish := func(extent, pooled []byte) {
		if extent != nil {
			if data, isValid := s.identity.decodeCopy(stored, extent); isValid {
				done(data, pooled)
				return
			}
		}
		buffer.Put(pooled)
		done(nil, nil)
	}
	if err != nil || stored.isLarge() {
		done(nil, nil)
		return
	}
	start, end := stored.getExtent()
	if !s.startDirectRead(stored, start, end, finish) {
		done(nil, nil)
	}
}

// StartReadChunks is ReadChunks without the tree. It never blocks. If it
// reports true, it calls done once, with nil Data if the caller must use ReadChunks.
func (s *Store) StartReadChunks(id body.StorageID, selected body.Range, done func(Chunks)) bool {
	stored, err := s.findCopy(id)
	start := stored.getDataOffset() + int64(selected.Start)
	return err == nil && selected.End <= int(stored.size) && s.startDirectRead(stored, start, start+int64(selected.Len()), func(extent, pooled []byte) {
		done(Chunks{Data: extent, Pooled: pooled})
	})
}

// startDirectRead reports false if the read needs to wait. done gets nil slices after a failure.
func (s *Store) startDirectRead(stored entry, start, end int64, done func(extent, pooled []byte)) bool {
	files := &s.files
	if stored.isLarge() {
		files = &s.largeFiles
	}
	file := files.tryAcquireFile(stored.fileID)
	if file == nil || !file.isAsync || s.options.AsyncReader == nil || !s.directIO {
		file.releaseInBackground()
		return false
	}
	finishOperation, isAdmitted := s.disk.TryStart(diskqueue.ClassifyRead(int(end-start)), int(end-start))
	if !isAdmitted {
		file.releaseInBackground()
		return false
	}
	s.submitRead(file, start, end, func(extent, pooled []byte) {
		finishOperation()
		done(extent, pooled)
	})
	return true
}

// submitRead releases file, and then calls done, with nil slices after a failure.
func (s *Store) submitRead(file *sharedFile, start, end int64, done func(extent, pooled []byte)) {
	offset := alignDown(start)
	target, pooled := getAlignedBuffer(alignUp(end) - offset)
	s.reads.startedCount.Add(1)
	finish := func(count int) {
		s.reads.finishedCount.Add(1) // After a failure, the caller reads again.
		if file.releaseInBackground(); int64(count) >= end-offset {
			done(target[start-offset:end-offset], pooled)
			return
		}
		buffer.Put(pooled)
		done(nil, nil)
	}
	if !s.options.AsyncReader.StartRead(file.Fd(), target, offset, finish) {
		finish(0)
	}
}
