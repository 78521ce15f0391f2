package writepath

import (
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/gateway/readpath"
)

const (
	// All gateways together accept this fraction of a tenant's quota without measuring its usage.
	measurementsPerQuota = 100
	// A measurement outlasts the failover of an index group.
	quotaMeasurementTimeout = 3 * time.Second
)

// quotaMeter bounds the bytes that one gateway accepts from a tenant between two measurements of its usage.
// Account.IsOverQuota alone would bound nothing, because it follows the usage by seconds.
type quotaMeter struct {
	unmeasuredBytes atomic.Uint64
	measurements    singleflight.Group
	// wasIncomplete describes the last measurement.
	wasIncomplete atomic.Bool
}

// CheckQuota refuses a put before its upload, if the root group has found the tenant over its quota and a measurement
// confirms that. A put that may repeat an earlier one is exempt.
func (w *Writer) CheckQuota(options Options) error {
	if w.request.Tenant.IsOverQuota && len(options.IdempotencyKey) == 0 {
		return w.chargeQuota(0)
	}
	return nil
}

func newQuotaError(tenant clustermap.Account) error {
	return apierror.Errorf(apierror.KindForbidden, "quota_exceeded",
		"the keys, values and metadata of tenant %s have reached its quota_bytes of %d; delete keys first", tenant.Name, tenant.QuotaBytes)
}

// countChargedBytes returns what a put counts against the quota.
func countChargedBytes(key []byte, valueSize int, attributes Attributes) int {
	return len(key) + valueSize + len(attributes.ContentType) + len(attributes.Metadata)
}

// tryChargeQuota reports whether the tenant may put byteCount bytes without a measurement. It does not block.
func (s *Service) tryChargeQuota(tenant clustermap.Account, byteCount int) bool {
	if tenant.QuotaBytes == 0 || tenant.IsOverQuota {
		return tenant.QuotaBytes == 0
	}
	meter, allowance := &s.tenants.Get(tenant.ID).quota, tenant.QuotaBytes/measurementsPerQuota
	if !meter.wasIncomplete.Load() { // Otherwise, the end of the allowance stops the tenant's puts until its groups answer.
		allowance /= max(s.gatewayCount.Load(), 1)
	}
	return meter.unmeasuredBytes.Add(uint64(byteCount)) <= allowance
}

// countGateways includes those that count as down, because a partitioned one may serve.
func (s *Service) countGateways(clusterMap *clustermap.Map) {
	if clusterMap == nil {
		return
	}
	var count uint64
	for _, node := range clusterMap.Nodes {
		if node.Role == wire.Role_ROLE_GATEWAY && node.State != wire.NodeState_NODE_STATE_REMOVED {
			count++
		}
	}
	s.gatewayCount.Store(count)
}

// chargeQuota admits a put of byteCount bytes, or refuses it with 403 or 503. Concurrent puts share a measurement.
// Account.IsOverQuota only calls for one, because it stays set while the root group cannot measure.
func (w *Writer) chargeQuota(byteCount int) error {
	s, tenant := w.service, w.request.Tenant
	if s.tryChargeQuota(tenant, byteCount) {
		return nil
	}
	w.request.Task.Detach()
	defer w.request.EndStage(inflight.StageQueue)
	meter := &s.tenants.Get(tenant.ID).quota
	isOwn, err := w.waitForMeasurement(meter)
	// Another put's measurement may precede a delete that was acknowledged before this put. The next one cannot.
	if err != nil && !isOwn && apierror.Classify(err).Kind == apierror.KindForbidden {
		_, err = w.waitForMeasurement(meter)
	}
	if err == nil {
		meter.unmeasuredBytes.Add(uint64(byteCount))
		w.request.Tenant.IsOverQuota = false
	}
	return err
}

// waitForMeasurement joins the measurement in progress, or starts its own.
func (w *Writer) waitForMeasurement(meter *quotaMeter) (isOwn bool, err error) {
	s, tenant, caller := w.service, w.request.Tenant, new(byte)
	select {
	case result := <-meter.measurements.DoChan("", func() (any, error) { return caller, s.refillAllowance(tenant, meter) }):
		return result.Val == caller, result.Err
	case <-time.After(time.Until(w.request.Deadline)):
		return false, readpath.NewUnreportedUsageError(tenant)
	}
}

func (s *Service) refillAllowance(tenant clustermap.Account, meter *quotaMeter) error {
	usage := s.reads.MeasureUsage(tenant.ID, quotaMeasurementTimeout)
	if usage.ChargedBytes >= tenant.QuotaBytes {
		return newQuotaError(tenant)
	}
	// One incomplete measurement is tolerated, so that a short outage of one group stops no put to the others.
	if !usage.IsComplete && (meter.wasIncomplete.Load() || tenant.IsOverQuota) {
		return readpath.NewUnreportedUsageError(tenant)
	}
	meter.wasIncomplete.Store(!usage.IsComplete)
	meter.unmeasuredBytes.Store(0)
	return nil
}
