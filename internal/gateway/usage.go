package gateway

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/internal/routing"
	"github.com/corvane/certkv/internal/wire"
)

const usageAttemptTimeout = 3 * time.Second

// GetUsage returns the number of the tenant's keys and the sum of their values' sizes.
func (o *Operation) GetUsage() (keyCount, valueBytes uint64, err error) {
	return o.gateway.measureUsage(o.tenant.ID, o.deadline)
}

func (g *Gateway) measureUsage(tenantID uint64, deadline time.Time) (keyCount, valueBytes uint64, err error) {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	var mutex sync.Mutex
	var calls errgroup.Group
	for _, groupID := range g.Maps.Get().ListTenantGroups(tenantID) {
		calls.Go(func() error {
			request := &wire.GetUsageRequest{GroupId: groupID, TenantIds: []uint64{tenantID}}
			response, err := routing.CallLeader(ctx, g.Router, groupID, wire.GetUsage, request, usageAttemptTimeout)
			if err != nil || len(response.KeyCounts) != 1 || len(response.ValueBytes) != 1 {
				return newUnavailableError("index group %d did not report usage: %v", groupID, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			keyCount, valueBytes = keyCount+response.KeyCounts[0], valueBytes+response.ValueBytes[0]
			return nil
		})
	}
	err = calls.Wait()
	return keyCount, valueBytes, err
}
