package segment

import (
	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/buffer"
)

// AsyncReader reads files that have O_DIRECT. *aio.Queue implements it.
type AsyncReader interface {
	// StartRead reports whether done will get the number of bytes that were read.
	StartRead(descriptor uintptr, destination []byte, offset int64, done func(count int)) bool
}

// StartRead is Read without blocking. It calls done once, possibly before it returns, with a body whose checksum matched
// and the slice from buffer.Get that contains it. Both are nil if the caller must use Read: for a copy that is large,
// absent, damaged, in a closed file, or admitted to the page cache.
func (s *Store) StartRead(hash body.Hash, done func(data, pooled []byte)) {
	stored, err := s.findCopy(hash)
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
	buffered := s.files.tryAcquireFile(fileKey{fileID: stored.fileID})
	defer buffered.releaseInBackground()
	if buffered != nil {
		if extent := buffered.readCachedExtent(start, end); extent != nil {
			s.admission.recordHit(end - start)
			finish(extent, extent)
			return
		}
	}
	direct := s.files.tryAcquireFile(fileKey{stored.fileID, true})
	if direct == nil || s.options.AsyncReader == nil || buffered == nil && isInPageCache(direct.File, start, end) || s.admission.recordMiss(stored, start, end) {
		direct.releaseInBackground()
		done(nil, nil)
		return
	}
	s.startDirectRead(direct, start, end, finish)
}

// startDirectRead releases file. done gets a nil extent after any failure.
func (s *Store) startDirectRead(file *sharedFile, start, end int64, done func(extent, pooled []byte)) {
	offset := alignDown(start)
	target, pooled := getAlignedBuffer(alignUp(end) - offset)
	finish := func(count int) {
		if file.releaseInBackground(); int64(count) < end-offset {
			done(nil, pooled)
		} else {
			done(target[start-offset:end-offset], pooled)
		}
	}
	if s.disk.RecordUrgent(); !s.options.AsyncReader.StartRead(file.Fd(), target, offset, finish) {
		finish(0)
	}
}
