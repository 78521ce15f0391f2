package gateway

import (
	"context"
	"time"

	"github.com/corvane/certkv/internal/cluster/broadcast"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/gateway/apierror"
)

// GetUsage returns the number of the tenant's keys and the sum of their values' sizes.
func (o *Operation) GetUsage() (keyCount, valueBytes uint64, err error) {
	o.task.Detach()
	defer o.timing.endStage(stageIndex)
	usage := o.gateway.measureUsage(o.tenant.ID, time.Until(o.deadline))
	if !usage.IsComplete {
		return 0, 0, newUnreportedUsageError(o.tenant)
	}
	return usage.KeyCount, usage.ValueBytes, nil
}

func (g *Gateway) measureUsage(tenantID uint64, timeout time.Duration) broadcast.Usage {
	return broadcast.MeasureUsage(context.Background(), g.Router, []uint64{tenantID}, timeout)[tenantID]
}

func newUnreportedUsageError(tenant clustermap.Account) error {
	return apierror.Unavailablef("an index group did not report the usage of tenant %s", tenant.Name)
}
