package segment

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane/certkv/internal/platform/buffer"
)

// journal/segment-write-path.md has the measurements behind these values.
const (
	// maxSegmentRecords bounds the footer that the active segment keeps in memory.
	maxSegmentRecords = 1 << 16
	maxWriteBytes     = 4 << 20
	// directRecordBytes is the mean record size from which a write bypasses the page cache.
	directRecordBytes = 8 << 10
	// An fsync costs half as much when the write did not extend the file, so a write of less than
	// zeroFillWriteBytes that reaches the end of the file is followed by zeros.
	zeroFillWriteBytes = 256 << 10
	minZeroFillBytes   = 64 << 10
	maxZeroFillBytes   = 1 << 20
)

// AsyncSyncer runs fdatasync without blocking a thread. *aio.Syncer implements it.
type AsyncSyncer interface {
	// TrySyncData returns the result if it reports isStarted.
	TrySyncData(descriptor uintptr) (isStarted bool, err error)
}

// segmentWriter appends to a segment, or seals a recovered one. Store.writerMutex guards the active one.
//
// Writes cover whole blocks, so each repeats the durable bytes of the last partial block, as page
// cache writeback would. A torn write leaves those bytes the same in every sector.
type segmentWriter struct {
	identity  identity
	buffered  vfs.File
	direct    vfs.File // the same as buffered without O_DIRECT support
	end       int64    // of the durable records
	fileBytes int64
	lastBlock []byte // the bytes from alignDown(end) to end
	footer    footerBuilder
	entries   []entry // scratch space of writeRecords
}

// appendRecords requires writerMutex.
func (s *Store) appendRecords(records []record) error {
	if err := s.checkWritable(); err != nil {
		return err
	}
	if s.active != nil && !s.checkSegment(s.active.identity.fileID) {
		if err := errors.Join(s.checkDirectory(), s.sealActiveSegment()); err != nil {
			return err
		}
	}
	if err := s.enablePrefixesFor(records); err != nil {
		return err
	}
	for len(records) > 0 {
		if s.active == nil {
			if err := s.createActiveSegment(); err != nil {
				return err
			}
		}
		count, byteCount := s.active.countFittingRecords(records, s.options.SegmentBytes)
		if err := s.writeRecords(records[:count], byteCount); err != nil {
			return err
		}
		records = records[count:]
		if s.active.end >= s.options.SegmentBytes || s.active.footer.recordCount >= maxSegmentRecords {
			if err := s.sealActiveSegment(); err != nil {
				return err
			}
		}
	}
	return nil
}

// countFittingRecords returns how many records, at least one, go into the next write.
func (a *segmentWriter) countFittingRecords(records []record, segmentBytes int64) (count int, byteCount int64) {
	maxCount := min(len(records), maxSegmentRecords-a.footer.recordCount)
	for count < maxCount && byteCount < min(maxWriteBytes, segmentBytes-a.end) {
		byteCount += recordHeaderSize + int64(len(records[count].Data))
		count++
	}
	return count, byteCount
}

func (s *Store) createActiveSegment() error {
	fileID := s.allocateFileID()
	name := formatSegmentName(fileID)
	if err := s.markUnsealed(fileID); err != nil {
		return err
	}
	file, err := s.createFile(name)
	if err != nil {
		s.clearUnsealed(fileID)
		return err
	}
	active := &segmentWriter{identity: s.identity.withFileID(fileID), buffered: file, direct: file, end: identitySize}
	active.lastBlock = active.identity.appendTo(make([]byte, 0, blockSize))
	info, err := file.Stat()
	if err := errors.Join(err, s.syncDirectory()); err != nil {
		s.clearUnsealed(fileID)
		return errors.Join(err, file.Close(), s.removeFile(name))
	}
	if s.directIO {
		if direct, err := s.options.FS.OpenReadWrite(s.getPath(name), writeCategory); err == nil {
			enableDirectIO(direct)
			active.direct = direct
		}
	}
	s.mutex.Lock()
	s.segments[fileID] = &segmentUsage{inode: getInode(info)}
	s.mutex.Unlock()
	s.active = active
	return nil
}

// writeRecords appends records with one write and one fsync, and indexes them. After a failed write
// the next one starts at the same offset.
func (s *Store) writeRecords(records []record, byteCount int64) error {
	active := s.active
	start, end := alignDown(active.end), active.end+byteCount
	staging, pooled := getAlignedBuffer(alignUp(end) - start)
	defer buffer.Put(pooled)
	filled := staging[:copy(staging, active.lastBlock)]
	file := active.buffered
	if byteCount/int64(len(records)) >= directRecordBytes || records[0].relocated {
		file = active.direct
	}
	active.entries = active.entries[:0]
	for _, next := range records {
		offset := uint32(start) + uint32(len(filled))
		active.entries = append(active.entries, entry{next.StorageID, location{active.identity.fileID, offset, uint32(len(next.Data))}})
		filled = active.identity.appendRecord(filled, offset, next.Body, s.hasPrefixes)
	}
	clear(staging[len(filled):])

	if err := active.writeAt(file, staging, start); err != nil {
		s.updateSegmentUsage(active, false)
		return s.classifyWriteError("append to "+formatSegmentName(active.identity.fileID), err)
	}
	if byteCount < zeroFillWriteBytes && active.fileBytes == alignUp(end) {
		active.fillZeros(s.options.SegmentBytes)
	}
	if err := s.recordSync(s.syncRecords(file)); err != nil {
		return err
	}

	active.end = start + int64(len(filled))
	active.lastBlock = append(active.lastBlock[:0], filled[alignDown(active.end)-start:]...)
	for _, stored := range active.entries {
		active.footer.addEntry(stored)
	}
	s.updateSegmentUsage(active, false)
	return s.publishCopies(active.entries, func(entryIndex int) bool {
		if !records[entryIndex].relocated {
			return true
		}
		_, found := s.index.getLocation(records[entryIndex].StorageID)
		return found
	})
}

// writeAt keeps fileBytes correct, also after a partial write.
func (a *segmentWriter) writeAt(file vfs.File, data []byte, offset int64) error {
	_, err := file.WriteAt(data, offset)
	if err == nil {
		a.fileBytes = max(a.fileBytes, offset+int64(len(data)))
	} else if info, statErr := file.Stat(); statErr == nil {
		a.fileBytes = info.Size()
	}
	return err
}

// fillZeros extends the file in proportion to its size, so that a nearly empty store stays small.
func (a *segmentWriter) fillZeros(segmentBytes int64) {
	length := alignDown(min(max(a.fileBytes/4, minZeroFillBytes), maxZeroFillBytes, segmentBytes-a.fileBytes))
	if length <= 0 {
		return
	}
	zeros, pooled := getAlignedBuffer(length)
	defer buffer.Put(pooled)
	clear(zeros)
	_ = a.writeAt(a.direct, zeros, a.fileBytes) // The records do not depend on it.
}

// syncRecords is file.SyncData. With an AsyncSyncer it blocks no thread, so the runtime's monitor thread
// neither polls meanwhile nor hands the processor to another thread.
func (s *Store) syncRecords(file vfs.File) error {
	if syncer := s.options.AsyncSyncer; syncer != nil {
		isStarted, err := syncer.TrySyncData(file.Fd())
		if isStarted {
			return err
		}
	}
	return file.SyncData()
}

// recordSync takes the result of a segment's fsync.
func (s *Store) recordSync(err error) error {
	if err != nil {
		return s.failDisk("fsync segment", err)
	}
	s.commits.syncCount.Add(1)
	return nil
}

func (s *Store) updateSegmentUsage(active *segmentWriter, sealed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	usage := s.segments[active.identity.fileID]
	s.counters.DiskBytes += active.fileBytes - usage.fileBytes
	usage.fileBytes, usage.spareBytes, usage.sealed = active.fileBytes, 0, sealed
	if !sealed {
		usage.spareBytes = max(0, active.fileBytes-active.end)
	}
}

// sealActiveSegment requires writerMutex.
func (s *Store) sealActiveSegment() (err error) {
	active := s.active
	if active == nil {
		return nil
	}
	s.active = nil
	if s.checkWritable() == nil {
		err = s.writeFooter(active)
	}
	s.updateSegmentUsage(active, true)
	// Every write was followed by an fsync, so closing has no error left to report.
	if active.direct != active.buffered {
		_ = active.direct.Close()
	}
	_ = active.buffered.Close()
	return err
}

// writeFooter ends the file with its footer. The records are durable by then, so an intact footer
// proves that they are. A segment without a footer is still valid: recovery scans it.
func (s *Store) writeFooter(active *segmentWriter) error {
	footer := active.footer.encodeFooter(active.identity)
	if err := active.writeAt(active.buffered, footer, max(active.end, active.fileBytes-int64(len(footer)))); err != nil {
		err = s.classifyWriteError("write footer of "+formatSegmentName(active.identity.fileID), err)
		s.options.Logger.Warn("segment has no footer", "error", err)
		return s.checkWritable()
	}
	if err := s.recordSync(active.buffered.SyncData()); err != nil {
		return err
	}
	s.clearUnsealed(active.identity.fileID)
	return nil
}
