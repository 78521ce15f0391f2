package gateway

import (
	"net/http"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/corvane/certkv/internal/body"
)

const (
	minThrottledBytes = 1 << 20
	// About a sixteenth of what a core can send.
	tenantBytesPerCoreSecond = 128 << 20
	// An uploaded byte is also hashed, encrypted and written three times.
	downloadWeight = 1
	uploadWeight   = 6
	contentionTime = time.Second
)

// contention tells whether any tenant is active besides the one that last moved a large value.
type contention struct {
	bulkTenantID atomic.Uint64
	otherSeenAt  atomic.Pointer[time.Time]
}

// noteRequest writes rarely, because every request calls it.
func (c *contention) noteRequest(tenantID uint64, now time.Time) {
	if bulkTenantID := c.bulkTenantID.Load(); bulkTenantID != 0 && bulkTenantID != tenantID && !c.wasOtherSeen(now, contentionTime/4) {
		c.otherSeenAt.Store(new(now))
	}
}

func (c *contention) wasOtherSeen(now time.Time, within time.Duration) bool {
	seenAt := c.otherSeenAt.Load()
	return seenAt != nil && now.Sub(*seenAt) < within
}

// newBandwidthLimiter has room for one upload of the largest size, which is therefore never delayed.
func newBandwidthLimiter() *rate.Limiter {
	return rate.NewLimiter(rate.Limit(tenantBytesPerCoreSecond*max(4, runtime.GOMAXPROCS(0))), uploadWeight*body.MaxSize)
}

// reserveBandwidth returns how long a tenant's large transfer must wait so that it leaves the cores and
// disks to other tenants. A tenant that is alone, and a tenant's smaller requests, never wait.
func (a *admission) reserveBandwidth(tenantID uint64, size, weight int, now time.Time) (time.Duration, error) {
	a.contention.bulkTenantID.Store(tenantID)
	if !a.contention.wasOtherSeen(now, contentionTime) {
		return 0, nil
	}
	reserved := a.getShare(tenantID).bandwidth.ReserveN(now, size*weight)
	delay := reserved.DelayFrom(now)
	if delay > maxMemoryWait {
		reserved.CancelAt(now)
		return 0, Errorf(http.StatusServiceUnavailable, "overloaded", "the tenant's earlier large transfers would delay this value of %d bytes by %s", size, delay.Round(time.Second))
	}
	return delay, nil
}

func (o *Operation) waitForBandwidth(size, weight int) error {
	if size <= minThrottledBytes {
		return nil
	}
	now := time.Now()
	delay, err := o.gateway.admission.reserveBandwidth(o.tenant.ID, size, weight, now)
	time.Sleep(min(delay, o.deadline.Sub(now)/2))
	return err
}
