package rangemove

import (
	"context"
	"time"

	"github.com/corvane/certkv/internal/routing"
	"github.com/corvane/certkv/internal/wire"
)

const (
	attemptTimeout = 500 * time.Millisecond
	// A suggestion counts keys, and waits behind reference scans.
	suggestionTimeout = 30 * time.Second
)

// Groups calls the leaders of index groups. A call is repeated until it succeeds, is refused as invalid,
// or ctx ends.
type Groups interface {
	StepMove(ctx context.Context, request *wire.StepMoveRequest) (*wire.StepMoveResponse, error)
	ExportMove(ctx context.Context, request *wire.ExportMoveRequest) (*wire.MoveChunk, error)
	SuggestSpan(ctx context.Context, request *wire.SuggestSpanRequest) (*wire.SuggestSpanResponse, error)
	GetGroupStats(ctx context.Context, request *wire.GetGroupStatsRequest) (*wire.GetGroupStatsResponse, error)
}

// NewRemoteGroups returns the Groups that router reaches.
func NewRemoteGroups(router *routing.Router) Groups { return remoteGroups{router} }

type remoteGroups struct{ router *routing.Router }

func (r remoteGroups) StepMove(ctx context.Context, request *wire.StepMoveRequest) (*wire.StepMoveResponse, error) {
	return routing.CallLeader(ctx, r.router, request.GroupId, wire.StepMove, request, attemptTimeout)
}

func (r remoteGroups) ExportMove(ctx context.Context, request *wire.ExportMoveRequest) (*wire.MoveChunk, error) {
	return routing.CallLeader(ctx, r.router, request.GroupId, wire.ExportMove, request, attemptTimeout)
}

func (r remoteGroups) SuggestSpan(ctx context.Context, request *wire.SuggestSpanRequest) (*wire.SuggestSpanResponse, error) {
	return routing.CallLeader(ctx, r.router, request.GroupId, wire.SuggestSpan, request, suggestionTimeout)
}

func (r remoteGroups) GetGroupStats(ctx context.Context, request *wire.GetGroupStatsRequest) (*wire.GetGroupStatsResponse, error) {
	return routing.CallLeader(ctx, r.router, request.GroupId, wire.GetGroupStats, request, attemptTimeout)
}
