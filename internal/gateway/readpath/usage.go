package readpath

import (
	"context"
	"time"

	"github.com/corvane/certkv/internal/cluster/broadcast"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/inflight"
)

// GetUsage returns what the tenant stores.
func (r *Reader) GetUsage() (broadcast.Usage, error) {
	if err := r.request.AuthorizeTenant(inflight.ActionList); err != nil {
		return broadcast.Usage{}, err
	}
	r.request.Task.Detach()
	defer r.request.EndStage(inflight.StageIndex)
	usage := r.service.MeasureUsage(r.request.Tenant.ID, time.Until(r.request.Deadline))
	if !usage.IsComplete {
		return broadcast.Usage{}, NewUnreportedUsageError(r.request.Tenant)
	}
	return usage, nil
}

// MeasureUsage asks each of the tenant's index groups. It blocks.
func (s *Service) MeasureUsage(tenantID uint64, timeout time.Duration) broadcast.Usage {
	return broadcast.MeasureUsage(context.Background(), s.Router, []uint64{tenantID}, timeout)[tenantID]
}

// NewUnreportedUsageError describes an incomplete measurement.
func NewUnreportedUsageError(tenant clustermap.Account) error {
	return apierror.Unavailablef("an index group did not report the usage of tenant %s", tenant.Name)
}
