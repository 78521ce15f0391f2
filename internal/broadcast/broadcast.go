// Package broadcast calls several index groups at once.
package broadcast

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/routing"
	"github.com/corvane/certkv/internal/rpc"
	"github.com/corvane/certkv/internal/wire"
)

// Call repeats an idempotent request to the leader of each group until it answers or timeout has passed.
// The responses are in the order of groupIDs, and nil for the groups that the error names.
func Call[Q, R any, PQ rpc.Message[Q], PR rpc.Message[R]](ctx context.Context, router *routing.Router, groupIDs []uint32,
	method rpc.Method[Q, R, PQ, PR], timeout time.Duration, buildRequest func(groupID uint32) PQ,
) ([]PR, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	responses, failures := make([]PR, len(groupIDs)), make([]error, len(groupIDs))
	var calls sync.WaitGroup
	for index, groupID := range groupIDs {
		calls.Go(func() {
			var err error
			// A paused leader must leave time to find its successor.
			if responses[index], err = routing.CallLeader(ctx, router, groupID, method, buildRequest(groupID), timeout/3); err != nil {
				failures[index] = fmt.Errorf("group %d: %w", groupID, err)
			}
		})
	}
	calls.Wait()
	return responses, errors.Join(failures...)
}

// Usage is what a tenant stores.
type Usage struct {
	KeyCount, ValueBytes uint64
}

// MeasureUsage asks the groups that own keys of tenantIDs. It omits each tenant for which a group did not answer.
func MeasureUsage(ctx context.Context, router *routing.Router, tenantIDs []uint64, timeout time.Duration) map[uint64]Usage {
	current, requested := router.Maps.Get(), map[uint32][]uint64{}
	for _, tenantID := range tenantIDs {
		for _, groupID := range current.ListTenantGroups(tenantID) {
			requested[groupID] = append(requested[groupID], tenantID)
		}
	}
	groupIDs := slices.Collect(maps.Keys(requested))
	responses, _ := Call(ctx, router, groupIDs, wire.GetUsage, timeout, func(groupID uint32) *wire.GetUsageRequest {
		return &wire.GetUsageRequest{GroupId: groupID, TenantIds: requested[groupID]}
	})
	usages := make(map[uint64]Usage, len(tenantIDs))
	var unanswered []uint64
	for index, response := range responses {
		asked := requested[groupIDs[index]]
		if len(response.GetKeyCounts()) != len(asked) || len(response.GetValueBytes()) != len(asked) {
			unanswered = append(unanswered, asked...)
			continue
		}
		for position, tenantID := range asked {
			sum := usages[tenantID]
			usages[tenantID] = Usage{sum.KeyCount + response.KeyCounts[position], sum.ValueBytes + response.ValueBytes[position]}
		}
	}
	for _, tenantID := range unanswered {
		delete(usages, tenantID)
	}
	return usages
}
