// Package broadcast calls several index groups at once.
package broadcast

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/rpc"
)

// Call repeats an idempotent request to the leader of each group until it answers or timeout has passed.
// The responses are in the order of groupIDs, and nil for the groups that the error names.
func Call[Q, R any, PQ rpc.Message[Q], PR rpc.Message[R]](ctx context.Context, router *routing.Router, groupIDs []uint32,
	method rpc.Method[Q, R, PQ, PR], timeout time.Duration, buildRequest func(groupID uint32) PQ, skippedNodeIDs ...uint32,
) ([]PR, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	responses, failures := make([]PR, len(groupIDs)), make([]error, len(groupIDs))
	var calls sync.WaitGroup
	for index, groupID := range groupIDs {
		calls.Go(func() {
			var err error
			// A paused leader must leave time to find its successor.
			if responses[index], err = routing.CallLeader(ctx, router, groupID, method, buildRequest(groupID), timeout/3, skippedNodeIDs...); err != nil {
				failures[index] = fmt.Errorf("group %d: %w", groupID, err)
			}
		})
	}
	calls.Wait()
	return responses, errors.Join(failures...)
}
