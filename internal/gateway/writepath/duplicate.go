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
)

// searchCredit lets a tenant search for smaller values while it copies them to new keys.
type searchCredit struct{ count atomic.Int64 }

func (c *searchCredit) tryTakeSearch(size int) bool {
	count := c.count.Add(-1)
	return count >= 0 || count%putsPerSearch == 0 && size > maxSmallPutSize
}

// isDuplicate reports whether the tenant is known to store upload already. After a failure the value is sent, which is
// always correct.
func (w *Writer) isDuplicate(indexKey []byte, upload *Upload) bool {
	if upload.Size < minDuplicateLookupSize || upload.Size <= maxSmallPutSize && w.isStoreRoundNear() {
		return false
	}
	defer w.request.EndStage(inflight.StageIndex)
	index, deadline := w.service.index, time.Now().Add(duplicateTimeout)
	credit := &w.service.tenants.Get(w.request.Tenant.ID).searchCredit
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
	return pacing.IsPaced() && pacing.GetStoreTime(now).Sub(now) < 2*pace.PollInterval
}
