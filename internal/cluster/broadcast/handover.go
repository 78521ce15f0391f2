package broadcast

import (
	"context"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	handoverPollInterval = 500 * time.Millisecond
	handoverTimeout      = 2 * time.Second
)

// FollowHandovers keeps a moving range reachable while the root group cannot save its route, until ctx ends. It changes
// only the routes of this process, which the root group's next routes replace.
func FollowHandovers(ctx context.Context, router *routing.Router) {
	var moved *wire.MoveProgress
	for pace.Sleep(ctx, handoverPollInterval) {
		current := router.Maps.Get()
		if !router.LacksRootContact() {
			continue
		}
		// At most one move releases a span under the routes of one epoch.
		if moved.GetRouteChange().GetRoutesEpoch() != current.RoutesEpoch {
			moved = finishHandover(ctx, router, current)
		}
		if moved != nil && current.FindIndexGroup(moved.Span.GetStart()) != moved.RouteChange.TargetGroupId {
			router.Maps.ReplaceRoutes(current, keyspan.Reroute(current.Routes, moved.Span, moved.RouteChange.TargetGroupId))
		}
	}
}

// finishHandover returns the move that current lacks, or nil if no group that answers knows one.
func finishHandover(ctx context.Context, router *routing.Router, current *clustermap.Map) *wire.MoveProgress {
	responses, _ := Call(ctx, router, current.ListIndexGroups(), wire.FinishHandover, handoverTimeout, func(groupID uint32) *wire.FinishHandoverRequest {
		return &wire.FinishHandoverRequest{GroupId: groupID, RoutesEpoch: current.RoutesEpoch}
	})
	for _, progress := range responses {
		if progress.GetRouteChange() != nil {
			return progress.CloneVT()
		}
	}
	return nil
}
