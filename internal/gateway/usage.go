package gateway

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/internal/clustermap"
	"github.com/corvane/certkv/internal/routing"
	"github.com/corvane/certkv/internal/wire"
)

const usageAttemptTimeout = 3 * time.Second

// GetUsage returns the number of the tenant's keys and the sum of their values' sizes.
func (o *Operation) GetUsage() (keyCount, valueBytes uint64, err error) {
	ctx, cancel := context.WithDeadline(context.Background(), o.deadline)
	defer cancel()
	var mutex sync.Mutex
	var calls errgroup.Group
	for _, groupID := range listTenantGroups(o.gateway.Maps.Get(), o.tenant.ID) {
		calls.Go(func() error {
			request := &wire.GetUsageRequest{GroupId: groupID, TenantIds: []uint64{o.tenant.ID}}
			response, err := routing.CallLeader(ctx, o.gateway.Router, groupID, wire.GetUsage, request, usageAttemptTimeout)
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

func listTenantGroups(current *clustermap.Map, tenantID uint64) []uint32 {
	prefix := wire.AppendIndexKey(nil, tenantID, nil)
	groupIDs := []uint32{current.FindIndexGroup(prefix)}
	for _, route := range current.Routes {
		if bytes.HasPrefix(route.Start, prefix) {
			groupIDs = append(groupIDs, route.GroupId)
		}
	}
	slices.Sort(groupIDs)
	return slices.Compact(groupIDs)
}
