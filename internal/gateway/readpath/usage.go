package readpath

import (
	"cmp"
	"context"
	"time"

	"github.com/corvane/certkv/internal/cluster/broadcast"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/metering"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/wire"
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

// GetRequestTotals returns the tenant's billed requests since its creation.
func (r *Reader) GetRequestTotals() (metering.Counts, error) {
	const attemptTimeout = 2 * time.Second
	if err := r.request.AuthorizeTenant(inflight.ActionList); err != nil {
		return metering.Counts{}, err
	} else if err := r.checkFeatureLevel3("a tenant's own request counts"); err != nil {
		return metering.Counts{}, err
	}
	r.request.Task.Detach()
	defer r.request.EndStage(inflight.StageIndex)
	ctx, cancel := context.WithDeadline(context.Background(), r.request.Deadline)
	defer cancel()
	query := &wire.RequestTotalsQuery{TenantId: r.request.Tenant.ID}
	columns, callErr := routing.CallLeader(ctx, r.service.Router, clustermap.RootGroupID, wire.GetRequestTotals, query, attemptTimeout)
	rows, err := metering.DecodeRows(columns)
	if len(rows) != 1 {
		return metering.Counts{}, apierror.Unavailablef("the root group did not report the requests of tenant %s: %v", r.request.Tenant.Name, cmp.Or(callErr, err))
	}
	return rows[0].Counts, nil
}

// MeasureUsage asks each of the tenant's index groups. It blocks.
func (s *Service) MeasureUsage(tenantID uint64, timeout time.Duration) broadcast.Usage {
	return broadcast.MeasureUsage(context.Background(), s.Router, []uint64{tenantID}, timeout)[tenantID]
}

// NewUnreportedUsageError describes an incomplete measurement.
func NewUnreportedUsageError(tenant clustermap.Account) error {
	return apierror.Unavailablef("an index group did not report the usage of tenant %s", tenant.Name)
}
