package segment

import (
	"sync"
	"sync/atomic"
)

// preloadWorkerCount is the number of footers that a start reads at a time.
const preloadWorkerCount = 16

// preloadFooters reads the footers into the page cache concurrently, and sizes the index for their entries. A start
// would otherwise wait for two reads per segment in turn, and spend a third of its CPU time splitting buckets.
// It ignores errors, which loadSegment meets again.
func (s *Store) preloadFooters(names []string) {
	var workers sync.WaitGroup
	var takenCount atomic.Int64
	var countsByWorker [preloadWorkerCount]shardCounts
	for workerIndex := range countsByWorker {
		workers.Go(func() {
			var entries []entry
			for index := takenCount.Add(1) - 1; index < int64(len(names)); index = takenCount.Add(1) - 1 {
				entries, _ = s.preloadFooter(names[index], entries[:0])
				countsByWorker[workerIndex].addEntries(entries)
			}
		})
	}
	workers.Wait()
	s.index.reserveBuckets(countsByWorker[:])
}

// preloadFooter returns no entry unless name is a segment with an intact footer. scratch is empty.
func (s *Store) preloadFooter(name string, scratch []entry) (_ []entry, hasFooter bool) {
	fileID, isSegment := parseSegmentName(name)
	if !isSegment {
		return scratch, false
	}
	file, err := s.openForRead(name, false)
	if err != nil {
		return scratch, false
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return scratch, false
	}
	entries, err := s.readFooter(&segmentWriter{identity: s.identity.withFileID(fileID), buffered: file, fileBytes: info.Size()}, scratch)
	return entries, err == nil
}
