package writepath

import (
	"bytes"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/indexclient"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/platform/pace"
)

// Below these sizes, storing a value again costs less than a lookup of its key, which shares its messages with the
// gets, and than a search for its hash.
const (
	minDuplicateLookupSize = 16 << 10
	minDuplicateSearchSize = 1 << 20
	// Up to this size, the latency limit of a put has no room for a missed round of stores.
	maxSmallPutSize  = 64 << 10
	duplicateTimeout = 500 * time.Millisecond
	// Below minDuplicateSearchSize, a match allows searchesPerMatch further searches. Otherwise one in putsPerSearch puts searches.
	searchesPerMatch = 4
	putsPerSearch    = 32
	// After slowCheckCount checks in a row that took minSlowCheckDuration, the index counts as distant.
	minSlowCheckDuration = 25 * time.Millisecond
	slowCheckCount       = 6
)

// searchCredit lets a tenant search for smaller values while it copies them to new keys.
type searchCredit struct{ count atomic.Int64 }

func (c *searchCredit) tryTakeSearch(size int) bool {
	count := c.count.Add(-1)
	return count >= 0 || count%putsPerSearch == 0 && size > maxSmallPutSize
}

// indexDistance spares puts the round trip of a check while that is long, unless their tenant has duplicates.
type indexDistance struct{ slowCount, skipCount atomic.Int64 }

func (d *indexDistance) shouldCheck(credit *searchCredit) bool {
	return d.slowCount.Load() < slowCheckCount || credit.count.Load() > 0 || d.skipCount.Add(1)%putsPerSearch == 0
}

// recordCheck makes each check at a distance use up credit.
func (d *indexDistance) recordCheck(duration time.Duration, credit *searchCredit, isFound bool) {
	switch {
	case duration < minSlowCheckDuration:
		d.slowCount.Store(0)
	case d.slowCount.Add(1) < slowCheckCount:
	case isFound:
		credit.count.Store(searchesPerMatch)
	default:
		credit.count.Add(-1)
	}
}

// isDuplicate reports whether the tenant is known to store upload already. After a failure the value is sent, which is
// always correct.
func (w *Writer) isDuplicate(indexKey []byte, upload *Upload) bool {
	if upload.Size < minDuplicateLookupSize || upload.Size <= maxSmallPutSize && w.isStoreRoundNear() {
		return false
	}
	if w.request.HasScopedToken() { // The latency would show whether a key outside of the scope has this value.
		return false
	}
	distance, credit := &w.service.indexDistance, &w.service.tenants.Get(w.request.Tenant.ID).searchCredit
	if !distance.shouldCheck(credit) {
		return false
	}
	defer w.request.EndStage(inflight.StageIndex)
	startedAt := time.Now()
	isFound := w.findDuplicate(indexKey, upload, credit, startedAt.Add(duplicateTimeout))
	distance.recordCheck(time.Since(startedAt), credit, isFound)
	return isFound
}

func (w *Writer) findDuplicate(indexKey []byte, upload *Upload, credit *searchCredit, deadline time.Time) bool {
	index := w.service.index
	if upload.Size < minDuplicateSearchSize {
		encodedHead, _ := index.LookUp(w.request.Task, &indexclient.Lookup{IndexKey: indexKey}, deadline)
		if isFound := isHeadOf(encodedHead, upload); isFound || !credit.tryTakeSearch(upload.Size) {
			return isFound
		}
	}
	encodedHead, _ := index.FindHash(w.request.Task, w.request.Tenant.ID, upload.Hash, deadline)
	isFound := isHeadOf(encodedHead, upload)
	if isFound {
		credit.count.Store(searchesPerMatch)
	}
	return isFound
}

func isHeadOf(encodedHead []byte, upload *Upload) bool {
	var head wire.Head
	return head.UnmarshalVTUnsafe(encodedHead) == nil && bytes.Equal(head.Hash, upload.Hash[:])
}

// isStoreRoundNear reports whether a lookup could outlast the wait for the next round of stores.
func (w *Writer) isStoreRoundNear() bool {
	pacing, now := &w.service.Loop.Pacing, time.Now()
	return pacing.GetWriteInterval() > 0 && pacing.GetStoreTime(now).Sub(now) < 2*pace.PollInterval
}
