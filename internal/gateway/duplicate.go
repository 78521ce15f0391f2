package gateway

import (
	"bytes"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/indexclient"
	"github.com/corvane/certkv/internal/platform/pace"
)

// Below these sizes, storing a value again costs less than a lookup of its key, which shares its messages with the
// gets, and than a search for its hash. See journal/duplicate-puts.md.
const (
	minDuplicateLookupSize = 16 << 10
	minDuplicateSearchSize = 1 << 20
	// Up to this size, the latency limit of a put has no room for a missed round of stores.
	maxSmallPutSize  = 64 << 10
	duplicateTimeout = 500 * time.Millisecond
)

// isDuplicate reports whether the tenant is known to store upload already. After a failure the value is sent, which is
// always correct.
func (o *Operation) isDuplicate(indexKey []byte, upload *Upload) bool {
	if upload.Size < minDuplicateLookupSize || upload.Size <= maxSmallPutSize && o.isStoreRoundNear() {
		return false
	}
	defer o.timing.endStage(stageIndex)
	var encodedHead []byte
	if deadline := time.Now().Add(duplicateTimeout); upload.Size < minDuplicateSearchSize {
		encodedHead, _ = o.gateway.index.LookUp(o.task, &indexclient.Lookup{IndexKey: indexKey}, deadline)
	} else {
		encodedHead, _ = o.gateway.index.FindHash(o.task, o.tenant.ID, upload.Hash, deadline)
	}
	var head wire.Head
	return head.UnmarshalVTUnsafe(encodedHead) == nil && bytes.Equal(head.Hash, upload.Hash[:])
}

// isStoreRoundNear reports whether a lookup could outlast the wait for the next round of stores.
func (o *Operation) isStoreRoundNear() bool {
	pacing, now := &o.gateway.Loop.Pacing, time.Now()
	return pacing.IsPaced() && pacing.GetStoreTime(now).Sub(now) < 2*pace.LookupInterval
}
