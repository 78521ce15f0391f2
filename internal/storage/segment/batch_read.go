package segment

import (
	"slices"
	"sync"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/platform/buffer"
	"github.com/corvane/certkv/internal/storage/diskqueue"
)

const (
	// MaxBatchedBodyBytes is the size of the largest copy that ReadBatch reads. Beyond it, the call is a small part of the cost.
	MaxBatchedBodyBytes = 32 << 10
	// maxWaveLength reads are submitted together. That leaves half of the AsyncReader's slots to gets.
	maxWaveLength = 32
)

// batchRunLimits join records whose gap costs the disk less than another operation.
var batchRunLimits = runLimits{maxBytes: diskqueue.MaxUrgentBytes, maxGapBytes: 16 << 10}

// ReadBatch reads the small copies of ids for a repair: in disk order, neighbors together, and many with one system call.
// It passes each body whose checksum matched to visit, which must not retain data. The caller reads the others with
// ReadForRepair. It stops once shouldContinue reports false, and returns the number of disk operations.
func (s *Store) ReadBatch(ids []body.StorageID, shouldContinue func() bool, visit func(id body.StorageID, data []byte)) (readCount int) {
	if s.options.AsyncReader == nil || !s.directIO {
		return 0
	}
	entries := make([]entry, 0, len(ids))
	for _, id := range ids {
		if stored, err := s.findCopy(id); err == nil && !stored.isLarge() && stored.size <= MaxBatchedBodyBytes {
			entries = append(entries, stored)
		}
	}
	slices.SortFunc(entries, compareLocations)
	for len(entries) > 0 && shouldContinue() {
		var runs [][]entry
		waveBytes := 0
		for len(entries) > 0 && len(runs) < maxWaveLength && waveBytes < s.disk.GetSliceBytes() {
			run, byteCount := batchRunLimits.selectRun(entries)
			runs, entries, waveBytes = append(runs, run), entries[len(run):], waveBytes+byteCount
		}
		readCount += len(runs)
		for index, read := range s.readWave(runs, waveBytes) {
			// The kernel refuses an asynchronous read that would wait, as for a full device queue. Single reads would cost far more.
			if run := runs[index]; read.content == nil && len(run) > 1 {
				if !shouldContinue() {
					continue
				}
				start, end := getRunExtent(run)
				read.content, read.pooled, _ = s.readFileExtent(run[0], start, end, forRepair, diskqueue.Background) // The caller reads again.
			}
			s.visitIntactCopies(runs[index], read.content, visit)
			buffer.Put(read.pooled)
		}
	}
	return readCount
}

// runContent has the bytes from a run's first record to its last, in a part of pooled. Both are nil after a failure.
type runContent struct{ content, pooled []byte }

func (s *Store) readWave(runs [][]entry, byteCount int) []runContent {
	reads := make([]runContent, len(runs))
	var pending sync.WaitGroup
	var starts []func()
	for index, run := range runs {
		file, err := s.acquireCopyFile(run[0], forRepair)
		if err != nil || !file.isAsync {
			file.release()
			continue
		}
		start, end := getRunExtent(run)
		pending.Add(1)
		starts = append(starts, func() {
			s.submitRead(file, start, end, func(content, pooled []byte) {
				reads[index] = runContent{content, pooled}
				pending.Done()
			})
		})
	}
	s.waveMutex.Lock()
	defer s.waveMutex.Unlock()
	_ = s.disk.Run(diskqueue.Background, byteCount, func() error { // A failed read leaves its content nil.
		s.options.AsyncReader.StartTogether(func() {
			for _, start := range starts {
				start()
			}
		})
		pending.Wait()
		return nil
	})
	return reads
}

func (s *Store) visitIntactCopies(run []entry, content []byte, visit func(id body.StorageID, data []byte)) {
	if content == nil {
		return
	}
	runStart, _ := getRunExtent(run)
	for _, stored := range run {
		start, end := stored.getExtent()
		if data, isValid := s.identity.decodeCopy(stored, content[start-runStart:end-runStart]); isValid {
			visit(stored.id, data)
		}
	}
}
