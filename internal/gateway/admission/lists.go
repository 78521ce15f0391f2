package admission

import "github.com/corvane/certkv/internal/platform/fairshare"

const (
	// The two nodes handle a burst of this many keys in about 2 ms, during which lookups wait.
	maxListedKeysPerGroup = 16 << 10
	// A share limits the rate of lists, but its burst has room for thousands. So under congestion fewer run at once.
	congestedListWeight = 4
	// minListCallKeyCount stands for the fixed cost of a call, and for the expired keys that it may skip.
	minListCallKeyCount = 256
)

var errTooManyLists = newOverloadError("the tenant has its share of the lists in progress for an index group")

// AdmitListCall waits until a call for keyCount keys may be sent. Lists thus queue at the gateway, which sees a client
// disconnect. Each group has its own limit, so one without a leader delays no other.
func (s *Scheduler) AdmitListCall(request Request, groupID uint32, keyCount int) (fairshare.Lease, error) {
	stored, exists := s.listPools.Load(groupID)
	if !exists {
		stored, _ = s.listPools.LoadOrStore(groupID, fairshare.NewPool(maxListedKeysPerGroup))
	}
	pool, size := stored.(*fairshare.Pool), max(keyCount, minListCallKeyCount)
	if s.IsCharging() {
		size *= congestedListWeight
	}
	if lease, ok := pool.TryAcquire(request.TenantID, int64(size)); ok {
		return lease, nil
	}
	return waitForLease(pool, request, size, errTooManyLists)
}
