package segment

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/platform/buffer"
	"github.com/corvane/certkv/internal/platform/fileutil"
	"github.com/corvane/certkv/internal/storage/diskqueue"
)

const (
	defaultSegmentBytes   = 64 << 20
	minSegmentBytes       = 256
	maxSegmentBytes       = 1 << 30
	defaultLargeBodyBytes = 1<<20 + 1
)

// Open locks the directory, checks that it belongs to this cluster and node, loads the index and
// fsyncs whatever it recovered.
func Open(options Options) (*Store, error) {
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	s := &Store{
		options:     options,
		identity:    identity{clusterID: options.ClusterID, nodeID: options.NodeID},
		index:       newIndex(),
		segments:    make(map[uint32]*segmentUsage),
		fixedFiles:  make(map[string]inode),
		largeCopies: make(map[uint32]entry), fileSelection: fileSelection{maxUnwatchedCount: maxUnwatchedFileCount},
		unreadable: make(map[body.StorageID]bool),
	}
	s.markers.fileIDs = make(map[uint32]bool)
	s.treeBuilds.slots = make(chan struct{}, maxTreeBuildCount)
	s.files.initialize(getMaxOpenSegments())
	s.largeFiles.initialize(maxOpenLargeFiles)
	err := options.FS.MkdirAll(options.Directory, 0o700)
	if err != nil {
		return nil, fmt.Errorf("create directory %s: %w", options.Directory, err)
	}
	if s.directoryLock, err = options.FS.Lock(s.getPath(lockName)); err != nil {
		return nil, fmt.Errorf("lock directory %s, which another process may be using: %w", options.Directory, err)
	}
	if err := s.loadDirectory(); err != nil {
		return nil, fmt.Errorf("open directory %s: %w", options.Directory, errors.Join(err, s.Close()))
	}
	s.allocateReserve()
	return s, nil
}

func (o *Options) applyDefaults() error {
	if o.SegmentBytes == 0 {
		o.SegmentBytes = defaultSegmentBytes
		if o.CapacityBytes > 0 {
			// The compaction reserve is two segments.
			o.SegmentBytes = min(defaultSegmentBytes, max(o.CapacityBytes/16, blockSize))
		}
	}
	o.LargeBodyBytes = cmp.Or(o.LargeBodyBytes, defaultLargeBodyBytes)
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	if o.OnCorrupt == nil {
		o.OnCorrupt = func(body.StorageID) {}
	}
	if o.FS == nil {
		o.FS = vfs.Default
	}
	switch {
	case o.Directory == "":
		return errors.New("option Directory is empty")
	case o.CapacityBytes < 0:
		return fmt.Errorf("option CapacityBytes is %d, expected at least 0", o.CapacityBytes)
	case o.SegmentBytes < minSegmentBytes || o.SegmentBytes > maxSegmentBytes:
		return fmt.Errorf("option SegmentBytes is %d, expected %d to %d", o.SegmentBytes, minSegmentBytes, maxSegmentBytes)
	case o.LargeBodyBytes < 0 || o.LargeBodyBytes > body.MaxSize:
		return fmt.Errorf("option LargeBodyBytes is %d, expected 0 to %d", o.LargeBodyBytes, body.MaxSize)
	}
	return nil
}

func (s *Store) loadDirectory() error {
	names, err := s.options.FS.List(s.options.Directory)
	if err != nil {
		return err
	}
	slices.Sort(names) // Names start with the file id, so later copies replace earlier ones.
	if err := s.checkMarker(names); err != nil {
		return fmt.Errorf("file %s: %w", markerName, err)
	}
	if err := errors.Join(s.recordFixedFile(lockName), s.recordFixedFile(markerName)); err != nil {
		return err
	}
	// The previous process may have died between a change to the directory and its fsync.
	if err := s.syncDirectory(); err != nil {
		return err
	}
	s.directIO = s.probeDirectIO()
	if s.options.FS == vfs.Default { // An injected file system gets its calls in a reproducible order.
		s.preloadFooters(names)
	}
	if err := s.markImitatedFooter(names); err != nil {
		return err
	}
	s.oldFooters = newOldFooters(names)
	var scratch []entry
	for _, name := range names {
		if fileID, valid := parseSegmentName(name); valid {
			s.lastFileID = fileID
			s.segments[fileID] = &segmentUsage{}
			scratch, err = s.loadSegment(fileID, scratch[:0], false)
		} else if stored, valid := parseLargeName(name); valid {
			s.lastFileID = stored.fileID
			err = s.publishCopies([]entry{stored}, nil)
		} else if strings.HasSuffix(name, largeSuffix+temporarySuffix) || isOrphanedUnsealedName(name, names) {
			err = s.removeFile(name)
		}
		if err != nil {
			return fmt.Errorf("file %s: %w", name, err)
		}
	}
	s.recordVerifiedFooters()
	s.options.Logger.Info("opened body store", "body_count", s.counters.BodyCount, "disk_bytes", s.counters.DiskBytes, "direct_io", s.directIO)
	return s.verifyMarkedFiles(names)
}

// probeDirectIO tries a read, because a filesystem may accept O_DIRECT and need a larger alignment.
func (s *Store) probeDirectIO() bool {
	file, err := s.openForRead(markerName, false)
	if err != nil {
		return false
	}
	defer file.Close()
	if !enableDirectIO(file) {
		return false
	}
	_, pooled, err := readExtent(file, 0, identitySize, true)
	buffer.Put(pooled)
	return err == nil
}

// loadSegment indexes a segment, and returns the entries so that the caller can reuse the slice.
// With isRetry, later segments are indexed already, so it adds only the absent bodies.
func (s *Store) loadSegment(fileID uint32, scratch []entry, isRetry bool) ([]entry, error) {
	file, err := s.options.FS.OpenReadWrite(s.getPath(formatSegmentName(fileID)), writeCategory)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	loaded := &segmentWriter{identity: s.identity.withFileID(fileID), buffered: file, fileBytes: info.Size()}
	entries, err := s.readFooter(loaded, scratch)
	isUnverified := err == nil && !isRetry && !s.oldFooters.isComplete
	if isUnverified {
		s.oldFooters.unverifiedIDs[fileID] = true
	}
	var retainedRanges []byteRange
	isScanned := err != nil && !errors.Is(err, ErrWrongDirectory)
	if isScanned {
		entries, retainedRanges, err = s.recoverSegment(loaded)
	}
	if err != nil {
		return nil, err
	}
	s.updateSegmentUsage(loaded, true)
	err = s.publishCopies(entries, func(entryIndex int) bool {
		if !isRetry {
			return !isUnverified || s.admitUnverifiedLocked(entries[entryIndex])
		}
		_, found := s.index.getLocation(entries[entryIndex].id)
		return !found
	})
	scanned := entries
	if err != nil {
		scanned, retainedRanges = nil, []byteRange{{0, loaded.fileBytes}} // The index lacks some of the entries.
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.segments[fileID].inode, s.segments[fileID].punchedLiveCount = getInode(info), 0
	s.segments[fileID].hasDeadRecord = s.segments[fileID].hasDeadRecord || isScanned // It may end in a torn write.
	s.setPartialUsageLocked(fileID, makePartialUsage(scanned, retainedRanges, info))
	return entries, err
}

// reloadPartialSegments indexes the copies that have become readable since recovery.
func (s *Store) reloadPartialSegments() {
	s.compactionMutex.Lock()
	defer s.compactionMutex.Unlock()
	s.mutex.RLock()
	fileIDs := slices.DeleteFunc(slices.Sorted(maps.Keys(s.segments)), func(fileID uint32) bool { return !s.segments[fileID].isPartial() })
	s.mutex.RUnlock()
	for _, fileID := range fileIDs {
		err := s.runWrite(func() error {
			_, err := s.loadSegment(fileID, nil, true)
			return err
		})
		if err != nil {
			s.options.Logger.Warn("cannot reload a segment", "file_id", fileID, "error", err)
		}
	}
}

func (s *Store) readFooter(loaded *segmentWriter, scratch []entry) ([]entry, error) {
	if loaded.fileBytes < footerTrailerSize || s.mayBeUnsealed(loaded.identity.fileID) {
		return nil, errDamaged
	}
	trailer, pooled, err := readExtent(loaded.buffered, loaded.fileBytes-footerTrailerSize, loaded.fileBytes, false)
	if err != nil {
		return nil, err
	}
	footerSize, err := loaded.identity.decodeFooterSize(trailer)
	buffer.Put(pooled)
	// A segment without a footer can end with a tenant's bytes, so its own header overrules them.
	if errors.Is(err, ErrWrongDirectory) && hasIntactHeader(loaded) {
		err = errDamaged
	}
	if err != nil {
		return nil, err
	}
	if footerSize > loaded.fileBytes {
		return nil, errDamaged
	}
	footer, pooled, err := readExtent(loaded.buffered, loaded.fileBytes-footerSize, loaded.fileBytes, false)
	if err != nil {
		return nil, err
	}
	defer buffer.Put(pooled)
	return loaded.identity.decodeFooter(scratch, footer, loaded.fileBytes-footerSize)
}

func hasIntactHeader(loaded *segmentWriter) bool {
	header, pooled, err := readExtent(loaded.buffered, 0, identitySize, false)
	defer buffer.Put(pooled)
	return err == nil && loaded.identity.verify(header) == nil
}

// recoverSegment scans a segment without an intact footer, and seals it. A partial segment gets no footer, which
// would hide its unreadable records for good.
func (s *Store) recoverSegment(loaded *segmentWriter) (entries []entry, retainedRanges []byteRange, err error) {
	if err := s.recordSync(loaded.buffered.SyncData()); err != nil {
		return nil, nil, err
	}
	// After a failed fsync in an earlier process, the page cache can hold bytes that the disk lacks.
	fileutil.DropCachedPages(loaded.buffered)
	content, unreadableOffsets, err := s.readWholeSegment(loaded)
	if err != nil {
		return nil, nil, err
	}
	if err := loaded.identity.verify(content); errors.Is(err, ErrWrongDirectory) {
		return nil, nil, err
	}
	entries = loaded.identity.scanRecords(content)
	for _, stored := range entries {
		loaded.footer.addEntry(stored)
	}
	if len(unreadableOffsets) > 0 {
		s.options.Logger.Warn("segment has unreadable blocks", "file_id", loaded.identity.fileID, "body_count", len(entries))
		if endsInFooter(loaded, content[:unreadableOffsets[0]]) {
			return entries, nil, nil
		}
		return entries, findUnreadableGaps(entries, unreadableOffsets, loaded.fileBytes), nil
	}
	loaded.end = max(identitySize, loaded.footer.recordsEnd)
	s.options.Logger.Info("recovered a segment without a footer", "file_id", loaded.identity.fileID, "body_count", len(entries))
	return entries, nil, s.writeFooter(loaded)
}

// endsInFooter reports whether prefix, the start of the file, reaches at least one id into the footer of the scanned
// records. The rest of the file then holds no record.
func endsInFooter(loaded *segmentWriter, prefix []byte) bool {
	footer := loaded.footer.encodeFooter(loaded.identity)
	start := loaded.fileBytes - int64(len(footer))
	return start >= loaded.footer.recordsEnd && start+body.StorageIDSize <= int64(len(prefix)) && bytes.HasPrefix(footer, prefix[start:])
}

// readWholeSegment returns zeros for the blocks at unreadableOffsets, which then cost only their own bodies.
func (s *Store) readWholeSegment(loaded *segmentWriter) (content []byte, unreadableOffsets []int64, err error) {
	file, err := s.openForRead(formatSegmentName(loaded.identity.fileID), s.directIO)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	if content, _, err = readExtent(scheduledFile{file, &s.disk, diskqueue.Background}, 0, loaded.fileBytes, s.directIO); err == nil {
		return content, nil, nil
	}
	content = make([]byte, loaded.fileBytes)
	for start := int64(0); start < loaded.fileBytes; start += blockSize {
		block, pooled, err := readExtent(file, start, min(start+blockSize, loaded.fileBytes), s.directIO)
		if err != nil {
			unreadableOffsets = append(unreadableOffsets, start)
		}
		copy(content[start:], block)
		buffer.Put(pooled)
	}
	return content, unreadableOffsets, nil
}
