package segment

import (
	"encoding/binary"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
)

// cacheMode says whether a read passes through the page cache.
type cacheMode int

const (
	bypassCache cacheMode = iota
	useCache
	// useCacheIfAdmitted leaves the choice to cacheAdmission.
	useCacheIfAdmitted
)

const (
	// cachedSuspension is how long admitted reads bypass the page cache after a sign of damage.
	cachedSuspension = time.Minute
	// A read weighs its size and readOverheadBytes. The admitted weight may exceed admissionsPerHit times that of the
	// hits by maxAdmissionDebt, and by the weight of the misses divided by missesPerAdmission.
	readOverheadBytes  = 32 << 10
	admissionsPerHit   = 2
	maxAdmissionDebt   = 16 << 20
	missesPerAdmission = 32
	// From this size, an extent is admitted only at its second read.
	minFilteredBytes = 32 << 10
)

// processStartTime is the origin of times that a step of the wall clock must not affect.
var processStartTime = time.Now()

// cacheAdmission decides which extents enter the page cache. Filling it costs several direct reads, and is wasted
// if the pages are evicted before their next use. So a large extent must have been read recently, and the cache is
// filled in proportion to its hits. See journal/cold-reads.md. Lost updates are harmless.
type cacheAdmission struct {
	recentReads [1 << 14]atomic.Uint32 // a body.RecentSet
	debtBytes   atomic.Int64
	// resumeTime ends a suspension, in nanoseconds since processStartTime.
	resumeTime atomic.Int64
}

// SuspendCached makes the reads that no checksum covers bypass the page cache for a while, in case a page is damaged.
func (s *Store) SuspendCached() {
	s.admission.resumeTime.Store(int64(time.Since(processStartTime) + cachedSuspension))
}

func (a *cacheAdmission) isSuspended() bool {
	return int64(time.Since(processStartTime)) < a.resumeTime.Load()
}

func (a *cacheAdmission) reduceDebt(byteCount int64) {
	a.debtBytes.Store(max(0, a.debtBytes.Load()-byteCount))
}

func (a *cacheAdmission) recordHit(byteCount int64) {
	a.reduceDebt(admissionsPerHit * (byteCount + readOverheadBytes))
}

// recordMiss reports whether bytes start to end of the file of stored may enter the page cache.
func (a *cacheAdmission) recordMiss(stored entry, start, end int64) bool {
	a.reduceDebt((end - start + readOverheadBytes) / missesPerAdmission)
	// A duplicate put gives a large body a new file, whose first read must not show that another tenant has read the old one.
	key := stored.hash.DeriveRangeKey(body.Range{Start: int(start), End: int(end)})
	binary.LittleEndian.PutUint32(key[8:], binary.LittleEndian.Uint32(key[8:])^stored.fileID)
	return (end-start < minFilteredBytes || body.RecentSet(a.recentReads[:]).Add(key)) && a.debtBytes.Load() < maxAdmissionDebt && !a.isSuspended()
}

// admitExtent reports whether to read bytes start to end of the file of stored through the page cache.
func (a *cacheAdmission) admitExtent(stored entry, start, end int64, isCached bool) bool {
	if isCached {
		a.recordHit(end - start)
		return !a.isSuspended()
	}
	isAdmitted := a.recordMiss(stored, start, end)
	if isAdmitted {
		a.debtBytes.Add(end - start + readOverheadBytes)
	}
	return isAdmitted
}
