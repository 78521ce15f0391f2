package segment

import (
	"encoding/binary"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/body"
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
	// cachedSuspension is how long large reads bypass the page cache after a sign of damage.
	cachedSuspension = time.Minute
	// Admissions may exceed hits by maxAdmissionDebt, and by one byte for each missesPerAdmission that miss.
	maxAdmissionDebt   = 16 << 20
	missesPerAdmission = 32
)

// processStartTime is the origin of times that a step of the wall clock must not affect.
var processStartTime = time.Now()

// cacheAdmission decides which large extents enter the page cache. Filling it costs several direct reads, and is wasted
// if the pages are evicted before their next use. So an extent must have been read recently, and the cache gets about as
// many bytes as it has supplied. See journal/cold-reads.md. Lost updates are harmless.
type cacheAdmission struct {
	recentReads [1 << 14]atomic.Uint32 // a body.RecentSet
	debtBytes   atomic.Int64
	// resumeTime ends a suspension, in nanoseconds since processStartTime.
	resumeTime atomic.Int64
}

func (a *cacheAdmission) suspend() {
	a.resumeTime.Store(int64(time.Since(processStartTime) + cachedSuspension))
}

func (a *cacheAdmission) recordHit(byteCount int64) {
	a.debtBytes.Store(max(0, a.debtBytes.Load()-byteCount))
}

// admitExtent reports whether to read bytes start to end of the file of stored through the page cache.
func (a *cacheAdmission) admitExtent(stored entry, start, end int64, isCached bool) bool {
	if int64(time.Since(processStartTime)) < a.resumeTime.Load() {
		return false
	} else if isCached {
		a.recordHit(end - start)
		return true
	}
	a.recordHit((end - start) / missesPerAdmission)
	// A duplicate put gives a large body a new file, whose first read must not show that another tenant has read the old one.
	key := stored.hash.DeriveRangeKey(body.Range{Start: int(start), End: int(end)})
	binary.LittleEndian.PutUint32(key[8:], binary.LittleEndian.Uint32(key[8:])^stored.fileID)
	if !body.RecentSet(a.recentReads[:]).Add(key) || a.debtBytes.Load() >= maxAdmissionDebt {
		return false
	}
	a.debtBytes.Add(end - start)
	return true
}
